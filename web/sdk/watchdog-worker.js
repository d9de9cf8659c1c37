/** @import { Beacon } from './beacon.js' */
import { parseBeacon } from './beacon.js';
import { startWorker } from './worker.js';

/**
 * Timers and beacons share one port, and have the time of their occurrence.
 * A page that handles them late therefore still judges each beacon by its arrival.
 */
const WORKER_SOURCE = `
const postEvent = (event) => postMessage({ ...event, workerTime: performance.now() });
onmessage = ({ data: { timerId, delayMs } }) => setTimeout(postEvent, delayMs, { timerId });
onrtctransform = ({ transformer: { readable, options: { readerId } } }) => {
  const write = (frame) =>
    postEvent({ readerId, ssrc: frame.getMetadata().synchronizationSource, payload: frame.data });
  readable.pipeTo(new WritableStream({ write })).catch(() => {});
};
postMessage('started');`;

/** Reads beacons and runs timers. A hidden, silent tab runs its own timers once a second, and a worker's on time. */
export class WatchdogWorker {
  /** Resolves when the worker runs, or when the page's Content Security Policy has refused it. */
  started;
  /** @type {Worker | undefined} */
  #worker;
  /** @type {Map<number, (time: number) => void>} */
  #timers = new Map();
  #lastTimerId = 0;
  #readerId = 0;
  /** The page's clock less the worker's, by the fastest message. */
  #clockOffsetMs = Infinity;
  /** @type {(time: number, ssrc: number, beacon: Beacon) => void} */
  #handleBeacon = () => {};
  /** @type {(ssrc: number, payload: ArrayBuffer) => void} */
  #handleParity = () => {};
  #isRefused = false;

  constructor() {
    this.started = startWorker(WORKER_SOURCE).then((worker) => {
      this.#worker = worker;
      this.#isRefused = !worker;
      if (worker) worker.onmessage = ({ data }) => this.#handleMessage(data);
    });
  }

  /** Before `started`, it assumes that the page allows the worker. */
  get canReadBeacons() {
    return !this.#isRefused && Boolean(globalThis.RTCRtpScriptTransform);
  }

  /**
   * Replaces the receiver whose beacons are read, and returns false without a worker or encoded transforms.
   * Call it after `started`, and from the receiver's `track` event: Chromium ignores a later transform.
   * @param {RTCRtpReceiver} receiver
   * @param {(time: number, ssrc: number, beacon: Beacon) => void} handleBeacon
   * @param {(ssrc: number, payload: ArrayBuffer) => void} handleParity Gets the other payloads of the receiver.
   */
  readBeacons(receiver, handleBeacon, handleParity) {
    if (!this.#worker || !this.canReadBeacons) return false;
    this.#handleBeacon = handleBeacon;
    this.#handleParity = handleParity;
    receiver.transform = new RTCRtpScriptTransform(this.#worker, { readerId: ++this.#readerId });
    return true;
  }

  /**
   * Resolves with the time at which the timer fired. It uses the page's timer while there is no worker.
   * @param {number} delayMs
   * @returns {Promise<number>}
   */
  waitFor(delayMs) {
    return new Promise((resolve) => {
      if (!this.#worker) return void setTimeout(() => resolve(performance.now()), delayMs);
      this.#timers.set(++this.#lastTimerId, resolve);
      this.#worker.postMessage({ timerId: this.#lastTimerId, delayMs });
    });
  }

  /** Pending waits never resolve. */
  close() {
    void this.started.then(() => this.#worker?.terminate());
  }

  /** @param {{workerTime: number} & ({timerId: number} | {readerId: number, ssrc: number, payload: ArrayBuffer})} message */
  #handleMessage(message) {
    this.#clockOffsetMs = Math.min(this.#clockOffsetMs, performance.now() - message.workerTime);
    const time = message.workerTime + this.#clockOffsetMs;
    if ('timerId' in message) {
      this.#timers.get(message.timerId)?.(time);
      this.#timers.delete(message.timerId);
    } else if (message.readerId === this.#readerId) {
      const beacon = parseBeacon(message.payload);
      if (beacon) this.#handleBeacon(time, message.ssrc, beacon);
      else this.#handleParity(message.ssrc, message.payload);
    }
  }
}
