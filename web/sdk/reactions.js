import { checkLimit, checkText, countBytes } from './data.js';
import { SteadycallError } from './errors.js';
import { MAX_REACTION_BURST, MAX_REACTION_BYTES, REACTION_INTERVAL_MS } from './protocol.js';

/** Refuses the reactions that the gateway would refuse. */
export class ReactionLimiter {
  /** When the whole burst is available again. */
  #refillTime = 0;

  /** @param {string} kind */
  chargeReaction(kind) {
    checkText('kind', kind);
    checkLimit('the byte count of kind', countBytes(kind), MAX_REACTION_BYTES);
    if (!kind) throw new SteadycallError('bad-request', 'kind is empty');
    const now = performance.now();
    const refillTime = Math.max(this.#refillTime, now) + REACTION_INTERVAL_MS;
    if (refillTime - now > MAX_REACTION_BURST * REACTION_INTERVAL_MS) {
      const message = `reactions exceed one each ${REACTION_INTERVAL_MS} ms with bursts of ${MAX_REACTION_BURST}`;
      throw new SteadycallError('rate-limited', message);
    }
    this.#refillTime = refillTime;
  }
}
