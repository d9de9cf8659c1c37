/** @import { PathSample } from './path-monitor.js' */
/** @import { Speakers, TileState } from './protocol.js' */
import { VideoRecovery } from './video-recovery.js';

/**
 * Counts from the estimated instant of the failure. It is the promised 1 s, less the
 * polling delays. A lower value replaces more sessions that were about to recover.
 */
const AUDIO_TIMEOUT_MS = 800;
/** How long audio may be absent after another member is listed. A pause of this length also ends a turn. */
const SPEECH_TIMEOUT_MS = 300;
/**
 * Speech must last this long to end a wait, since a node that wakes first forwards a burst from
 * before the failure. Meanwhile each sample with speech postpones the deadline by the gap timeout.
 */
const MIN_SPEECH_MS = 80;
const SPEECH_GAP_TIMEOUT_MS = 150;
/** How long after a sign of failure each pause counts while a sender is missing. A further fault may give no sign. */
const ALERT_PERIOD_MS = 5000;
/**
 * A rejoin would not bring a missing sender back, and would interrupt the client's own media. So the request
 * waits this long past the deadline for that sender, and longer if no other member is listed
 * and that sender is offline or the client speaks.
 */
const SENDER_DELAY_MS = 1250;
const MAX_REQUEST_DELAY_MS = 5000;
/** How long a member's link may have worked again before the owner hears of it. */
const RESUME_REPORT_DELAY_MS = 400;
/** A gateway may report a failed owner as alive for this long. */
const STALE_REPORT_MS = 600;
/** Older media stopped for a reason other than this failure. */
const MAX_FAILURE_AGE_MS = 700;

/**
 * Tracks the media that a session is missing since a sign of failure: a takeover, a silence, or a report
 * that the owner is down or unstable. The wait for audio ends when speech arrives, and has no deadline while
 * the owner confirms that nobody else speaks. The wait for video ends when the tiles have new pictures.
 * Times are in milliseconds. The Go SDK applies the same rules.
 */
export class Recovery {
  #video = new VideoRecovery();
  /** Infinity unless audio has yet to resume. */
  #audioFailureTime = Infinity;
  /** The latest sign of failure. Earlier reports of the server no longer explain a silence. */
  #suspicionTime = -Infinity;
  /** When the handshake completed. */
  connectTime = Infinity;
  /** From when a report that the owner is alive ends the wait for audio. */
  #trustTime = Infinity;
  /** The failure interrupted another member. */
  #wasSpeechHeard = false;
  #speechTime = -Infinity;
  #ownSpeechTime = -Infinity;
  /** These two bound the speech that has arrived during the wait. */
  #firstSpeechTime = Infinity;
  #lastSpeechTime = -Infinity;
  /** The latest sign of failure other than a silence. */
  #alertTime = -Infinity;
  /** A gateway has reported that during this session. */
  #wasOwnerStable = false;
  /** The previous session failed, and did not merely miss a sender. */
  #followsFailure = false;
  /** Since when another member has been listed as speaking. */
  #otherSpeakerTime = Infinity;
  /** When the list of speakers arrived. */
  #reportTime = -Infinity;
  /** Since when the present owner may lack a sender. */
  #incompleteTime = Infinity;
  /** The latest list had `senderMissing`. */
  #isListIncomplete = false;
  #areSendersOffline = false;
  #canSubscribe = true;
  #roundTripMs = 0;
  #minRoundTripMs = Infinity;
  get isPending() {
    return this.deadline < Infinity;
  }

  /** Whether a report that the owner is alive would end the wait. */
  get canTrustOwner() {
    return (
      this.#trustTime < Infinity && this.#video.deadline === Infinity && !this.#isSenderMissing(this.#audioFailureTime)
    );
  }

  /** Whether a request should wait for the next gateway's report on the owner. */
  get isOnlyVideoUnconfirmed() {
    return this.#video.isUnconfirmed && this.#getAudioDeadline() === Infinity;
  }

