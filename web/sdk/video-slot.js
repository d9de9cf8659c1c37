/** @import { BackupDecoder } from './backup-decoder.js' */
/** @import { SlotStart } from './slot-gate.js' */
import { SSRCS_PER_EPOCH } from './protocol.js';
import { flushTrack, hasBufferedTracks, readOldestTimestamp } from './track-buffer.js';

export const RTP_TICKS_PER_MS = 90;
/** Bounds how far a slot's timestamps run ahead of the time since its start, which may be an old, cached keyframe. */
const MAX_REPLAY_MS = 60_000;

/** @param {number} ssrc */
export const getTimelineId = (ssrc) => Math.floor(ssrc / SSRCS_PER_EPOCH);

/** A video or fallback slot, with what RTP says about its latest decoded frame. */
export class VideoSlot {
  /** The only member whose frames the track can show, or 0 during a change of member. */
  memberId = 0;
  /** Differs between epochs, whose RTP timestamps are unrelated. */
  timelineId = 0;
  rtpTimestamp = 0;
  /** When the frame left the decoder, on the browser's clock, or 0. */
  deliveryTime = 0;
  /**
   * Only a fallback slot has one.
   * @type {BackupDecoder | undefined}
   */
  backupDecoder;
  receiver;
  #handleMemberChange;
  #updateTime = -Infinity;
  /**
   * It stays undefined where the SlotGate cannot run.
   * @type {SlotStart & {time: number} | undefined}
   */
  #start;

  /**
   * @param {RTCRtpReceiver} receiver
   * @param {() => void} handleMemberChange It must disconnect the track from every tile but that of `memberId`.
   */
  constructor(receiver, handleMemberChange) {
    this.receiver = receiver;
    this.#handleMemberChange = handleMemberChange;
  }

  get track() {
    return this.receiver.track;
  }

  /**
   * Takes a keyframe that is not decoded yet, and resolves once no other member's tile can show it.
   * @param {SlotStart} start
   */
  async handleStart(start) {
    const previous = this.#start;
    this.#start = { ...start, time: performance.now() };
    if (start.memberId === previous?.memberId) return;
    this.memberId = previous ? 0 : start.memberId;
    this.#handleMemberChange();
    if (!previous || !hasBufferedTracks) return;
    await flushTrack(this.track);
    void this.#waitForDrainedBuffer();
  }

  /**
   * Returns whether a decoded frame follows the slot's latest start.
   * @param {number} rtpTimestamp
   */
  isAfterStart(rtpTimestamp) {
    if (!this.#start) return true;
    const distanceMs = ((rtpTimestamp - this.#start.rtpTimestamp) >>> 0) / RTP_TICKS_PER_MS;
    return distanceMs <= performance.now() - this.#start.time + MAX_REPLAY_MS;
  }

  /**
   * Reads the fields from the receiver, which in Chromium blocks on another thread.
   * @param {number} maxAgeMs Fields that are younger are kept.
   */
  updateSource(maxAgeMs) {
    const now = performance.now();
    if (now - this.#updateTime < maxAgeMs) return;
    this.#updateTime = now;
    // The lists are newest first, and forget a source after 10 s.
    if (!this.#start) this.memberId = this.receiver.getContributingSources()[0]?.source ?? this.memberId;
    const [latest] = this.receiver.getSynchronizationSources();
    // Browsers round or convert the time anew at each call.
    if (!latest || latest.rtpTimestamp === this.rtpTimestamp) return;
    this.timelineId = getTimelineId(latest.source);
    this.rtpTimestamp = latest.rtpTimestamp;
    this.deliveryTime = latest.timestamp;
    if (!hasBufferedTracks) this.#completeChange(latest.rtpTimestamp);
  }

  /** @param {number} oldestTimestamp That of the oldest frame that the track can still show. */
  #completeChange(oldestTimestamp) {
    const start = this.#start;
    if (start && getTimelineId(start.ssrc) === this.timelineId && this.isAfterStart(oldestTimestamp))
      this.memberId = start.memberId;
  }

  async #waitForDrainedBuffer() {
    while (this.memberId === 0 && this.track.readyState === 'live') {
      const oldestTimestamp = await readOldestTimestamp(this.track);
      if (oldestTimestamp !== undefined) this.#completeChange(oldestTimestamp);
      this.updateSource(0);
    }
    this.#handleMemberChange();
  }
}
