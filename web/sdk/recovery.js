/** @import { PathSample } from './path-monitor.js' */
/** @import { Speakers, TileState } from './protocol.js' */

/**
 * These timeouts count from the estimated instant of the failure. They are the promised 1 s and 3 s,
 * less the polling delays. Lower values replace more sessions that were about to recover.
 */
const AUDIO_TIMEOUT_MS = 800;
const VIDEO_TIMEOUT_MS = 2550;
/** How long audio may be absent after another member is listed, or after own speech while the list is incomplete. */
const SPEECH_TIMEOUT_MS = 300;
/** How long a member's link may have worked again before the owner hears of it. */
const RESUME_REPORT_DELAY_MS = 400;
/** How long after a failure a frame from before it may still arrive. */
const PICTURE_DELAY_MS = 500;
/** Leaves a tile that has just been given an idle slot some time for its first picture. */
const MAX_REPORT_DELAY_MS = 2100;
/** When the tiles are those of the new owner. It expects frames for each that it has not paused. */
const TILE_REPORT_DELAY_MS = 1000;
/** A gateway may report a failed owner as alive for this long. */
const STALE_REPORT_MS = 600;
/** The estimate, in bits per second, that the audio and each tile may take. */
const TILE_BITRATE = 105_000;
/** Older media stopped for a reason other than this failure. */
const MAX_FAILURE_AGE_MS = 700;

/**
 * Tracks the media that a session is missing since a sign of failure: a takeover, a silence, or a report
 * that the owner is down or unstable. The wait for audio ends when speech arrives, and has no deadline while
 * the owner confirms that nobody else speaks. The wait for video ends when the tiles have new pictures.
 * Times are in milliseconds. The Go SDK applies the same rules.
 */
export class Recovery {
  /** These two are Infinity unless that medium has yet to resume. */
  #audioFailureTime = Infinity;
  #videoFailureTime = Infinity;
  /** The latest sign of failure. Earlier reports of the server no longer explain a silence. */
  #suspicionTime = -Infinity;
  /** Nothing but the loss of the gateway suggests a failure. */
  #isVideoWaitUnconfirmed = false;
  /** When the handshake completed. */
  connectTime = -Infinity;
  /** When the latest outage ended. */
  #restartTime = -Infinity;
  /** From when a report that the owner is alive ends the wait for audio. */
  #trustTime = Infinity;
  /** The failure interrupted another member. */
  #wasSpeechHeard = false;
  #speechTime = -Infinity;
  #ownSpeechTime = -Infinity;
  /** When the client's latest turn began. */
  #ownStartTime = -Infinity;
  /** Follows the client's own speech from the failure until its first pause. */
  #ownTurnTime = -Infinity;
  /** Since when another member has been listed as speaking. */
  #otherSpeakerTime = Infinity;
  /** When the list of speakers arrived. */
  #reportTime = -Infinity;
  #isListIncomplete = false;
  #canSubscribe = true;
  #roundTripMs = 0;
  #minRoundTripMs = Infinity;
  #downlinkBitrate = Infinity;
  /** @type {TileState[]} */
  #tiles = [];
  /** @type {TileState[]} */
  #previousTiles = [];
  /** @type {(PathSample['pictures'][number] & {time: number})[]} Each with the time of its latest frame. */
  #pictures = [];
  /** @type {Set<number>} Those of the previous owner. */
  #previousSsrcs = new Set();
  /** After when a frame shows that its tile has resumed. */
  #pictureTime = -Infinity;

  get isPending() {
    return this.deadline < Infinity;
  }

  /** Whether a report that the owner is alive would end the wait. */
  get canTrustOwner() {
    return this.#trustTime < Infinity && this.#videoFailureTime === Infinity && !this.#isListIncomplete;
  }

  /** Whether a request should wait for the next gateway's report on the owner. */
  get isOnlyVideoUnconfirmed() {
    return this.#isVideoWaitUnconfirmed && this.#getAudioDeadline() === Infinity;
  }

  /** Whether the owner still waits for a member's media. */
  get isListIncomplete() {
    return this.#isListIncomplete;
  }

