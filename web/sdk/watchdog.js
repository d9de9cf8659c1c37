/** @import { PathSample } from './path-monitor.js' */

/**
 * A node sends each client a packet at least every 100 ms. With the polling delay,
 * this is the longest silence that keeps a rejoin within 1 s of a node failure.
 */
const SILENCE_TIMEOUT_MS = 800;
/** The longest silence while the gateway reports the owner as alive, as on a collapsed link or after a change of address. */
const MAX_SILENCE_MS = 6000;
/** The gateway is pinged at this interval during a silence. The rest of the timeout must cover a round trip. */
const PROBE_INTERVAL_MS = 400;
/** When a link returns from an outage, signalling can precede media by this long. */
const RECOVERY_GRACE_MS = 300;
/** From the gateway's first report that the owner is down, the time that a standby gets to take over. */
const TAKEOVER_GRACE_MS = 400;
/** After a takeover, a gateway reports no owner as alive for a while. */
const OWNER_CHANGE_MS = 3000;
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
  #lastPacketTime;
  /** Counts RTP only: an owner that receives nothing forwards nothing, but still sends RTCP. */
  #lastMediaTime;
  #lastProbeTime = -Infinity;
  #takeoverTime = -Infinity;
  #takeoverEpoch = 0;
  /** The first gateway message that came well into the current silence. */
  #firstReplyTime = Infinity;
  /** The last report, in the current silence, that the owner runs. */
  #ownerAliveTime = -Infinity;
  /** The first of the consecutive reports that the owner is down. */
  #ownerDownTime = Infinity;

  /**
   * @param {number} now
   * @param {() => void} sendProbe Sends a Ping, which the gateway answers with a Heartbeat.
   */
  constructor(now, sendProbe) {
    this.#lastPacketTime = this.#lastMediaTime = now;
    this.#sendProbe = sendProbe;
  }

  /**
   * @param {number} now
   * @param {{ownerAlive?: boolean, epoch?: number}} [heartbeat] The message, if it is a Heartbeat.
   */
  handleSignalling(now, heartbeat) {
    const isOwnerAlive = heartbeat?.ownerAlive && (heartbeat.epoch ?? 0) >= this.#takeoverEpoch;
    if (heartbeat) {
      const isOwnerDown = !isOwnerAlive && now - this.#takeoverTime > OWNER_CHANGE_MS;
      this.#ownerDownTime = isOwnerDown ? Math.min(this.#ownerDownTime, now) : Infinity;
    }
    if (now - this.#lastPacketTime < PROBE_INTERVAL_MS) return;
    this.#firstReplyTime = Math.min(this.#firstReplyTime, now);
    if (heartbeat) this.#ownerAliveTime = isOwnerAlive ? now : -Infinity;
  }

  /**
   * @param {number} now When the client began to move to a new owner.
   * @param {number} epoch That owner's. A gateway's report about an earlier owner no longer counts.
   */
  handleTakeover(now, epoch) {
    this.#takeoverEpoch = epoch;
    this.#takeoverTime = now;
    this.#ownerDownTime = Infinity;
  }

  /**
   * @param {Omit<PathSample, 'time' | 'remote' | 'roundTripMs'>} sample
   * @param {number} now
   * @returns {Verdict}
   */
  checkSample({ isConnected, hasFailed, hasReceived, hasReceivedMedia }, now) {
    if (hasFailed) return 'connect-failure';
    if (hasReceivedMedia || (isConnected && !this.#hasConnected)) {
      this.#lastMediaTime = now;
      this.#ownerDownTime = Infinity;
    }
    if (isConnected && (hasReceived || !this.#hasConnected)) {
      this.#hasConnected = true;
      this.#lastPacketTime = now;
      this.#ownerAliveTime = -Infinity;
      this.#firstReplyTime = Infinity;
    }
    if (!this.#hasConnected) return now - this.#lastPacketTime >= CONNECT_TIMEOUT_MS ? 'connect-failure' : 'healthy';

    if (now - Math.max(this.#lastMediaTime, this.#lastProbeTime) >= PROBE_INTERVAL_MS) {
      this.#lastProbeTime = now;
      this.#sendProbe();
    }
    const isOwnerDeaf =
      now - this.#lastPacketTime < PROBE_INTERVAL_MS && now - this.#ownerDownTime >= TAKEOVER_GRACE_MS;
    return isOwnerDeaf && now - this.#lastMediaTime >= SILENCE_TIMEOUT_MS ? 'media-silence' : this.#checkSilence(now);
  }

  /**
   * @param {number} now
   * @returns {Verdict}
   */
  #checkSilence(now) {
    const extendedDeadline = Math.max(this.#lastPacketTime, this.#ownerAliveTime) + SILENCE_TIMEOUT_MS;
    if (now < Math.min(extendedDeadline, this.#lastPacketTime + MAX_SILENCE_MS)) return 'healthy';
    const hasGatewayFallenSilent = this.#ownerAliveTime > -Infinity && now >= extendedDeadline;
    const wasReplyOnTime = this.#firstReplyTime <= this.#lastPacketTime + SILENCE_TIMEOUT_MS;
    return !hasGatewayFallenSilent && (wasReplyOnTime || now >= this.#firstReplyTime + RECOVERY_GRACE_MS)
      ? 'media-silence'
      : 'offline';
  }
}
