import { AUDIO_SLOT_COUNT } from './protocol.js';

/** Plays the audio slots, which carry the loudest speakers. */
export class AudioPlayer {
  /** False while the browser's autoplay policy blocks playback. */
  canPlay = true;
  #elements = Array.from({ length: AUDIO_SLOT_COUNT }, () => new Audio());
  #handleChange;
  /** @type {RTCRtpReceiver[]} */
  #receivers = [];
  /** @type {number[]} */
  #delaysMs = [];

  /** @param {(canPlay: boolean) => void} handleChange */
  constructor(handleChange) {
    this.#handleChange = handleChange;
  }

  /** @param {RTCRtpReceiver[]} receivers The audio slots of a new session. */
  setReceivers(receivers) {
    receivers.forEach(({ track }, index) => (this.#elements[index].srcObject = new MediaStream([track])));
    this.#receivers = receivers;
    this.setDelays(this.#delaysMs);
    this.startPlayback();
  }

  /** @param {number[]} delaysMs The least jitter buffer delay of each slot. A missing one is 0. */
  setDelays(delaysMs) {
    this.#delaysMs = delaysMs;
    for (const [index, receiver] of this.#receivers.entries()) receiver.jitterBufferTarget = delaysMs[index] ?? 0;
  }

  startPlayback() {
    this.setCanPlay(true);
    for (const element of this.#elements) {
      element.play().catch((error) => error.name === 'NotAllowedError' && this.setCanPlay(false));
    }
  }

  /** @param {string} deviceId */
  async setOutputDevice(deviceId) {
    await Promise.all(this.#elements.map((element) => element.setSinkId(deviceId)));
  }

  close() {
    for (const element of this.#elements) element.srcObject = null;
  }

  /** @param {boolean} canPlay */
  setCanPlay(canPlay) {
    if (canPlay === this.canPlay) return;
    this.canPlay = canPlay;
    this.#handleChange(canPlay);
  }
}
