/** @import { EncodedFrame } from './frame-chain.js' */
/** @import { ProtectedFrame } from './parity-decoder.js' */
/** @import { VideoSlot } from './video-slot.js' */
import { BackupDecoder } from './backup-decoder.js';
import { BASE_INDEX_COUNT, getBaseIndex, isBaseFrame } from './frame-chain.js';
import { ParityDecoder } from './parity-decoder.js';
import { getTimelineId } from './video-slot.js';

/** A session has at most this many fallback slots, and their numbers are consecutive. */
const SLOT_KEY_COUNT = 16;

/** Restores the lost frames of one session's fallback slots from parity packets. */
export class FallbackRecovery {
  #timelineId = 0;
  #parity = new ParityDecoder();
  /** @type {Map<number, VideoSlot>} */
  #slotsByKey = new Map();

  /**
   * Returns the handler of the slot's encoded frames.
   * @param {VideoSlot} slot
   * @param {number} slotNumber
   * @returns {(frame: EncodedFrame & {ssrc: number}) => void}
   */
  addSlot(slot, slotNumber) {
    const slotKey = slotNumber % SLOT_KEY_COUNT;
    this.#slotsByKey.set(slotKey, slot);
    return (frame) => {
      const { ssrc, rtpTimestamp, isKeyframe, data } = frame;
      if (!this.#selectTimeline(ssrc)) return;
      slot.backupDecoder ??= new BackupDecoder();
      slot.backupDecoder.addFrame(frame);
      if (isKeyframe || !isBaseFrame(rtpTimestamp)) return;
      const id = slotKey * BASE_INDEX_COUNT + getBaseIndex(rtpTimestamp);
      this.#decodeFrames(this.#parity.addFrame(performance.now(), { id, rtpTimestamp, data }));
    };
  }

  /**
   * @param {number} ssrc
   * @param {ArrayBuffer} payload
   */
  addParity(ssrc, payload) {
    if (!this.#selectTimeline(ssrc)) return;
    this.#decodeFrames(this.#parity.addPayload(performance.now(), new Uint8Array(payload)));
  }

  closeDecoders() {
    for (const slot of this.#slotsByKey.values()) {
      slot.backupDecoder?.close();
      slot.backupDecoder = undefined;
    }
  }

  /**
   * Discards the state of an earlier epoch. Returns false if `ssrc` itself belongs to one.
   * @param {number} ssrc
   */
  #selectTimeline(ssrc) {
    if (getTimelineId(ssrc) > this.#timelineId) {
      this.closeDecoders();
      this.#timelineId = getTimelineId(ssrc);
      this.#parity = new ParityDecoder();
    }
    return getTimelineId(ssrc) === this.#timelineId;
  }

  /** @param {ProtectedFrame[]} frames */
  #decodeFrames(frames) {
    for (const { id, rtpTimestamp, data } of frames) {
      const slot = this.#slotsByKey.get(Math.floor(id / BASE_INDEX_COUNT));
      slot?.backupDecoder?.addRestoredFrame({ rtpTimestamp, isKeyframe: false, data });
    }
  }
}
