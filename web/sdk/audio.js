import { AUDIO_SLOT_COUNT } from './protocol.js';

/** Plays the audio slots, which carry the loudest speakers. */
export class AudioPlayer {
  /** False while the browser's autoplay policy blocks playback, or the output device is unplugged. */
  canPlay = true;
  #isAutoplayAllowed = true;
  /** @type {string | undefined} */
  #unpluggedDeviceId;
  #pendingDeviceChangeCount = 0;
  #elements = Array.from({ length: AUDIO_SLOT_COUNT }, () => new Audio());
  #handleChange;
  #closeController = new AbortController();
  /** @type {RTCRtpReceiver[]} */
  #receivers = [];
  /** @type {number[]} */
  #delaysMs = [];

  /** @param {(canPlay: boolean) => void} handleChange */
  constructor(handleChange) {
    this.#handleChange = handleChange;
  }

  /** The empty string for the default device. */
  get outputDeviceId() {
    return this.#elements[0].sinkId ?? '';
  }

  /** The slots' tracks. */
  get tracks() {
    return this.#receivers.map(({ track }) => track);
  }

  /** The elements go on playing, because Chromium decodes a remote track only for an element.
   * @param {boolean} isMuted */
  setMuted(isMuted) {
    for (const element of this.#elements) element.muted = isMuted;
  }

  /** Returns whose sound each slot has played last, within 10 s. A second CSRC of 0 marks the sound of a screen. */
  listSources() {
    return this.#receivers.map((receiver) => {
      const entries = receiver.getContributingSources();
      const latestTime = Math.max(...entries.map(({ timestamp }) => timestamp));
      const ids = entries.filter(({ timestamp }) => timestamp === latestTime).map(({ source }) => source);
      return { track: receiver.track, memberId: Math.max(0, ...ids), isScreen: ids.includes(0) };
    });
  }

  get #isOutputUnplugged() {
    return this.outputDeviceId === this.#unpluggedDeviceId;
  }

  /** @param {RTCRtpReceiver[]} receivers The audio slots of a new session. */
  setReceivers(receivers) {
    receivers.forEach(({ track }, index) => (this.#elements[index].srcObject = new MediaStream([track])));
    this.#receivers = receivers;
    this.setDelays(this.#delaysMs);
    this.startPlayback();
    void this.#checkOutputDevice();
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
    navigator.mediaDevices?.addEventListener('devicechange', this.#checkOutputDevice, {
      signal: this.#closeController.signal,
    });
    // Chromium rejects `setSinkId` while an element holds a stream that was attached without its device.
    const wasUnplugged = this.#isOutputUnplugged;
    if (wasUnplugged) this.#detachStreams();
    this.#pendingDeviceChangeCount++;
    try {
      await Promise.all(this.#elements.map((element) => element.setSinkId(deviceId)));
      if (deviceId !== this.#unpluggedDeviceId) this.#unpluggedDeviceId = undefined;
    } finally {
      this.#pendingDeviceChangeCount--;
      if (wasUnplugged) this.setReceivers(this.#receivers);
      this.#updateCanPlay();
    }
  }

  /** Selects the default output device if the current one is unplugged and no other has been requested. */
  replaceUnpluggedDevice() {
    // After a failure, `canPlay` stays false.
    if (this.#isOutputUnplugged && this.#pendingDeviceChangeCount === 0) this.setOutputDevice('').catch(() => {});
  }

  close() {
    this.#closeController.abort();
    this.#receivers = [];
    this.#detachStreams();
  }

  /** @param {boolean} canPlay Whether the autoplay policy allows playback. */
  setCanPlay(canPlay) {
    this.#isAutoplayAllowed = canPlay;
    this.#updateCanPlay();
  }

  #detachStreams() {
    for (const element of this.#elements) element.srcObject = null;
  }

  #checkOutputDevice = async () => {
    const checkedId = this.outputDeviceId;
    if (!checkedId) return;
    const devices = await navigator.mediaDevices.enumerateDevices().catch(() => []);
    const outputs = devices.filter(({ kind, deviceId }) => kind === 'audiooutput' && deviceId);
    // Without the microphone permission a browser lists no IDs, also for devices that are present.
    if (outputs.length === 0 || checkedId !== this.outputDeviceId) return;
    const wasUnplugged = this.#isOutputUnplugged;
    this.#unpluggedDeviceId = outputs.some(({ deviceId }) => deviceId === checkedId) ? undefined : checkedId;
    // Chromium never plays a stream that was attached without its device.
    if (wasUnplugged && !this.#isOutputUnplugged) this.setReceivers(this.#receivers);
    this.#updateCanPlay();
  };

  #updateCanPlay() {
    const canPlay = this.#isAutoplayAllowed && !this.#isOutputUnplugged;
    if (canPlay === this.canPlay) return;
    this.canPlay = canPlay;
    this.#handleChange(canPlay);
  }
}
