/** @import { PathSample } from './path-monitor.js' */
/** @import { OwnerReport } from './protocol.js' */
/** @import { Recovery } from './recovery.js' */

/**
 * A node sends each client a packet at least every 100 ms. With the polling delay,
 * this is the longest silence that keeps a rejoin within 1 s of a node failure.
 */
const SILENCE_TIMEOUT_MS = 700;
/** The longest silence while the gateway reports the owner as alive, as on a collapsed link or after a change of address. */
const MAX_SILENCE_MS = 6000;
/** The gateway is pinged at this interval during a silence. The rest of the timeout must cover a round trip. */
const PROBE_INTERVAL_MS = 300;
const REPLY_TIMEOUT_MS = SILENCE_TIMEOUT_MS - PROBE_INTERVAL_MS;
/** When a link returns from an outage, signalling can precede media by this long. */
const RECOVERY_GRACE_MS = 300;
/** From the gateway's first report that the owner is down, the time that a standby gets to take over. */
const TAKEOVER_GRACE_MS = 400;
/** A takeover that is under way restores media sooner than a rejoin would. */
const TAKEOVER_DELAY_MS = 500;
/** The gateway has then missed a heartbeat, and may be unable to report a failure. */
const HEARTBEAT_TIMEOUT_MS = 1300;
/** After a change of owner, a gateway reports it as neither alive nor down for a while. */
const OWNER_CHANGE_MS = 3000;
/** Covers ICE and DTLS with several retransmissions. */
const CONNECT_TIMEOUT_MS = 8000;

/**
 * Why a session is overdue. The rejoin is deferred while a takeover is under way, and while the gateway
 * is silent too: the client's own link is then the likely cause, and a rejoin would only prolong the outage.
 * @typedef {{reason: 'media-silence' | 'recovery-timeout' | 'connect-failure', isDeferred: boolean}} Verdict
 */

/** Decides when a media session is dead. All times are in milliseconds on one monotonic clock. */
export class Watchdog {
  #sendProbe;
  #recovery;
  #isDeferred = false;
  #isOwnerReportedAlive = false;
  #isOwnerReportedDown = false;
  #isSignallingLost = false;
  #wasSilent = false;
  #wasGatewayLate = false;
  #hasStandby = true;
  #lastSampleTime;
  #lastReplyTime = -Infinity;
  #hasConnected = false;
  /** The client's address may have changed with its signalling connection, and a rejoin would then help. */
  #hasPacketSinceJoined = true;
  #lastPacketTime;
  /** Counts RTP only: an owner that receives nothing forwards nothing, but still sends RTCP. */
  #lastMediaTime;
  #lastProbeTime = -Infinity;
  #takeoverTime = -Infinity;
  #takeoverEpoch = 0;
  /** The epoch that the session follows, also without a takeover. */
  #ownerEpoch = 0;
  #answerTime = -Infinity;
  /** The first gateway message that came well into the current silence. */
  #firstReplyTime = Infinity;
  /** The last report, in the current silence, that the owner runs. */
  #ownerAliveTime = -Infinity;
  /** The first of the consecutive reports that the owner is down. */
  #ownerDownTime = Infinity;

  /**
   * @param {number} now
   * @param {(isMediaSilent: boolean) => void} sendProbe Sends a Ping, which the gateway answers with a Heartbeat.
   * @param {Recovery} recovery
   * @param {string} [rejoinReason] Why the previous session was replaced.
   */
  constructor(now, sendProbe, recovery, rejoinReason = '') {
    this.#lastSampleTime = this.#lastPacketTime = this.#lastMediaTime = now;
    this.#sendProbe = sendProbe;
    this.#recovery = recovery;
    recovery.handleSessionStart(rejoinReason);
  }

  /** Whether the session is overdue, and its rejoin is waiting. */
  get isDeferred() {
    return this.#isDeferred;
  }

  /** Whether a deadline may be near. */
  get isUrgent() {
    return this.#recovery.isPending || this.#lastSampleTime - this.#lastPacketTime >= PROBE_INTERVAL_MS;
  }

