// The rule that merges a tile's two streams. The Go SDK has the same one, and
// protocol/testdata/frame-selection.json holds the test vectors of both. Times are in milliseconds.

/** A frame stays this long before a fallback frame follows it: over a sharp stream's 133 ms, under a stall's 200. */
const MIN_HOLD_MS = 170;
/** How late a sharp frame may be, for a camera whose frames are further apart. */
const LATENESS_MS = 70;
/** Without a sharp stream, queued frames play at this share of their spacing, which drains the queue. */
const DRAIN_FACTOR = 0.75;
/** The longest wait of a fallback frame, with and without a sharp stream. */
const MAX_WAIT_MS = { withSharp: 1000, alone: 200 };
/** Capture times closer than this may belong to the same picture: the streams' timestamps differ by a few ms. */
const MIN_CAPTURE_STEP_MS = 12;

/** @typedef {{stream: 'sharp' | 'fallback', captureTime: number, arrivalTime: number}} DecodedFrame */

/**
 * Selects the frames that a tile shows. A sharp frame is shown on arrival. Fallback frames
 * wait in a queue, behind the sharp stream's clock. Shown frames always advance in capture time.
 * @template {DecodedFrame} Frame
 */
export class FrameSelector {
  #shownCaptureTime = -Infinity;
  #shownTime = -Infinity;
  #sharpArrivalTime = -Infinity;
  /** @type {Frame[]} */
  #queue = [];
  #showFrame;
  #discardFrame;

  /**
   * Each frame is passed to exactly one of the callbacks.
   * @param {(frame: Frame) => void} showFrame
   * @param {(frame: Frame) => void} discardFrame
   */
  constructor(showFrame, discardFrame) {
    this.#showFrame = showFrame;
    this.#discardFrame = discardFrame;
  }

  /** @param {Frame} frame One that has just left its stream's jitter buffer. */
  handleFrame(frame) {
    const { stream, arrivalTime } = frame;
    // A sharp frame that is too old still counts: it slows the fallback down until the sharp stream is ahead.
    if (stream === 'sharp') this.#sharpArrivalTime = arrivalTime;
    if (!this.#isNewer(frame)) this.#discardFrame(frame);
    else if (stream === 'sharp') this.#selectFrame(arrivalTime, frame);
    else this.#queue.push(frame);
    this.handleTimer(arrivalTime);
  }

  /** Returns when to call handleTimer, or Infinity. */
  getDeadline() {
    return Math.min(...this.#queue.map((frame) => this.#getDueTime(frame)));
  }

  /**
   * Shows the newest fallback frame that is due.
   * @param {number} now
   */
  handleTimer(now) {
    const frame = this.#queue.findLast((queued) => this.#getDueTime(queued) <= now);
    if (frame) this.#selectFrame(now, frame);
  }

  close() {
    for (const frame of this.#queue.splice(0)) this.#discardFrame(frame);
  }

  /** @param {Frame} frame */
  #isNewer({ captureTime }) {
    return captureTime - this.#shownCaptureTime >= MIN_CAPTURE_STEP_MS;
  }

  /** @param {Frame} frame */
  #getDueTime({ captureTime, arrivalTime }) {
    if (this.#shownTime === -Infinity) return arrivalTime;
    const step = captureTime - this.#shownCaptureTime;
    const hasSharpStream = this.#sharpArrivalTime + MIN_HOLD_MS > this.#shownTime;
    return hasSharpStream
      ? Math.min(this.#shownTime + Math.max(MIN_HOLD_MS, step + LATENESS_MS), arrivalTime + MAX_WAIT_MS.withSharp)
      : Math.min(this.#shownTime + DRAIN_FACTOR * step, arrivalTime + MAX_WAIT_MS.alone);
  }

  /**
   * @param {number} now
   * @param {Frame} frame
   */
  #selectFrame(now, frame) {
    this.#shownCaptureTime = frame.captureTime;
    this.#shownTime = now;
    const skippedFrames = this.#queue.filter((queued) => queued !== frame && !this.#isNewer(queued));
    this.#queue = this.#queue.filter((queued) => this.#isNewer(queued));
    for (const skipped of skippedFrames) this.#discardFrame(skipped);
    this.#showFrame(frame);
  }
}
