/** @import { DecodedFrame } from './frame-selector.js' */
/** @import { FrameHandler, Picture } from './video-frames.js' */
/** @import { VideoSlot } from './video-slot.js' */
import { FrameSelector } from './frame-selector.js';
import { closePicture, createFrameWriter, readFrames, retainPicture } from './video-frames.js';
import { RTP_TICKS_PER_MS } from './video-slot.js';

/** A takeover's new timeline is noticed up to this late. A lower value blocks the page more often. */
const MAX_SOURCE_AGE_MS = 50;

/** @typedef {DecodedFrame & {slot: VideoSlot, picture?: Picture}} SlotFrame */

/** @param {SlotFrame} frame */
function closeFrame(frame) {
  closePicture(frame.picture);
  frame.picture = undefined;
}

/** Merges one member's frames from several slots into one track. */
export class SlotMerger {
  /**
   * The source of the track's latest frame. It is undefined before the first.
   * @type {VideoSlot | undefined}
   */
  shownSlot;
  #memberId;
  #minDeliveryTime;
  #handleFirstFrame;
  #writer = createFrameWriter();
  /** @type {Map<VideoSlot, () => void>} */
  #stopFunctions = new Map();
  #selector = this.#createSelector();
  /** The latest frame of any slot, from which RTP timestamps are unwrapped. */
  #reference = { timelineId: 0, rtpTimestamp: 0, captureTime: 0 };
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  /**
   * @param {number} memberId
   * @param {VideoSlot | undefined} playingSlot The track starts after this slot's latest frame.
   * @param {number} minDeliveryTime A slot is ignored until it has delivered a frame at or after this time.
   * @param {() => void} handleFirstFrame Called before that frame is written.
   */
  constructor(memberId, playingSlot, minDeliveryTime, handleFirstFrame) {
    this.#minDeliveryTime = minDeliveryTime;
    this.#memberId = memberId;
    this.#handleFirstFrame = handleFirstFrame;
    if (playingSlot) this.#addFrame(playingSlot, 'sharp', playingSlot.rtpTimestamp);
  }

  get track() {
    return this.#writer.track;
  }

  /** @param {Map<VideoSlot, {stream: DecodedFrame['stream']}>} inputs */
  setInputs(inputs) {
    for (const [slot, stopReading] of this.#stopFunctions) {
      if (inputs.has(slot)) continue;
      stopReading();
      this.#stopFunctions.delete(slot);
    }
    for (const [slot, { stream }] of inputs) {
      if (this.#stopFunctions.has(slot)) continue;
      /** @type {FrameHandler} */
      const handleFrame = (picture, rtpTimestamp) => {
        slot.updateSource(this.#isCurrent(slot) ? MAX_SOURCE_AGE_MS : 0);
        const isOwnFrame = this.#isCurrent(slot) && slot.isAfterStart(rtpTimestamp);
        // The node gives an odd timestamp to a frame that is only a reference for later ones.
        const isShown = this.#stopFunctions.has(slot) && isOwnFrame && rtpTimestamp % 2 === 0;
        if (isShown) this.#addFrame(slot, stream, rtpTimestamp, picture);
        else closePicture(picture);
      };
      const stopReading = readFrames(slot.track, (picture, rtpTimestamp) => {
        slot.backupDecoder?.handlePlayedFrame(rtpTimestamp, handleFrame);
        handleFrame(picture, rtpTimestamp);
      });
      this.#stopFunctions.set(slot, stopReading);
    }
  }

  close() {
    this.setInputs(new Map());
    clearTimeout(this.#timer);
    this.#selector.close();
    this.track.stop();
  }

  /** @param {VideoSlot} slot */
  #isCurrent({ memberId, deliveryTime }) {
    return memberId === this.#memberId && deliveryTime >= this.#minDeliveryTime;
  }

  /** @returns {FrameSelector<SlotFrame>} */
  #createSelector() {
    return new FrameSelector((frame) => this.#showFrame(frame), closeFrame);
  }

  /**
   * @param {VideoSlot} slot
   * @param {DecodedFrame['stream']} stream
   * @param {number} rtpTimestamp
   * @param {Picture} [picture]
   */
  #addFrame(slot, stream, rtpTimestamp, picture) {
    const reference = this.#reference;
    if (slot.timelineId !== reference.timelineId) {
      this.#selector.close();
      this.#selector = this.#createSelector();
    }
    const captureTime = reference.captureTime + ((rtpTimestamp - reference.rtpTimestamp) | 0) / RTP_TICKS_PER_MS;
    this.#reference = { timelineId: slot.timelineId, rtpTimestamp, captureTime };
    const frame = { slot, picture, stream, captureTime, arrivalTime: performance.now() };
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
    const { slot, picture } = frame;
    if (!picture) return;
    const isFirstFrame = !this.shownSlot;
    this.shownSlot = slot;
    if (isFirstFrame) this.#handleFirstFrame();
    this.#writer.writeFrame(picture);
    closeFrame(frame);
  }
}
