/** @import { PathSample } from './path-monitor.js' */

/** After a takeover, the silence that proves that this client has not moved. Promise 3 allows 1 s. */
const TAKEOVER_SILENCE_MS = 800;
/** The time that the move may take after its announcement: two nominations lost on a slow link. */
const TAKEOVER_GRACE_MS = 250;
/** Without a takeover, the silence that no burst of loss explains. Lower values rejoin on lossy links. */
const PATH_SILENCE_MS = 1500;
/** When a link returns from an outage, signalling can precede media by this long. */
const RECOVERY_GRACE_MS = 500;
/** Covers ICE and DTLS with several retransmissions. */
const CONNECT_TIMEOUT_MS = 10_000;

/** @typedef {'takeover-missed' | 'media-timeout' | 'connect-timeout' | 'transport-failed'} WatchdogReason */

/**
 * Decides when a media session is dead. Silence alone is not enough, because an outage of the
 * client's own link is silent too and a rejoin would only prolong it: the gateway must have been
 * heard during the silence. All times are in milliseconds on one monotonic clock.
 */
export class Watchdog {
  #hasConnected = false;
  #lastMediaTime;
  /** The first Takeover and the first late gateway message of the current silence. */
  #takeoverTime = Infinity;
  #signallingTime = Infinity;

  /** @param {number} now */
  constructor(now) {
    this.#lastMediaTime = now;
  }

  /** @param {number} now */
  handleSignalling(now) {
    if (now - this.#lastMediaTime >= RECOVERY_GRACE_MS) this.#signallingTime = Math.min(this.#signallingTime, now);
  }

  /** @param {number} now */
  handleTakeover(now) {
    this.#takeoverTime = Math.min(this.#takeoverTime, now);
  }

  /**
   * Returns why the client must rejoin, or undefined.
   * @param {PathSample} sample
   * @param {number} now
   * @returns {WatchdogReason | undefined}
   */
  checkSample(sample, now) {
    if (sample.hasFailed) return 'transport-failed';
    if (sample.isConnected && (sample.hasReceived || !this.#hasConnected)) {
      this.#hasConnected = true;
      this.#lastMediaTime = now;
      this.#takeoverTime = this.#signallingTime = Infinity;
    }
    const silenceMs = now - this.#lastMediaTime;
    if (!this.#hasConnected) return silenceMs >= CONNECT_TIMEOUT_MS ? 'connect-timeout' : undefined;
    if (silenceMs >= TAKEOVER_SILENCE_MS && now - this.#takeoverTime >= TAKEOVER_GRACE_MS) return 'takeover-missed';
    if (silenceMs >= PATH_SILENCE_MS && now - this.#signallingTime >= RECOVERY_GRACE_MS) return 'media-timeout';
    return undefined;
  }
}
