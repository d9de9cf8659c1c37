const HEADER_SIZE = 9;

/**
 * The payload of one RTP packet on the beacon's m-line; docs/protocol.md has the format.
 * @typedef {{sendMs: number, audioAgeMs: number, videoAgeMs: number, hasSpeech: boolean, tiles: number[][]}} Beacon
 */

/**
 * @param {ArrayBuffer} payload
 * @returns {Beacon | undefined} Nothing for a payload of the wrong size.
 */
export function parseBeacon(payload) {
  if (payload.byteLength < HEADER_SIZE || (payload.byteLength - HEADER_SIZE) % 2 !== 0) return undefined;
  const view = new DataView(payload);
  const tiles = [];
  for (let offset = HEADER_SIZE; offset < payload.byteLength; offset += 2)
    tiles.push([view.getUint8(offset), view.getUint8(offset + 1)]);
  const hasSpeech = (view.getUint8(8) & 1) !== 0;
  return { sendMs: view.getUint32(0), audioAgeMs: view.getUint16(4), videoAgeMs: view.getUint16(6), hasSpeech, tiles };
}

/** It is text, so that it needs no file of its own in a bundle or on another origin. */
const WORKER_SOURCE = `
onmessage = ({ data: { timerId, delayMs } }) => setTimeout(() => postMessage({ timerId }), delayMs);
onrtctransform = ({ transformer }) => {
  const write = (frame) => postMessage({ ssrc: frame.getMetadata().synchronizationSource, payload: frame.data });
  transformer.readable.pipeTo(new WritableStream({ write }));
};`;

/** Reads one session's beacons and runs its timers in a worker. A hidden page's own timers fire only once a second. */
export class BeaconWorker {
  /** @type {Worker | undefined} */
  #worker;
  /** @type {Map<number, () => void>} */
  #timers = new Map();
  #lastTimerId = 0;
  #hasReceiver = false;

  /**
   * @param {(ssrc: number, beacon: Beacon) => void} handleBeacon
   * @param {(ssrc: number, payload: ArrayBuffer) => void} handleParity Gets the other payloads of the m-line.
   */
  constructor(handleBeacon, handleParity) {
    const url = URL.createObjectURL(new Blob([WORKER_SOURCE], { type: 'text/javascript' }));
    try {
      this.#worker = new Worker(url);
    } catch {
      return; // A page's Content Security Policy refuses a worker either here or with an error event.
    }
    this.#worker.onerror = () => this.close();
    this.#worker.addEventListener('message', () => URL.revokeObjectURL(url), { once: true });
    this.#worker.onmessage = ({ data: { timerId, ssrc, payload } }) => {
      const beacon = payload && parseBeacon(payload);
      if (beacon) handleBeacon(ssrc, beacon);
      else if (payload) handleParity(ssrc, payload);
      this.#timers.get(timerId)?.();
      this.#timers.delete(timerId);
    };
  }

  /** False if the node, the browser or the page's policy does not support beacons. */
  get isReading() {
    return this.#hasReceiver && this.#worker !== undefined;
  }

  /** @param {RTCRtpReceiver} receiver That of the beacon's m-line. */
  readBeacons(receiver) {
    if (!this.#worker || !globalThis.RTCRtpScriptTransform) return;
    receiver.transform = new RTCRtpScriptTransform(this.#worker);
    this.#hasReceiver = true;
  }

  /**
   * @param {number} delayMs
   * @returns {Promise<void>}
   */
  sleep(delayMs) {
    return new Promise((resolve) => {
      if (!this.#worker) return void setTimeout(resolve, delayMs);
      this.#timers.set(++this.#lastTimerId, resolve);
      this.#worker.postMessage({ timerId: this.#lastTimerId, delayMs });
    });
  }

  /** Ends every sleep at once. */
  close() {
    this.#worker?.terminate();
    this.#worker = undefined;
    for (const resolve of this.#timers.values()) resolve();
  }
}
