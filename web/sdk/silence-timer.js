/** A timer that is later than this follows a blocked page, behind which input may have queued. */
const MAX_LATENESS_MS = 20;
/** Covers that input and two samples of the statistics. It delays the report of a real silence after a late timer. */
const GRACE_PERIOD_MS = 250;

/** A timeout for input, which lets a page that was blocked handle its queued input first. */
export class SilenceTimer {
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  /**
   * Replaces the pending timeout.
   * @param {number} timeoutMs
   * @param {() => void} handleSilence
   */
  startTimeout(timeoutMs, handleSilence) {
    this.cancelTimeout();
    const deadline = performance.now() + timeoutMs;
    this.#timer = setTimeout(() => {
      // Every timer of a hidden page may be late, so there is only one grace period.
      if (performance.now() - deadline > MAX_LATENESS_MS) this.#timer = setTimeout(handleSilence, GRACE_PERIOD_MS);
      else handleSilence();
    }, timeoutMs);
  }

  cancelTimeout() {
    clearTimeout(this.#timer);
  }
}
