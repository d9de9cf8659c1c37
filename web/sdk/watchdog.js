/** @import { PathSample } from './path-monitor.js' */

/**
 * A node sends each client a packet at least every 100 ms. With the polling delay,
 * this is the longest silence that keeps a rejoin within 1 s of a node failure.
 */
const SILENCE_TIMEOUT_MS = 800;
/** The longest silence while the gateway vouches for the owner, as on a collapsed link or after a change of address. */
const MAX_SILENCE_MS = 6000;
/** The gateway is pinged at this interval during a silence. The rest of the timeout must cover a round trip. */
const PROBE_INTERVAL_MS = 400;
/** When a link returns from an outage, signalling can precede media by this long. */
const RECOVERY_GRACE_MS = 300;
/** Covers ICE and DTLS with several retransmissions. */
const CONNECT_TIMEOUT_MS = 8000;

/**
 * `offline` means that the gateway is silent too. The client's own link is then the
 * likely cause, and a rejoin would only prolong the outage. The last two call for a rejoin.
 * @typedef {'healthy' | 'offline' | 'media-silence' | 'connect-failure'} Verdict
 */

/** Decides when a media session is dead. All times are in milliseconds on one monotonic clock. */
export class Watchdog {
  #sendProbe;
  #hasConnected = false;
  #lastMediaTime;
  /** The remaining fields describe the current silence. */
  #lastProbeTime = -Infinity;
  #firstReplyTime = Infinity;
  #ownerAliveTime = -Infinity;

  /**
   * @param {number} now
   * @param {() => void} sendProbe Sends a Ping, which the gateway answers with a Heartbeat.
   */
  constructor(now, sendProbe) {
    this.#lastMediaTime = now;
    this.#sendProbe = sendProbe;
  }

  /**
   * @param {number} now
   * @param {{ownerAlive?: boolean}} [heartbeat] The message, if it is a Heartbeat.
   */
  handleSignalling(now, heartbeat) {
    if (this.#lastProbeTime === -Infinity) return;
    this.#firstReplyTime = Math.min(this.#firstReplyTime, now);
    if (heartbeat) this.#ownerAliveTime = heartbeat.ownerAlive ? now : -Infinity;
  }

  /**
   * @param {Pick<PathSample, 'isConnected' | 'hasFailed' | 'hasReceived'>} sample
   * @param {number} now
   * @returns {Verdict}
   */
  checkSample({ isConnected, hasFailed, hasReceived }, now) {
    if (hasFailed) return 'connect-failure';
    if (isConnected && (hasReceived || !this.#hasConnected)) {
      this.#hasConnected = true;
      this.#lastMediaTime = now;
      this.#lastProbeTime = this.#ownerAliveTime = -Infinity;
      this.#firstReplyTime = Infinity;
    }
    if (!this.#hasConnected) return now - this.#lastMediaTime >= CONNECT_TIMEOUT_MS ? 'connect-failure' : 'healthy';

    if (now - Math.max(this.#lastMediaTime, this.#lastProbeTime) >= PROBE_INTERVAL_MS) {
      this.#lastProbeTime = now;
      this.#sendProbe();
    }
    const extendedDeadline = Math.max(this.#lastMediaTime, this.#ownerAliveTime) + SILENCE_TIMEOUT_MS;
    if (now < Math.min(extendedDeadline, this.#lastMediaTime + MAX_SILENCE_MS)) return 'healthy';
    const wasReplyOnTime = this.#firstReplyTime <= this.#lastMediaTime + SILENCE_TIMEOUT_MS;
    const isOwnerConfirmationOverdue = this.#ownerAliveTime > -Infinity && now >= extendedDeadline;
    return !isOwnerConfirmationOverdue && (wasReplyOnTime || now >= this.#firstReplyTime + RECOVERY_GRACE_MS) ? 'media-silence' : 'offline';
  }
}
