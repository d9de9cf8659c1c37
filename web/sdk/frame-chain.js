// Orders the encoded frames of a fallback slot by the label in their RTP timestamps; docs/protocol.md has its bits.
import { subtractTimestamps } from './rtp.js';

const KIND_BASE = 1;
const KIND_SYNC = 2;
export const BASE_INDEX_COUNT = 16;
/** One second of RTP ticks. A base index cannot repeat in less, except in a replay of hidden frames. */
const MAX_UNAMBIGUOUS_STEP = 90_000;
/** Exceeds the frames that a node sends beyond one that is unacknowledged. */
const MAX_WAITING_COUNT = 128;

/** @typedef {{rtpTimestamp: number, isKeyframe: boolean, data: Uint8Array}} EncodedFrame */

/** @type {(rtpTimestamp: number) => number} */
export const getBaseIndex = (rtpTimestamp) => (rtpTimestamp >>> 3) % BASE_INDEX_COUNT;
/** @type {(rtpTimestamp: number) => number} */
const getKind = (rtpTimestamp) => (rtpTimestamp >>> 1) & 3;
/** @type {(rtpTimestamp: number) => boolean} */
export const isBaseFrame = (rtpTimestamp) => getKind(rtpTimestamp) === KIND_BASE;
/** @type {(rtpTimestamp: number) => boolean} */
export const isHiddenFrame = (rtpTimestamp) => rtpTimestamp % 2 === 1;

/** Holds each frame of one SSRC until its reference has passed. It passes only base and layer-sync frames. */
export class FrameChain {
  /**
   * The timestamps of the latest keyframe, and of the latest base frame that has passed.
   * @type {{keyframe: number, head: number} | undefined}
   */
  #position;
  /** @type {EncodedFrame[]} */
  #waiting = [];
  /** @type {Set<number>} */
  #hiddenTimestamps = new Set();

  /** False before the first keyframe, and from a frame that passed without its reference until the next keyframe. */
  get isIntact() {
    return this.#position !== undefined;
  }

  /**
   * Returns the frames that have become decodable, in decode order.
   * @param {EncodedFrame} frame It may be a duplicate.
   * @param {number} [completeTimestamp] Every base frame up to this one has been added.
   */
  addFrame(frame, completeTimestamp) {
    const { rtpTimestamp, isKeyframe } = frame;
    const position = this.#position;
    if (isKeyframe && (!position || subtractTimestamps(rtpTimestamp, position.keyframe) > 0)) {
      this.#position = { keyframe: rtpTimestamp, head: rtpTimestamp };
      this.#hiddenTimestamps.clear();
      return [frame, ...this.#takeSuccessors(this.#position, completeTimestamp)];
    }
    if (position && this.#wasSkipped(position, rtpTimestamp)) this.#position = undefined;
    if (!this.#waiting.some((other) => other.rtpTimestamp === rtpTimestamp)) this.#waiting.push(frame);
    this.#waiting.sort((a, b) => subtractTimestamps(a.rtpTimestamp, b.rtpTimestamp));
    if (this.#waiting.length > MAX_WAITING_COUNT) this.#waiting.shift();
    return this.#position ? this.#takeSuccessors(this.#position, completeTimestamp) : [];
  }

  /**
   * The loss of BASE_INDEX_COUNT hidden frames in a row leaves no gap in the indexes. Their retransmission reveals it.
   * @param {{keyframe: number, head: number}} position
   * @param {number} rtpTimestamp
   */
  #wasSkipped({ keyframe, head }, rtpTimestamp) {
    const isPassed = subtractTimestamps(rtpTimestamp, keyframe) > 0 && subtractTimestamps(rtpTimestamp, head) < 0;
    const isReplayed = isBaseFrame(rtpTimestamp) && isHiddenFrame(rtpTimestamp);
    return isPassed && isReplayed && !this.#hiddenTimestamps.has(rtpTimestamp);
  }

  /**
   * @param {{head: number}} position
   * @param {number} [completeTimestamp]
   */
  #takeSuccessors(position, completeTimestamp = position.head) {
    const successors = [];
    for (const frame of this.#waiting) {
      const { rtpTimestamp } = frame;
      const isBase = isBaseFrame(rtpTimestamp);
      const step = subtractTimestamps(rtpTimestamp, position.head);
      const isUnambiguous = step < MAX_UNAMBIGUOUS_STEP || subtractTimestamps(rtpTimestamp, completeTimestamp) <= 0;
      const expectedIndex = (getBaseIndex(position.head) + Number(isBase)) % BASE_INDEX_COUNT;
      if (step <= 0 || !isUnambiguous || getBaseIndex(rtpTimestamp) !== expectedIndex) continue;
      if (isBase || getKind(rtpTimestamp) === KIND_SYNC) successors.push(frame);
      if (isBase) position.head = rtpTimestamp;
      if (isHiddenFrame(rtpTimestamp)) this.#hiddenTimestamps.add(rtpTimestamp);
    }
    const passedTimestamp = successors.at(-1)?.rtpTimestamp ?? position.head;
    this.#waiting = this.#waiting.filter(({ rtpTimestamp }) => subtractTimestamps(rtpTimestamp, passedTimestamp) > 0);
    return successors;
  }
}
