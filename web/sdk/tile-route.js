/** @import { DecodedFrame } from './frame-selector.js' */
/** @import { RemoteVideoTrack } from './track.js' */
/** @import { FramePosition, VideoSlot } from './video-slot.js' */
import { SlotMerger } from './slot-merger.js';
import { canMergeFrames } from './video-frames.js';

/** How long a merged tile keeps the slot that it has moved from. That slot's jitter buffer drains meanwhile. */
const DRAIN_TIME_MS = 350;

/** The slots of one track. It plays its sharp slot directly, and through a SlotMerger while it has a fallback stream. */
export class TileRoute {
  /** Whether the track waits for a slot's output, which no event reports. */
  isPending = false;
  #track;
  #handleChange;
  /** @type {VideoSlot | undefined} */
  #sharpSlot;
  /** @type {VideoSlot | undefined} */
  #fallbackSlot;
  /** @type {{slot: VideoSlot, startTime: number} | undefined} */
  #drain;
  /** @type {VideoSlot | undefined} The slot that the track plays without a merger. */
  #directSlot;
  /** @type {FramePosition | undefined} The last frame that the track has played directly. */
  #directEndPosition;
  /** @type {SlotMerger | undefined} */
  #merger;
  /** Whether the track plays the merger's. */
  #isMerged = false;
  /**
   * The wait of a paused merger, after which the track can play `slot` directly without a rewind.
   * @type {{slot: VideoSlot, isComplete: boolean} | undefined}
   */
  #mergeEnd;

  /**
   * @param {RemoteVideoTrack} track
   * @param {() => void} handleChange Must lead to a call of `updateTrack`.
   */
  constructor(track, handleChange) {
    this.#track = track;
    this.#handleChange = handleChange;
  }

  /** The slot that the tile has moved from, while it still plays that. A keyframe starts the slot's next use. */
  get drainingSlot() {
    if (!this.#drain) return undefined;
    const { slot, startTime } = this.#drain;
    const hasEnded = performance.now() - startTime >= DRAIN_TIME_MS;
    return hasEnded || slot.getKeyframeTime(this.#track.memberId) > startTime ? undefined : slot;
  }

  /**
   * @param {VideoSlot | undefined} sharpSlot
   * @param {VideoSlot | undefined} fallbackSlot
   */
  assignSlots(sharpSlot, fallbackSlot) {
    const previous = this.#sharpSlot;
    if (sharpSlot !== previous) {
      const canDrain = previous && sharpSlot && this.#merger?.hasStarted;
      this.#drain = canDrain ? { slot: previous, startTime: performance.now() } : undefined;
    }
    this.#sharpSlot = sharpSlot;
    this.#fallbackSlot = sharpSlot && fallbackSlot;
  }

  /** Connects the track to those of its slots that can output only its member, and disconnects it from the others. */
  updateTrack() {
    const track = this.#track;
    /** @type {Map<VideoSlot, DecodedFrame['stream']>} */
    const inputs = new Map();
    for (const slot of [this.#sharpSlot, this.drainingSlot, this.#fallbackSlot]) {
      if (slot?.pollPlayable(track)) inputs.set(slot, slot === this.#fallbackSlot ? 'fallback' : 'sharp');
    }
    const sharpSlot = this.#sharpSlot && inputs.has(this.#sharpSlot) ? this.#sharpSlot : undefined;
    const previousMerger = this.#merger;
    if (this.#fallbackSlot && inputs.has(this.#fallbackSlot) && canMergeFrames())
      this.#merger ??= new SlotMerger(
        () => this.#getDirectPosition(),
        () => this.#startMerge(),
      );
    if (this.#pollMergeEnd(sharpSlot)) this.#merger = undefined;
    else if (!this.#mergeEnd) this.#merger?.setInputs(inputs);
    this.#connectTrack(sharpSlot);
    if (previousMerger !== this.#merger) previousMerger?.close();

    track.keyframeTime = this.#sharpSlot?.getKeyframeTime(track.memberId) ?? -Infinity;
    // A merged tile's sharp slot may stay without a keyframe for minutes.
    const awaitsSharpSlot = this.#merger ? this.#sharpSlot?.isAwaitingOutput : this.#sharpSlot?.isGated && !sharpSlot;
    this.isPending = Boolean(awaitsSharpSlot || this.#fallbackSlot?.isAwaitingOutput) && !track.pauseReason;
  }

  /** The track keeps its picture. */
  close() {
    this.#track.setMediaStreamTrack(null, true);
    this.#merger?.close();
  }

  /** Firefox shows further frames of the direct slot until its media graph has disconnected that. */
  async #startMerge() {
    const slot = this.#directSlot;
    this.#connectTrack(undefined);
    if (!slot?.getLatestPosition()) return;
    await slot.waitForDisconnection();
    if (slot.pollPlayable(this.#track)) this.#directEndPosition = slot.getLatestPosition() ?? this.#directEndPosition;
  }

  /**
   * Reports whether the merger can be closed. While its picture is from the fallback stream, the sharp slot's is older.
   * @param {VideoSlot | undefined} sharpSlot The assigned one, if it is playable.
   */
  #pollMergeEnd(sharpSlot) {
    const merger = this.#merger;
    const isNeeded = this.#fallbackSlot !== undefined && canMergeFrames();
    if (isNeeded || this.#mergeEnd?.slot !== sharpSlot) this.#mergeEnd = undefined;
    if (!merger || isNeeded) return false;
    if (!merger.hasStarted || !this.#sharpSlot || this.#mergeEnd?.isComplete) {
      this.#mergeEnd = undefined;
      return true;
    }
    if (sharpSlot && !this.#mergeEnd && merger.isReachedBy(sharpSlot)) {
      const mergeEnd = { slot: sharpSlot, isComplete: false };
      this.#mergeEnd = mergeEnd;
      merger.pause();
      void sharpSlot.waitForLatestFrame().then(() => {
        mergeEnd.isComplete = true;
        this.#handleChange();
      });
    }
    return false;
  }

  /** @param {VideoSlot | undefined} sharpSlot What the track plays unless the merger has a picture. */
  #connectTrack(sharpSlot) {
    const mergedTrack = this.#merger?.hasStarted ? this.#merger.track : undefined;
    const directSlot = mergedTrack ? undefined : sharpSlot;
    const previous = this.#directSlot;
    if (previous && previous !== directSlot) this.#directEndPosition = this.#getDirectPosition();
    this.#directSlot = directSlot;
    const isMergeChange = Boolean(mergedTrack) !== this.#isMerged;
    this.#isMerged = Boolean(mergedTrack);
    const next = mergedTrack ?? directSlot?.track;
    // A slot that the tile has lost may soon carry another member, so the tile leaves it through a new stream.
    if (next && isMergeChange && (!previous || previous === this.#sharpSlot)) this.#track.continueWithTrack(next);
    else this.#track.setMediaStreamTrack(next ?? null, true);
  }

  #getDirectPosition() {
    return this.#directSlot?.getLatestPosition() ?? this.#directEndPosition;
  }
}