  /**
   * @param {number} now
   * @param {OwnerReport} [heartbeat] The message, if it is a Heartbeat.
   * @param {boolean} [hasStandby] Whether the session holds a standby's offer.
   */
  handleSignalling(now, heartbeat, hasStandby = true) {
    // Such a report may have been sent before the silence, and delayed by retransmissions.
    const mayBeStale = !heartbeat?.silenceReply && now - this.#lastPacketTime >= 2 * PROBE_INTERVAL_MS;
    if (mayBeStale && heartbeat?.ownerAlive && !heartbeat.ownerCutOff) heartbeat = undefined;
    const isCutOff = heartbeat?.ownerCutOff && now - this.#lastPacketTime >= PROBE_INTERVAL_MS;
    const isOwnerAlive = heartbeat?.ownerAlive && !isCutOff && (heartbeat.epoch ?? 0) >= this.#takeoverEpoch;
    this.#lastReplyTime = now;
    this.#hasStandby = hasStandby;
    const isOwnerNew = heartbeat?.ownerNew && heartbeat.epoch === this.#ownerEpoch;
    const hasMoved = this.#lastPacketTime > this.#takeoverTime && now - this.#lastPacketTime < PROBE_INTERVAL_MS;
    if ((isOwnerAlive || (isOwnerNew && hasMoved)) && !heartbeat?.ownerUnstable && this.#hasPacketSinceJoined) {
      this.#recovery.handleOwnerAlive(now);
    }
    if (heartbeat) this.#isOwnerReportedAlive = Boolean(isOwnerAlive);
    if (heartbeat) {
      const isConfirmed = heartbeat.ownerDown && (heartbeat.epoch ?? 0) >= this.#takeoverEpoch;
      this.#isOwnerReportedDown = Boolean(isConfirmed);
      const isOwnerDown = isConfirmed || (!isOwnerAlive && !isOwnerNew && now - this.#takeoverTime > OWNER_CHANGE_MS);
      this.#ownerDownTime = isOwnerDown ? Math.min(this.#ownerDownTime, now) : Infinity;
      const isDegraded = isConfirmed || (isOwnerDown && this.getOwnerAge(now) > OWNER_CHANGE_MS);
      const isUnstable = heartbeat.ownerUnstable && (heartbeat.epoch ?? 0) >= this.#takeoverEpoch;
      if (isDegraded && this.#hasConnected) this.#recovery.handleOwnerDegradation(now, hasStandby);
      else if (isUnstable && this.#hasConnected) this.#recovery.handleOwnerInstability(now);
      else if (isOwnerAlive) this.#recovery.cancelUnconfirmedVideoWait();
    }
    if (now - this.#lastPacketTime < PROBE_INTERVAL_MS) return;
    this.#firstReplyTime = Math.min(this.#firstReplyTime, now);
    if (heartbeat) this.#ownerAliveTime = isOwnerAlive ? now : -Infinity;
  }

  /**
   * Returns how long the session has had its present owner, or Infinity before it has connected.
   * @param {number} now
   */
  getOwnerAge(now) {
    return this.#hasConnected ? now - Math.max(this.#takeoverTime, this.#recovery.connectTime) : Infinity;
  }

  /**
   * Discards a report that the owner is alive, which may have been delayed by
   * the same fault. If it was down, the other members may now move without this one.
   * @param {number} now
   */
  handleSignallingLoss(now) {
    this.#ownerAliveTime = -Infinity;
    this.#isSignallingLost = true;
    this.#recovery.startAlertPeriod(now);
    if (this.#hasConnected && this.#isOwnerReportedDown) this.#recovery.expectAudio(now, now, now);
  }

  /** @param {number} now */
  handleAnswer(now) {
    this.#answerTime = now;
  }

  handleJoined() {
    this.#hasPacketSinceJoined = this.#isSignallingLost = false;
  }

  /**
   * @param {number} now When the client began to move to a new owner.
   * @param {number} epoch That owner's. A gateway's report about an earlier owner no longer counts.
   * @returns {boolean} Whether the takeover is new.
   */
  handleTakeover(now, epoch) {
    if (epoch <= this.#takeoverEpoch) return false;
    this.#takeoverEpoch = this.#ownerEpoch = epoch;
    this.#takeoverTime = now;
    if (this.#hasConnected) this.#recovery.handleTakeover(now, this.#lastMediaTime, this.#lastPacketTime);
    this.#ownerDownTime = Infinity;
    return true;
  }

  /**
   * @param {number} now
   * @param {number} ageMs That of the failure behind the latest takeover.
   */
  handleFailureAge(now, ageMs) {
    this.#recovery.handleFailureAge(now, this.#takeoverTime, ageMs);
  }

  /**
   * Makes an owner's reports and pictures count again, after the browser has returned to it from a standby.
   * @param {number} epoch That owner's.
   */
  limitTakeoverEpoch(epoch) {
    if (epoch < this.#takeoverEpoch) this.#recovery.handleReturnFromStandby();
    this.#takeoverEpoch = Math.min(this.#takeoverEpoch, epoch);
    this.#ownerEpoch = epoch;
  }

  /**
   * @param {PathSample} sample
   * @returns {Verdict | undefined}
   */
  checkSample(sample) {
    const now = sample.time;
    if (sample.hasFailed) return { reason: 'connect-failure', isDeferred: false };
    this.#recordSample(sample);
    const verdict = this.#hasConnected ? this.#checkMedia(now) : this.#checkHandshake(now);
    if (this.#isDeferred && !verdict && this.#hasConnected) this.#recovery.restartDeadlines(now);
    this.#isDeferred = verdict?.isDeferred ?? false;
    return verdict;
  }

  /** @param {PathSample} sample */
  #recordSample(sample) {
    const { time: now, isConnected, hasReceived, hasReceivedMedia } = sample;
    this.#recovery.handleSample(sample, this.#lastSampleTime);
    this.#lastSampleTime = now;
    if (hasReceivedMedia || (isConnected && !this.#hasConnected)) {
      this.#lastMediaTime = now;
      this.#ownerDownTime = Infinity;
    }
    if (isConnected && (hasReceived || !this.#hasConnected)) {
      if (this.#isDeferred && now - this.#lastPacketTime >= REPLY_TIMEOUT_MS) {
        this.#recovery.restartDeadlines(now);
        this.#recovery.startAlertPeriod(now);
      }
      if (!this.#hasConnected) this.#recovery.handleConnected(now);
      this.#hasConnected = this.#hasPacketSinceJoined = true;
      this.#lastPacketTime = now;
      this.#ownerAliveTime = -Infinity;
      this.#firstReplyTime = Infinity;
    }
  }

  /**
   * A handshake may be silent for long, and a gateway that runs has it replaced if the owner fails.
   * @param {number} now
   * @returns {Verdict | undefined}
   */
  #checkHandshake(now) {
    if (now - this.#lastPacketTime >= CONNECT_TIMEOUT_MS) return { reason: 'connect-failure', isDeferred: false };
    if (now - this.#lastMediaTime >= PROBE_INTERVAL_MS) this.#probeGateway(now);
    const isGatewaySilent = now - Math.max(this.#lastReplyTime, this.#lastPacketTime) >= SILENCE_TIMEOUT_MS;
    return isGatewaySilent ? { reason: 'media-silence', isDeferred: true } : undefined;
  }

  /**
   * Covers an owner that may have failed together with the gateway.
   * @param {number} now
   */
  #checkGateway(now) {
    const isLate = now - Math.max(this.#lastReplyTime, this.#recovery.connectTime) > HEARTBEAT_TIMEOUT_MS;
    if (this.#isSignallingLost || isLate) this.#recovery.startUnconfirmedVideoWait(now);
    // The other members may have left for a standby that has not got this client's answer.
    const mayBeUnprotected = !this.#hasStandby || this.#lastReplyTime - this.#answerTime < HEARTBEAT_TIMEOUT_MS;
    if (isLate && !this.#wasGatewayLate && mayBeUnprotected) {
      this.#recovery.expectAudio(now, now - PROBE_INTERVAL_MS, now);
    }
    this.#wasGatewayLate = isLate;
  }

  /** @param {number} now */
  #probeGateway(now) {
    if (now - this.#lastProbeTime < PROBE_INTERVAL_MS) return;
    this.#lastProbeTime = now;
    // Media that has been absent for longer is merely idle, as long as other packets arrive.
    const silenceMs = now - this.#lastMediaTime;
    const hasMediaStopped = silenceMs >= PROBE_INTERVAL_MS && silenceMs < SILENCE_TIMEOUT_MS;
    this.#sendProbe(this.#hasConnected && (hasMediaStopped || now - this.#lastPacketTime >= PROBE_INTERVAL_MS));
  }

  /**
   * @param {number} now
   * @returns {Verdict | undefined}
   */
  #checkMedia(now) {
    this.#checkGateway(now);
    const isSilent = now - this.#lastMediaTime >= PROBE_INTERVAL_MS;
    if (isSilent && !this.#wasSilent) this.#recovery.handleSilence(now, this.#lastMediaTime);
    this.#wasSilent = isSilent;
    if (isSilent || this.#recovery.deadline - now <= REPLY_TIMEOUT_MS) this.#probeGateway(now);
    const sinceTakeoverMs = now - this.#takeoverTime;
    const silence = sinceTakeoverMs < SILENCE_TIMEOUT_MS ? undefined : this.#checkSilence(now);
    if (silence || now < this.#recovery.deadline) return silence;
    const isDeferred =
      now - this.#lastReplyTime > REPLY_TIMEOUT_MS ||
      sinceTakeoverMs < TAKEOVER_DELAY_MS ||
      this.#recovery.isOnlyVideoUnconfirmed ||
      (this.#isOwnerReportedAlive && this.#recovery.canTrustOwner && this.#hasPacketSinceJoined) ||
      (now - this.#lastPacketTime < PROBE_INTERVAL_MS && this.#recovery.shouldPostponeRequest(now));
    return { reason: 'recovery-timeout', isDeferred };
  }

  /**
   * @param {number} now
   * @returns {Verdict | undefined}
   */
  #checkSilence(now) {
    const isOwnerInputLost =
      now - this.#lastPacketTime < PROBE_INTERVAL_MS && now - this.#ownerDownTime >= TAKEOVER_GRACE_MS;
    if (isOwnerInputLost && now - this.#lastMediaTime >= SILENCE_TIMEOUT_MS) {
      return { reason: 'media-silence', isDeferred: false };
    }
    // The answer may have been lost with its gateway. The standbys could not move
    // this client then, and an owner that has been replaced still sends reports.
    const mayBeUnanswered = this.#lastReplyTime < this.#answerTime + PROBE_INTERVAL_MS;
    if (mayBeUnanswered && now - Math.max(this.#lastMediaTime, this.#lastReplyTime) >= SILENCE_TIMEOUT_MS) {
      return { reason: 'media-silence', isDeferred: true };
    }
    const extendedDeadline = Math.max(this.#lastPacketTime, this.#ownerAliveTime) + SILENCE_TIMEOUT_MS;
    if (now < Math.min(extendedDeadline, this.#lastPacketTime + MAX_SILENCE_MS)) return undefined;
    const hasGatewayFallenSilent = this.#ownerAliveTime > -Infinity && now >= extendedDeadline;
    const wasReplyOnTime = this.#firstReplyTime <= this.#lastPacketTime + SILENCE_TIMEOUT_MS;
    const isLinkProven = wasReplyOnTime || now >= this.#firstReplyTime + RECOVERY_GRACE_MS;
    return { reason: 'media-silence', isDeferred: hasGatewayFallenSilent || !isLinkProven };
  }
}
