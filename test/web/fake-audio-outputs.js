import { setImmediate as runPendingTasks } from 'node:timers/promises';

/** An audio element that, as in Chromium, cannot play or redirect a stream that was attached without its device. */
class FakeAudioElement {
  sinkId = '';
  /** @type {'detached' | 'loaded' | 'failed'} */
  streamState = 'detached';
  #outputs;

  /** @param {FakeAudioOutputs} outputs */
  constructor(outputs) {
    this.#outputs = outputs;
    outputs.elements.push(this);
  }

  /** @param {object | null} stream */
  set srcObject(stream) {
    if (stream) this.streamState = this.#outputs.hasDevice(this.sinkId) ? 'loaded' : 'failed';
    else this.streamState = 'detached';
  }

  async play() {}

  /** @param {string} deviceId */
  async setSinkId(deviceId) {
    if (deviceId === this.sinkId) return;
    await Promise.resolve();
    if (!this.#outputs.hasDevice(deviceId)) throw new DOMException('', 'NotFoundError');
    if (this.streamState === 'failed') throw new DOMException('', 'AbortError');
    this.sinkId = deviceId;
  }
}

/** Installs `navigator.mediaDevices` and `Audio` with two output devices. The first listed one is the default. */
export class FakeAudioOutputs extends EventTarget {
  deviceIds = ['built-in', 'headset'];
  /** @type {FakeAudioElement[]} */
  elements = [];

  constructor() {
    super();
    const globals = {
      navigator: { mediaDevices: this },
      Audio: FakeAudioElement.bind(null, this),
      MediaStream: class {},
    };
    for (const [name, value] of Object.entries(globals))
      Object.defineProperty(globalThis, name, { value, configurable: true });
  }

  hasDevice = (/** @type {string} */ deviceId) => deviceId === '' || this.deviceIds.includes(deviceId);
  enumerateDevices = async () => this.deviceIds.map((deviceId) => ({ kind: 'audiooutput', deviceId, label: deviceId }));

  /** @param {string[]} deviceIds */
  async changeDevices(deviceIds) {
    this.deviceIds = deviceIds;
    this.dispatchEvent(new Event('devicechange'));
    await runPendingTasks();
  }

  /** Returns the device ID of each audible element. */
  listAudibleDevices() {
    return this.elements
      .filter(({ sinkId, streamState }) => streamState === 'loaded' && this.hasDevice(sinkId))
      .map(({ sinkId }) => sinkId || this.deviceIds[0]);
  }
}
