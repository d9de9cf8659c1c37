/** Combines the microphone and the sound of a screen share, which share one uplink. */
export class AudioMixer {
  /**
   * The track to send.
   * @type {MediaStreamTrack | null}
   */
  output = null;
  /** @type {MediaStreamTrack[]} */
  #inputs = [];
  /** @type {AudioContext | undefined} */
  #context;

  /** @param {MediaStreamTrack[]} inputs A single one is sent as it is. */
  setInputs(inputs) {
    if (inputs.length === this.#inputs.length && inputs.every((track) => this.#inputs.includes(track))) return;
    this.#inputs = inputs;
    void this.#context?.close();
    this.#context = inputs.length > 1 ? new AudioContext() : undefined;
    this.output = inputs[0] ?? null;
    if (!this.#context) return;
    const destination = this.#context.createMediaStreamDestination();
    for (const track of inputs) this.#context.createMediaStreamSource(new MediaStream([track])).connect(destination);
    [this.output] = destination.stream.getTracks();
  }
}