  /** When the session counts as failed. */
  get deadline() {
    return Math.min(this.#getAudioDeadline(), this.#video.deadline);
  }

  /**
   * Forgets the previous session's media. The list of speakers stays valid.
   * @param {string} rejoinReason Why that session was replaced, if there was one.
   */
  handleSessionStart(rejoinReason) {
    this.#followsFailure = !['', 'recovery-timeout'].includes(rejoinReason);
    this.#wasOwnerStable = false;
    this.#suspicionTime = this.#trustTime = -Infinity;
    this.connectTime = Infinity;
    this.#audioFailureTime = Infinity;
    this.#video.handleSessionStart();
    this.#minRoundTripMs = Infinity;
  }

  /**
   * The other members may still be recovering from the failure that ended the previous session.
   * @param {number} now
   */
  handleConnected(now) {
    this.connectTime = now;
    if (this.#followsFailure) this.#alertTime = now;
  }

  /** @param {number} now When the gateway was lost, or an outage ended. */
  startAlertPeriod(now) {
    this.#alertTime = now;
  }

  /**
   * Applies to an overdue session that still receives packets.
   * @param {number} now
   */
  shouldPostponeRequest(now) {
    const overdueMs = now - this.#getAudioDeadline();
    const videoOverdueMs = now - this.#video.deadline;
    if (videoOverdueMs >= 0) {
      return this.#video.lacksOnlySnapshots && overdueMs < 0 && videoOverdueMs < MAX_REQUEST_DELAY_MS;
    }
    const isSenderAwaited = this.#incompleteTime <= this.#reportTime;
    const canWaitLonger = (isSenderAwaited && this.#areSendersOffline) || now - this.#ownSpeechTime < SPEECH_TIMEOUT_MS;
    if (this.#otherSpeakerTime === Infinity && canWaitLonger) return overdueMs < MAX_REQUEST_DELAY_MS;
    return isSenderAwaited && overdueMs < SENDER_DELAY_MS;
  }

  /**
   * @param {number} now
   * @param {Speakers} speakers
   * @param {{id: number, canSubscribe: boolean}} self
   */
  handleSpeakers(now, { active, senderMissing = false, sendersOffline = false }, self) {
    const isSilenceConfirmed = this.#audioFailureTime < Infinity && this.#getAudioDeadline() === Infinity;
    if (senderMissing && isSilenceConfirmed && !this.#isConfirmationRecent(now)) {
      this.#startAudioWait(Math.max(this.#audioFailureTime, now - RESUME_REPORT_DELAY_MS), false);
    }
    this.#reportTime = now;
    this.#isListIncomplete = senderMissing;
    this.#areSendersOffline = sendersOffline;
    // A member who is listed now may have spoken for as long as the list was incomplete.
    const onsetTime = Math.min(this.#incompleteTime, now);
    this.#incompleteTime = senderMissing ? onsetTime : Infinity;
    this.#canSubscribe = self.canSubscribe;
    this.#otherSpeakerTime = active?.some((id) => id !== self.id)
      ? Math.min(this.#otherSpeakerTime, onsetTime)
      : Infinity;
  }

  /**
   * @param {TileState[]} tiles
   * @param {number} downlinkBitrate
   */
  handleTiles(tiles, downlinkBitrate) {
    this.#video.handleTiles(tiles, downlinkBitrate);
  }

  /**
   * Without a takeover or a missing sender, audio that a running owner does not deliver is the fault of a link.
   * @param {number} now When a gateway reported the current owner as alive.
   */
  handleOwnerAlive(now) {
    this.#wasOwnerStable = true;
    if (now >= this.#trustTime && !this.#isSenderMissing(this.#audioFailureTime)) this.#audioFailureTime = Infinity;
  }

  /**
   * Expects audio unless the owner has reported the end of the last speech. It sends that
   * report only once, and at a mute the report precedes the detection of the silence.
   * @param {number} now
   * @param {number} mediaTime When media last arrived.
   */
  handleSilence(now, mediaTime) {
    const isEndReported = this.#incompleteTime === Infinity && this.#speechTime - this.#reportTime < SPEECH_TIMEOUT_MS;
    if (this.#otherSpeakerTime < Infinity || (this.#hasHeardSpeech(mediaTime) && !isEndReported)) {
      this.expectAudio(now, mediaTime, mediaTime + STALE_REPORT_MS);
    }
  }

  /**
   * Dates the failure from the last media, or from the last packet if no media was due.
   * @param {number} now
   * @param {number} mediaTime
   * @param {number} [packetTime]
   */
  handleTakeover(now, mediaTime, packetTime = mediaTime) {
    const isMediaDue = Math.min(this.#otherSpeakerTime, this.#incompleteTime) < Infinity || this.#video.hasPlayingTile;
    this.#video.handleTakeover(now, this.expectAudio(now, isMediaDue ? mediaTime : packetTime, Infinity));
    this.#alertTime = this.#incompleteTime = now;
  }

  /** Follows a selection of a standby that was no takeover. The owner's SSRCs and its latest list still apply. */
  handleReturnFromStandby() {
    if (!this.#isListIncomplete) this.#incompleteTime = Infinity;
    this.#trustTime = Math.min(this.#trustTime, this.#suspicionTime);
    this.#video.handleReturnFromStandby();
  }

  /**
   * Corrects the date of a failure after which the previous owner still forwarded some media.
   * @param {number} now
   * @param {number} takeoverTime The message may trail the nomination.
   * @param {number} ageMs A great age or lag means that the client itself was out of reach.
   */
  handleFailureAge(now, takeoverTime, ageMs) {
    if (Math.max(ageMs, now - takeoverTime) > MAX_FAILURE_AGE_MS) return;
    const failureTime = takeoverTime - ageMs - this.#getMaxDownlinkDelay();
    if (this.#audioFailureTime < Infinity) this.#audioFailureTime = Math.min(this.#audioFailureTime, failureTime);
    this.#video.limitFailureTime(failureTime);
  }

  /**
   * Covers an owner that stalls or has lost its peers, and that no standby replaces for this client. It may forward
   * some media, but not that of every tile, of a member that it awaits, or of those who have moved to a standby.
   * @param {number} now When a gateway reported that.
   * @param {boolean} hasStandby
   */
  handleOwnerDegradation(now, hasStandby) {
    if (this.#audioFailureTime === Infinity && !hasStandby) {
      this.expectAudio(now, now - STALE_REPORT_MS, now);
      this.#audioFailureTime = Math.max(this.#audioFailureTime, this.connectTime);
    }
    this.handleOwnerInstability(now);
  }

  /**
   * Covers an owner that has just stalled or been unreachable. It may
   * have lost frames, or been replaced without knowing it.
   * @param {number} now
   */
  handleOwnerInstability(now) {
    // A sender who was missing before this session would otherwise cost a rejoin for each report of one fault.
    if (this.#wasOwnerStable || this.#incompleteTime > this.connectTime) this.#alertTime = now;
    this.#awaitMissingSender(now);
    if (this.#isConfirmationRecent(now) && this.#incompleteTime === Infinity) {
      this.#reportTime = -Infinity;
      this.#suspicionTime = Math.max(this.#suspicionTime, this.connectTime);
    }
    this.#video.startWaitFromPictures(now, this.connectTime, now - STALE_REPORT_MS);
  }

  /**
   * Covers an owner that may have failed together with the gateway, which then cannot report it.
   * @param {number} now
   */
  startUnconfirmedVideoWait(now) {
    const { deadline, isUnconfirmed, pictureTime } = this.#video;
    if (deadline === Infinity) {
      this.#video.startWaitFromPictures(now, this.connectTime, now - STALE_REPORT_MS);
      this.#video.isUnconfirmed = true;
    } else if (isUnconfirmed && now - pictureTime >= STALE_REPORT_MS && this.#suspicionTime < pictureTime) {
      // With a tile frozen as well, the other members may have left for a new owner.
      this.expectAudio(now, pictureTime, now);
    }
  }

  cancelUnconfirmedVideoWait() {
    this.#video.cancelUnconfirmedWait();
  }

  /**
   * Follows an outage that may have been the client's own. Audio is expected
   * again, since what ended the outage may be a node that has been replaced.
   * @param {number} now
   */
  restartDeadlines(now) {
    this.#startAudioWait(now, this.#wasSpeechHeard);
    this.#suspicionTime = this.#trustTime = now;
    this.#video.restartDeadline(now);
  }

  /**
   * @param {PathSample} sample
   * @param {number} previousTime That of the previous sample.
   */
  handleSample(sample, previousTime) {
    const { time, hasReceivedSpeech, hasSentSpeech, roundTripMs } = sample;
    this.#video.handleSample(sample, previousTime, this.#isSenderMissing(time));
    this.#roundTripMs = roundTripMs;
    this.#minRoundTripMs = Math.min(this.#minRoundTripMs, roundTripMs || Infinity);
    if (hasSentSpeech) this.#ownSpeechTime = time;
    if (hasReceivedSpeech) this.#speechTime = time;
    this.#awaitMissingSender(time);
    if (hasReceivedSpeech && previousTime > this.#suspicionTime) this.#handleSpeech(time);
  }

  /** @param {number} now */
  #handleSpeech(now) {
    if (now <= this.#audioFailureTime) return;
    this.#firstSpeechTime = Math.min(this.#firstSpeechTime, now);
    this.#lastSpeechTime = now;
    if (now - this.#firstSpeechTime < MIN_SPEECH_MS) return;
    this.#startAudioWait(this.#isSenderMissing(now) ? now : Infinity, false);
  }

  /**
   * Whether a failure may be keeping a member from the owner.
   * @param {number} time
   */
  #isSenderMissing(time) {
    return this.#incompleteTime < Infinity && time - this.#alertTime < ALERT_PERIOD_MS;
  }

  /** @param {number} now */
  #awaitMissingSender(now) {
    if (this.#audioFailureTime < Infinity || !this.#isSenderMissing(now)) return;
    this.#startAudioWait(Math.max(this.#speechTime, now - STALE_REPORT_MS, this.connectTime), false);
  }

  /**
   * @param {number} failureTime
   * @param {boolean} wasSpeechHeard
   */
  #startAudioWait(failureTime, wasSpeechHeard) {
    this.#audioFailureTime = failureTime;
    this.#wasSpeechHeard = wasSpeechHeard;
    this.#firstSpeechTime = Infinity;
  }

  /**
   * Returns the estimated instant of the failure. Audio that is missing since an earlier one keeps its deadline.
   * @param {number} now
   * @param {number} mediaTime
   * @param {number} trustTime
   */
  expectAudio(now, mediaTime, trustTime) {
    const wasSpeechHeard = this.#hasHeardSpeech(mediaTime);
    // An owner that receives nothing stops its audio at once, and its video only when the queue is empty.
    const lastTime = wasSpeechHeard ? Math.min(this.#speechTime, mediaTime) : mediaTime;
    const failureTime = Math.max(lastTime, now - MAX_FAILURE_AGE_MS) - this.#getMaxDownlinkDelay();
    if (this.#getAudioDeadline() === Infinity && (this.#trustTime < Infinity || !this.#isConfirmationRecent(now))) {
      this.#startAudioWait(failureTime, wasSpeechHeard);
      this.#trustTime = trustTime;
    }
    this.#trustTime = Math.max(this.#trustTime, trustTime);
    this.#audioFailureTime = Math.min(this.#audioFailureTime, failureTime);
    this.#suspicionTime = now;
    return failureTime;
  }

  /** All the queueing in the round trip may be on the downlink. */
  #getMaxDownlinkDelay() {
    return this.#roundTripMs - Math.min(this.#minRoundTripMs, this.#roundTripMs) / 2;
  }

  /**
   * Whether a further failure casts doubt on a confirmed silence: that
   * owner may have heard nobody only because it was already failing.
   * @param {number} now
   */
  #isConfirmationRecent(now) {
    return this.#audioFailureTime < Infinity && now - this.#audioFailureTime < 2 * AUDIO_TIMEOUT_MS;
  }

  /** @param {number} mediaTime When the media stopped. */
  #hasHeardSpeech(mediaTime) {
    return mediaTime - this.#speechTime < SPEECH_TIMEOUT_MS;
  }

  /** Accepts silence only if the owner has confirmed it. */
  #getAudioDeadline() {
    if (!this.#canSubscribe) return Infinity;
    const timeoutTime = Math.max(
      this.#audioFailureTime + AUDIO_TIMEOUT_MS,
      this.#lastSpeechTime + SPEECH_GAP_TIMEOUT_MS,
    );
    if (this.#incompleteTime < Infinity || this.#reportTime < this.#suspicionTime) return timeoutTime;
    // The new owner may have missed the interrupted speaker for a moment.
    if (this.#wasSpeechHeard && this.#otherSpeakerTime < timeoutTime) return timeoutTime;
    return Math.max(timeoutTime, this.#otherSpeakerTime + SPEECH_TIMEOUT_MS);
  }
}
