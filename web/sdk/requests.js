/** @import { ClientMessage, SendMessage } from './protocol.js' */

/** These requests take 30 of the gateway's 50 rate units a second, and half of its burst. */
const UNIT_INTERVAL_MS = 1000 / 30;
const BURST_UNITS = 100;

/** @typedef {'data' | 'command'} RequestKind */
/**
 * @typedef {{message: ClientMessage, cost: number, isSent: boolean, resolve: () => void,
 *   reject: (error: Error) => void}} PendingRequest
 */

/** Sends numbered requests in order and within the rate limit, and repeats them until the server answers. */
export class RequestQueue {
  #send;
  /** When the rate limit's token bucket will be full again. */
  #refillTime = 0;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #pacingTimer;
  /** @type {Map<string, PendingRequest>} */
  #pending = new Map();

  /** @param {SendMessage} send */
  constructor(send) {
    this.#send = send;
  }

  /**
   * Returns a promise that finishRequest settles.
   * @param {RequestKind} kind
   * @param {{sequence: number}} body
   * @param {number} cost In the gateway's rate units.
   * @returns {Promise<void>}
   */
  addRequest(kind, body, cost) {
    return new Promise((resolve, reject) => {
      this.#pending.set(`${kind} ${body.sequence}`, {
        message: { [kind]: body },
        cost,
        isSent: false,
        resolve,
        reject,
      });
      this.#sendQueued();
    });
  }

  /**
   * Resolves a request, or rejects it with error. Returns whether it was pending.
   * @param {RequestKind} kind
   * @param {number | undefined} sequence
   * @param {Error} [error]
   */
  finishRequest(kind, sequence, error) {
    const key = `${kind} ${sequence}`;
    if (error) this.#pending.get(key)?.reject(error);
    else this.#pending.get(key)?.resolve();
    return this.#pending.delete(key);
  }

  resendPending() {
    for (const request of this.#pending.values()) request.isSent = false;
    this.#sendQueued();
  }

  /** @param {Error} error */
  rejectPending(error) {
    for (const { reject } of this.#pending.values()) reject(error);
    this.#pending.clear();
  }

  #sendQueued() {
    clearTimeout(this.#pacingTimer);
    for (const request of this.#pending.values()) {
      if (request.isSent) continue;
      const now = performance.now();
      const delayMs = this.#refillTime - now - BURST_UNITS * UNIT_INTERVAL_MS;
      if (delayMs > 0) {
        this.#pacingTimer = setTimeout(() => this.#sendQueued(), delayMs);
        return;
      }
      this.#refillTime = Math.max(this.#refillTime, now) + request.cost * UNIT_INTERVAL_MS;
      request.isSent = true;
      this.#send(request.message);
    }
  }
}
