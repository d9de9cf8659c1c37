/** @import { EncodedFrame } from './frame-chain.js' */
/** @import { ProtectedFrame } from './parity-decoder.js' */
/** @import { FrameHandler } from './video-frames.js' */
import { BackupDecoder } from './backup-decoder.js';
import { BASE_INDEX_COUNT, getBaseIndex, isBaseFrame } from './frame-chain.js';
import { MAX_FALLBACK_SLOT_COUNT } from './layout.js';
import { ParityDecoder } from './parity-decoder.js';
import { getTimelineId } from './rtp.js';

/**
 * Returns the upper half of the frame IDs of a fallback slot. The numbers of those slots are consecutive.
 * @param {number} slotIndex
 */
const getSlotKey = (slotIndex) => slotIndex % MAX_FALLBACK_SLOT_COUNT;

/** Restores the lost frames of one session's fallback slots from parity packets. */
export class FallbackRecovery {
  #timelineId = 0;
  #parity = new ParityDecoder();
  /** @type {Map<number, BackupDecoder>} By slot key. */
  #decoders = new Map();

  /**
   * @param {number} slotIndex
   * @param {EncodedFrame & {ssrc: number}} frame One that has passed the slot's keyframe gate.
   */
  addFrame(slotIndex, frame) {
    const { ssrc, rtpTimestamp, isKeyframe, data } = frame;
    if (!this.#selectTimeline(ssrc)) return;
    const slotKey = getSlotKey(slotIndex);
    const decoder = this.#decoders.get(slotKey) ?? new BackupDecoder();
    this.#decoders.set(slotKey, decoder);
    decoder.addFrame(frame);
    if (isKeyframe || !isBaseFrame(rtpTimestamp)) return;
    const id = slotKey * BASE_INDEX_COUNT + getBaseIndex(rtpTimestamp);
    this.#decodeFrames(this.#parity.addFrame(performance.now(), { id, rtpTimestamp, data }));
  }

  /**
   * @param {number} ssrc
   * @param {ArrayBuffer} payload
   */
  addParity(ssrc, payload) {
    if (!this.#selectTimeline(ssrc)) return;
    this.#decodeFrames(this.#parity.addPayload(performance.now(), new Uint8Array(payload)));
  }

  /**
   * @param {number} slotIndex
   * @param {number} rtpTimestamp That of a frame that has just left the slot's own decoder.
   * @param {FrameHandler} handleFrame Takes the following pictures, if the slot does not output them in time.
   */
  handlePlayedFrame(slotIndex, rtpTimestamp, handleFrame) {
    this.#decoders.get(getSlotKey(slotIndex))?.handlePlayedFrame(rtpTimestamp, handleFrame);
  }

  /** Discards every frame, and accepts any epoch again. */
  reset() {
    for (const decoder of this.#decoders.values()) decoder.close();
    this.#decoders.clear();
    this.#parity = new ParityDecoder();
    this.#timelineId = 0;
  }

  /**
   * Discards the state of an earlier epoch. Returns false if `ssrc` itself belongs to one.
   * @param {number} ssrc
   */
  #selectTimeline(ssrc) {
    if (getTimelineId(ssrc) > this.#timelineId) {
      this.reset();
      this.#timelineId = getTimelineId(ssrc);
    }
    return getTimelineId(ssrc) === this.#timelineId;
  }

  /** @param {ProtectedFrame[]} frames */
  #decodeFrames(frames) {
    for (const { id, rtpTimestamp, data } of frames)
      this.#decoders
        .get(Math.floor(id / BASE_INDEX_COUNT))
        ?.addRestoredFrame({ rtpTimestamp, isKeyframe: false, data });
  }
}