  /** When the session counts as failed. */
  get deadline() {
    return Math.min(this.#getAudioDeadline(), this.#videoFailureTime + VIDEO_TIMEOUT_MS);
  }

  /** Forgets the previous session's media. The list of speakers stays valid. */
  handleSessionStart() {
    this.#audioFailureTime = this.#videoFailureTime = Infinity;
    this.#tiles = [];
    this.#minRoundTripMs = Infinity;
  }

  /**
   * @param {number} now
   * @param {Speakers} speakers
   * @param {{id: number, canSubscribe: boolean}} self
   */
  handleSpeakers(now, { active, incomplete = false }, self) {
    if (incomplete && this.#audioFailureTime < Infinity && this.#getAudioDeadline() === Infinity) {
      this.#startAudioWait(Math.max(this.#audioFailureTime, now - RESUME_REPORT_DELAY_MS), false);
    }
    this.#reportTime = now;
    this.#isListIncomplete = incomplete;
    this.#canSubscribe = self.canSubscribe;
    this.#otherSpeakerTime = active?.some((id) => id !== self.id) ? Math.min(this.#otherSpeakerTime, now) : Infinity;
  }

  /**
   * @param {TileState[]} tiles
   * @param {number} downlinkBitrate
   */
  handleTiles(tiles, downlinkBitrate) {
    this.#tiles = tiles;
    this.#downlinkBitrate = downlinkBitrate;
  }

  /**
   * Without a takeover or a missing sender, audio that a running owner does not deliver is the fault of a link.
   * @param {number} now When a gateway reported the current owner as alive.
   */
  handleOwnerAlive(now) {
    if (now >= this.#trustTime && !this.#isListIncomplete) this.#audioFailureTime = Infinity;
  }

  /**
   * @param {number} now
   * @param {number} mediaTime When media last arrived.
   */
  handleSilence(now, mediaTime) {
    if (this.#otherSpeakerTime < Infinity || this.#isListIncomplete || this.#hasHeardSpeech(mediaTime)) {
      this.expectAudio(now, mediaTime, mediaTime + STALE_REPORT_MS);
    }
  }

  /**
   * @param {number} now
   * @param {number} mediaTime When media last arrived.
   */
  handleTakeover(now, mediaTime) {
    this.#expectVideo(now, this.expectAudio(now, mediaTime, Infinity));
    this.#previousSsrcs = new Set(this.#pictures.map(({ ssrc }) => ssrc));
  }

  /**
   * Corrects the date of a failure after which the previous owner still forwarded some media.
   * @param {number} now
   * @param {number} ageMs A great one means that the client itself was out of reach.
   */
  handleFailureAge(now, ageMs) {
    if (this.#audioFailureTime === Infinity || ageMs > MAX_FAILURE_AGE_MS) return;
    this.#audioFailureTime = Math.min(this.#audioFailureTime, now - ageMs);
  }

  /**
   * Covers an owner that stalls or has lost its peers, and that no standby replaces for this client. It may forward
   * some media, but not that of every tile, of a member that it awaits, or of those who have moved to a standby.
   * @param {number} now When a gateway reported that.
   * @param {boolean} hasStandby
   */
  handleOwnerDegradation(now, hasStandby) {
    if (this.#audioFailureTime === Infinity && (this.#isListIncomplete || !hasStandby)) {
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
    if (this.#isConfirmationRecent(now)) this.#reportTime = -Infinity;
    this.#startVideoWaitFromPictures(now);
  }

  /**
   * Dates the failure from the oldest picture or the end of an outage, because the report may have been delayed.
   * @param {number} now
   */
  #startVideoWaitFromPictures(now) {
    const failureTimes = this.#pictures
      .filter(({ ssrc }) => !this.#previousSsrcs.has(ssrc))
      .filter(({ slot }) => this.#tiles.some((tile) => tile.slot === slot && !tile.paused))
      .map(({ time }) => time - PICTURE_DELAY_MS);
    if (now - this.#restartTime < MAX_REPORT_DELAY_MS) failureTimes.push(this.#restartTime);
    const failureTime = Math.min(now - STALE_REPORT_MS, ...failureTimes);
    this.#expectVideo(now, Math.max(failureTime, now - MAX_REPORT_DELAY_MS, this.connectTime));
  }

  /**
   * Covers an owner that may have failed together with the gateway, which then cannot report it.
   * @param {number} now
   */
  startUnconfirmedVideoWait(now) {
    if (this.#videoFailureTime < Infinity) return;
    this.#startVideoWaitFromPictures(now);
    this.#isVideoWaitUnconfirmed = true;
  }

  cancelUnconfirmedVideoWait() {
    if (this.#isVideoWaitUnconfirmed) this.#videoFailureTime = Infinity;
    this.#isVideoWaitUnconfirmed = false;
  }

  /**
   * Follows an outage that may have been the client's own. Audio is expected
   * again, since what ended the outage may be a node that has been replaced.
   * @param {number} now
   */
  restartDeadlines(now) {
    this.#startAudioWait(now, this.#wasSpeechHeard);
    this.#suspicionTime = this.#trustTime = this.#restartTime = now;
    if (this.#videoFailureTime < Infinity) this.#videoFailureTime = now;
  }

  /**
   * @param {PathSample} sample
   * @param {number} previousTime That of the previous sample.
   */
  handleSample({ time, hasReceivedSpeech, hasSentSpeech, pictures, roundTripMs }, previousTime) {
    this.#pictures = pictures.map((picture) => {
      const previous = this.#pictures.find(({ ssrc }) => ssrc === picture.ssrc);
      return previous?.frameCount === picture.frameCount ? previous : { ...picture, time };
    });
    this.#roundTripMs = roundTripMs;
    this.#minRoundTripMs = Math.min(this.#minRoundTripMs, roundTripMs || Infinity);
    if (hasSentSpeech) this.#handleOwnSpeech(time);
    if (hasReceivedSpeech) this.#speechTime = time;
    if (hasReceivedSpeech && previousTime > this.#suspicionTime) this.#audioFailureTime = Infinity;
    if (this.#videoFailureTime === Infinity) return;
    const { isMissing, isCausedBySenders } = this.#checkVideo(time);
    if (!isMissing) this.#videoFailureTime = Infinity;
    // A rejoin cannot help while the senders' links are out.
    else if (isCausedBySenders) this.#videoFailureTime += time - previousTime;
  }

  /** @param {number} now */
  #handleOwnSpeech(now) {
    if (now - this.#ownSpeechTime >= SPEECH_TIMEOUT_MS) this.#ownStartTime = now;
    this.#ownSpeechTime = now;
    if (this.#ownStartTime <= this.#audioFailureTime) this.#ownTurnTime = now;
  }

  /**
   * @param {number} failureTime
   * @param {boolean} wasSpeechHeard
   */
  #startAudioWait(failureTime, wasSpeechHeard) {
    this.#audioFailureTime = failureTime;
    this.#wasSpeechHeard = wasSpeechHeard;
    this.#ownTurnTime = this.#ownStartTime <= failureTime ? this.#ownSpeechTime : -Infinity;
  }

  /**
   * Video that is missing since an earlier failure keeps its deadline.
   * @param {number} now
   * @param {number} failureTime
   */
  #expectVideo(now, failureTime) {
    this.#isVideoWaitUnconfirmed = false;
    if (this.#videoFailureTime < Infinity) return;
    this.#videoFailureTime = failureTime;
    this.#previousTiles = structuredClone(this.#tiles);
    this.#pictureTime = now;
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
    // All the queueing in the round trip may be on the downlink.
    const delayMs = this.#roundTripMs - Math.min(this.#minRoundTripMs, this.#roundTripMs) / 2;
    const failureTime = Math.max(lastTime, now - MAX_FAILURE_AGE_MS) - delayMs;
    if (this.#getAudioDeadline() === Infinity && (this.#trustTime < Infinity || !this.#isConfirmationRecent(now))) {
      this.#startAudioWait(failureTime, wasSpeechHeard);
      this.#trustTime = trustTime;
    }
    this.#trustTime = Math.max(this.#trustTime, trustTime);
    this.#suspicionTime = now;
    return failureTime;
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

  /** Accepts silence only if the owner has confirmed it, or while the client itself is the only speaker. */
  #getAudioDeadline() {
    const isUnconfirmed = this.#isListIncomplete || this.#reportTime < this.#suspicionTime;
    const ownTurnTime = this.#wasSpeechHeard ? -Infinity : this.#ownTurnTime;
    const onsetTime = Math.min(this.#otherSpeakerTime, isUnconfirmed ? ownTurnTime : Infinity);
    if (!this.#canSubscribe) return Infinity;
    // The new owner may have missed the interrupted speaker for a moment.
    const timeoutTime = this.#audioFailureTime + AUDIO_TIMEOUT_MS;
    if (this.#wasSpeechHeard && this.#otherSpeakerTime < timeoutTime) return timeoutTime;
    return Math.max(timeoutTime, onsetTime + SPEECH_TIMEOUT_MS);
  }

  /**
   * Whether a tile from before the failure lacks a picture that is expected, or fewer have
   * one than the downlink can carry; and whether only unreachable senders cause that.
   * @param {number} now
   */
  #checkVideo(now) {
    const isReportCurrent = now - this.#videoFailureTime >= TILE_REPORT_DELAY_MS;
    const newPictures = this.#pictures.filter(
      ({ ssrc, time }) => time > this.#pictureTime && !this.#previousSsrcs.has(ssrc),
    );
    let pictureCount = 0;
    let hasWithheldTile = false;
    let isTileMissing = false;
    let areSendersUnreachable = true;
    for (const { memberId, source, slot, paused, senderUnreachable = false } of this.#tiles) {
      if (newPictures.some((picture) => picture.slot === slot)) {
        pictureCount++;
        continue;
      }
      const previous = this.#previousTiles.find((tile) => tile.memberId === memberId && tile.source === source);
      if (!previous) continue;
      if (previous.paused === 'sender' && !paused && isReportCurrent) delete previous.paused;
      hasWithheldTile ||= paused === 'downlink';
      if (!paused || (paused === 'sender' && previous.paused !== 'sender')) {
        isTileMissing = true;
        areSendersUnreachable &&= senderUnreachable;
      }
    }
    const carriedCount = Math.max(1, Math.floor(this.#downlinkBitrate / TILE_BITRATE) - 1);
    return {
      isMissing: isTileMissing || (hasWithheldTile && pictureCount < carriedCount),
      isCausedBySenders: isTileMissing && areSendersUnreachable,
    };
  }
}
