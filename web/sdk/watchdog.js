/** @import { PathSample } from './path-monitor.js' */

/** With the polling delay, this is the longest silence that keeps a rejoin within 1 s of a node failure. */
const BUSY_TIMEOUT_MS = 800;
/** An idle session receives only occasional RTCP, and has no media to lose. */
const IDLE_TIMEOUT_MS = 6000;
/** A session is busy if at least MIN_BUSY_SAMPLE_COUNT samples in the BUSY_WINDOW_MS before a silence saw packets. */
const BUSY_WINDOW_MS = 1000;
const MIN_BUSY_SAMPLE_COUNT = 6;
/** The gateway is pinged this long before the timeout, which must cover a round trip. */
const PROBE_LEAD_MS = 400;
/** When a link returns from an outage, signalling can precede media by this long. */
const RECOVERY_GRACE_MS = 300;
/** Covers ICE and DTLS with several retransmissions. */
const CONNECT_TIMEOUT_MS = 8000;

/** @typedef {'media-silence' | 'connect-failure'} WatchdogReason */

/**
 * Decides when a media session is dead. Silence alone is not enough, because an outage of the
 * client's own link is silent too and a rejoin would only prolong it: the gateway must have been
 * heard during the silence. All times are in milliseconds on one monotonic clock.
 */
export class Watchdog {
  #sendProbe;
  #hasConnected = false;
  #lastMediaTime;
  /** @type {number[]} */
  #recentMediaTimes = [];
  #hasProbed = false;
  /** When the first gateway message after this silence's probe arrived. */
  #replyTime = Infinity;
  /** The gateway has confirmed, during this silence, that the room's owner runs. */
  #isOwnerAlive = false;

  /**
   * @param {number} now
   * @param {() => void} sendProbe Sends a Ping, which the gateway answers.
   */
  constructor(now, sendProbe) {
    this.#lastMediaTime = now;
    this.#sendProbe = sendProbe;
  }

  /**
   * @param {number} now
   * @param {boolean} isOwnerAlive The message is a Heartbeat that vouches for the room's owner.
   */
  handleSignalling(now, isOwnerAlive) {
    if (!this.#hasProbed) return;
    this.#replyTime = Math.min(this.#replyTime, now);
    this.#isOwnerAlive ||= isOwnerAlive;
  }

  /**
   * Returns why the client must rejoin, or undefined.
   * @param {Pick<PathSample, 'isConnected' | 'hasFailed' | 'hasReceived'>} sample
   * @param {number} now
   * @returns {WatchdogReason | undefined}
   */
  checkSample({ isConnected, hasFailed, hasReceived }, now) {
    if (hasFailed) return 'connect-failure';
    if (isConnected && (hasReceived || !this.#hasConnected)) this.#recordMedia(now);
    const silenceMs = now - this.#lastMediaTime;
    if (!this.#hasConnected) return silenceMs >= CONNECT_TIMEOUT_MS ? 'connect-failure' : undefined;

    const timeoutMs = this.#recentMediaTimes.length >= MIN_BUSY_SAMPLE_COUNT && !this.#isOwnerAlive ? BUSY_TIMEOUT_MS : IDLE_TIMEOUT_MS;
    if (!this.#hasProbed && silenceMs >= timeoutMs - PROBE_LEAD_MS) {
      this.#hasProbed = true;
      this.#sendProbe();
    }
    const deadline = this.#lastMediaTime + timeoutMs;
    return now >= (this.#replyTime <= deadline ? deadline : this.#replyTime + RECOVERY_GRACE_MS) ? 'media-silence' : undefined;
  }

  /** @param {number} now */
  #recordMedia(now) {
    this.#hasConnected = true;
    this.#lastMediaTime = now;
    this.#recentMediaTimes = [...this.#recentMediaTimes.filter((time) => now - time < BUSY_WINDOW_MS), now];
    this.#hasProbed = this.#isOwnerAlive = false;
    this.#replyTime = Infinity;
  }
}
