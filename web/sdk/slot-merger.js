/** @import { DecodedFrame } from './frame-selector.js' */
/** @import { Picture } from './video-frames.js' */
/** @import { FramePosition, VideoSlot } from './video-slot.js' */
import { isHiddenFrame } from './frame-chain.js';
import { FrameSelector } from './frame-selector.js';
import { RTP_TICKS_PER_MS, subtractTimestamps } from './rtp.js';
import { closePicture, createFrameWriter, retainPicture } from './video-frames.js';

/** Frames that were seen further apart are ordered by that alone, since RTP timestamps wrap. */
const MAX_COMPARISON_AGE_MS = 60_000;

/** @typedef {DecodedFrame & {position: FramePosition, slot?: VideoSlot, picture?: Picture}} SlotFrame */

/** @param {SlotFrame} frame */
function closeFrame(frame) {
  closePicture(frame.picture);
  frame.picture = undefined;
}

/**
 * Reports whether the RTP timestamps of two frames are comparable.
 * @param {FramePosition} position
 * @param {FramePosition} other
 */
function areRelated(position, other) {
  return position.timeline.id === other.timeline.id && Math.abs(position.time - other.time) < MAX_COMPARISON_AGE_MS;
}

/**
 * Reports whether `position` precedes `other`.
 * @param {FramePosition} position
 * @param {FramePosition} other
 */
function isBefore(position, other) {
  if (areRelated(position, other)) return subtractTimestamps(position.rtpTimestamp, other.rtpTimestamp) < 0;
  if (position.timeline.id !== other.timeline.id) return position.timeline.startTime < other.timeline.startTime;
  return position.time < other.time;
}

/** Merges one member's frames from several slots into one track, in the order of their capture. */
export class SlotMerger {
  /** Whether the tile is to play the track. It turns true when the first frame is due. */
  hasStarted = false;
  /** @type {SlotFrame | undefined} The track's latest frame. */
  #shownFrame;
  /** @type {SlotFrame | undefined} The frame that is due, while the tile leaves its slot. */
  #heldFrame;
  #getDirectPosition;
  #handleStart;
  #writer = createFrameWriter();
  /** @type {Map<VideoSlot, () => void>} */
  #stopFunctions = new Map();
  #selector = this.#createSelector();
  /**
   * The latest frame of any slot, from which RTP timestamps are unwrapped.
   * @type {{position: FramePosition, captureTime: number} | undefined}
   */
  #reference;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  /**
   * @param {() => FramePosition | undefined} getDirectPosition Returns the latest frame that the tile has played
   *   without the merger. The track starts after it.
   * @param {() => Promise<void>} handleStart Connects the track, and resolves once the direct position is final.
   */
  constructor(getDirectPosition, handleStart) {
    this.#getDirectPosition = getDirectPosition;
    this.#handleStart = handleStart;
    const position = getDirectPosition();
    if (position) this.#addFrame({ position, stream: 'sharp' });
  }

  get track() {
    return this.#writer.track;
  }

  /** @param {Map<VideoSlot, DecodedFrame['stream']>} inputs Slots that output only the member's frames. */
  setInputs(inputs) {
    for (const [slot, stopReading] of this.#stopFunctions) {
      if (inputs.has(slot)) continue;
      stopReading();
      this.#stopFunctions.delete(slot);
    }
    for (const [slot, stream] of inputs) {
      if (this.#stopFunctions.has(slot)) continue;
      const stopReading = slot.readFrames((picture, position) => {
        if (isHiddenFrame(position.rtpTimestamp)) closePicture(picture);
        else this.#addFrame({ position, stream, slot, picture });
      });
      this.#stopFunctions.set(slot, stopReading);
    }
  }

  /**
   * Reports whether the latest frame of `slot` is the track's, or a later one.
   * @param {VideoSlot} slot
   */
  isReachedBy(slot) {
    if (!this.#shownFrame || slot === this.#shownFrame.slot) return true;
    const position = slot.getLatestPosition();
    return position !== undefined && !isBefore(position, this.#shownFrame.position);
  }

  /** Leaves the track at its latest frame, until `setInputs`. */
  pause() {
    this.setInputs(new Map());
    clearTimeout(this.#timer);
    this.#selector.close();
    if (this.#heldFrame) closeFrame(this.#heldFrame);
  }

  close() {
    this.pause();
    this.track.stop();
  }

  /** @returns {FrameSelector<SlotFrame>} */
  #createSelector() {
    return new FrameSelector((frame) => this.#showFrame(frame), closeFrame);
  }

  /** @param {Omit<SlotFrame, 'captureTime' | 'arrivalTime'>} input */
  #addFrame(input) {
    const { position } = input;
    let reference = this.#reference;
    if (!reference || !areRelated(position, reference.position)) {
      // The slots of a tile reach a new epoch one after another.
      if (reference && isBefore(position, reference.position)) return closePicture(input.picture);
      this.#selector.close();
      this.#selector = this.#createSelector();
      reference = { position, captureTime: 0 };
    }
    const elapsedTicks = subtractTimestamps(position.rtpTimestamp, reference.position.rtpTimestamp);
    const captureTime = reference.captureTime + elapsedTicks / RTP_TICKS_PER_MS;
    this.#reference = { position, captureTime };
    const frame = { ...input, captureTime, arrivalTime: performance.now() };
    this.#selector.handleFrame(frame);
    frame.picture &&= retainPicture(frame.picture);
    this.#scheduleTimer();
  }

  #scheduleTimer() {
    clearTimeout(this.#timer);
    const deadline = this.#selector.getDeadline();
    if (deadline === Infinity) return;
    this.#timer = setTimeout(() => {
      this.#selector.handleTimer(Math.max(deadline, performance.now()));
      this.#scheduleTimer();
    }, deadline - performance.now());
  }

  /** @param {SlotFrame} frame */
  #showFrame(frame) {
    if (!frame.picture) return;
    if (this.hasStarted && !this.#heldFrame) return this.#writeFrame(frame);
    if (this.#heldFrame) closeFrame(this.#heldFrame);
    this.#heldFrame = frame;
    if (!this.hasStarted) void this.#startTrack();
  }

  async #startTrack() {
    this.hasStarted = true;
    await this.#handleStart();
    const frame = this.#heldFrame;
    this.#heldFrame = undefined;
    if (frame) this.#writeFrame(frame);
  }

  /** @param {SlotFrame} frame */
  #writeFrame(frame) {
    const directPosition = this.#shownFrame ? undefined : this.#getDirectPosition();
    if (frame.picture && (!directPosition || isBefore(directPosition, frame.position))) {
      this.#shownFrame = frame;
      this.#writer.writeFrame(frame.picture);
    }
    closeFrame(frame);
  }
}
