/** @import { FallbackRecovery } from './fallback-recovery.js' */
/** @import { KeyframeGate, SlotKeyframe } from './keyframe-gate.js' */
/** @import { RemoteVideoTrack } from './track.js' */
/** @import { Picture } from './video-frames.js' */
import { getTimelineId, RTP_TICKS_PER_MS, subtractTimestamps } from './rtp.js';
import { closePicture, HAS_MEDIA_GRAPH, readFrames } from './video-frames.js';

/** Ends the wait for the media graph on a track that has no frame. A shorter one would also end it on a busy machine. */
const MEDIA_GRAPH_TIMEOUT_MS = 2000;
/**
 * Ends a tile's wait for a new frame of its slot, if the server reports no pause. A still screen's only frames can
 * precede a late Slots message. A shorter wait could end before the keyframe of a tile that has just started.
 */
const NEW_FRAME_TIMEOUT_MS = 3000;
/** Ends that wait after a keyframe that Firefox has not listed. It exceeds the playout delay that a node can set. */
const KEYFRAME_OUTPUT_TIMEOUT_MS = 1000;
/** A keyframe that precedes a Slots message by less than this may be the first frame of the tile that it assigns. */
const MAX_SLOTS_DELAY_MS = 1000;
/** A frame that follows the end of a slot's tile by less than this may still belong to that tile. */
const MAX_MEDIA_DELAY_MS = 1000;
/** Ends the wait for an element whose load has been cancelled, as by `detach`. */
const LOAD_START_TIMEOUT_MS = 500;
/** A decoded frame belongs to the listed SSRC if their timestamps differ by less than this. */
const MAX_LISTING_LAG_MS = 1000;

/**
 * Resolves when `element` receives the frames of its `srcObject`. Setting that property starts the load only in a later task.
 * @param {HTMLVideoElement} element
 */
async function waitForLoadStart(element) {
  if (element.networkState !== element.NETWORK_NO_SOURCE) return;
  await new Promise((resolve) => {
    element.addEventListener('loadstart', resolve, { once: true });
    setTimeout(resolve, LOAD_START_TIMEOUT_MS);
  });
}

/**
 * Resolves after Firefox's media graph has run the earlier operations on `track`, by loading a frame of it.
 * @param {MediaStreamTrack} track
 */
async function waitForMediaGraph(track) {
  const video = document.createElement('video');
  video.srcObject = new MediaStream([track]);
  await new Promise((resolve) => {
    video.onloadeddata = resolve;
    setTimeout(resolve, MEDIA_GRAPH_TIMEOUT_MS);
  });
  video.srcObject = null;
}

/**
 * Reports whether a listed frame is at or after `rtpTimestamp`.
 * @param {RTCRtpSynchronizationSource} frame
 * @param {number} rtpTimestamp
 */
function hasReachedTimestamp(frame, rtpTimestamp) {
  return subtractTimestamps(frame.rtpTimestamp, rtpTimestamp) >= 0;
}

/**
 * A tile's wait for a frame of its own. `keyframe` is the first since the assignment, on the latest SSRC. Without one,
 * the listed `rtpTimestamp` must change `pendingChangeCount` more times after `countStartTime`.
 * @typedef {object} StaleFrame
 * @property {number | undefined} rtpTimestamp
 * @property {number} pendingChangeCount
 * @property {number} countStartTime
 * @property {SlotKeyframe} [keyframe]
 * @property {number} deadline
 * @property {boolean} isReplaced
 */

/**
 * The frames of a slot in one epoch. `startTime` is when their first keyframe entered the gate.
 * @typedef {{id: number, ssrc: number, startTimestamp: number, startTime: number, hasOutput: boolean}} Timeline
 */

/**
 * `time` is when the frame was seen.
 * @typedef {{timeline: Timeline, rtpTimestamp: number, time: number}} FramePosition
 */

/**
 * `isMarked` means a screen. The worker's file of an earlier release omits it.
 * @typedef {{memberId: number, isMarked?: boolean}} Sender
 */

/**
 * @param {Sender | undefined} sender
 * @param {RemoteVideoTrack} tile
 */
function isSenderOfTile(sender, tile) {
  return sender?.memberId === tile.memberId && (sender.isMarked ?? tile.isMarked) === tile.isMarked;
}

/** One video receiver, which carries different members at different times. */
export class VideoSlot {
  /** Without the gate, the SDK learns of a change of member only after the track has output it. Such a slot never plays. */
  isGated;
  /** That of the SlotRouter. */
  handleUnlistedKeyframe = () => {};
  /**
   * The only sender whose frames the track can output, or undefined during a change.
   * @type {Sender | undefined}
   */
  #sender;
  #receiver;
  #handleChange;
  #hasGatedKeyframe = false;
  /** The time of the latest keyframe since the tile last changed. */
  #keyframeTime = -Infinity;
  /** When the slot lost its tile, or Infinity while it has one. */
  #releaseTime = -Infinity;
  #latestKeyframe = { memberId: 0, time: -Infinity };
  /**
   * The member whose keyframes have passed the gate, until the track has output a frame of that member.
   * `startTimestamps` holds the RTP timestamp of its first keyframe on each SSRC.
   * @type {{sender: Sender, startTimestamps: Map<number, number>, isDecoded: boolean} | undefined}
   */
  #change;
  /**
   * The track's latest frame when the slot got its present tile, until a later one is output. Firefox would start
   * the tile with it, and it can be older than the tile's picture, or belong to an ended share. In any browser, the
   * frames of an ended share can still be on their way when the next one gets the slot.
   * @type {StaleFrame | undefined}
   */
  #staleFrame;
  /** @type {RemoteVideoTrack | undefined} */
  #tile;
  /**
   * The latest tile that the slot has lost.
   * @type {RemoteVideoTrack | undefined}
   */
  #previousTile;
  /** @type {Timeline | undefined} */
  #timeline;
  #parity;

  /**
   * @param {RTCRtpReceiver} receiver
   * @param {KeyframeGate} gate
   * @param {() => void} handleChange Must disconnect the track from each tile that `pollPlayable` refuses.
   * @param {{recovery: FallbackRecovery, slotIndex: number}} [parity] For a fallback slot.
   */
  constructor(receiver, gate, handleChange, parity) {
    this.#receiver = receiver;
    this.#handleChange = handleChange;
    this.#parity = parity;
    this.isGated = gate.addReceiver(
      receiver,
      (keyframe) => this.#handleKeyframe(keyframe),
      parity && ((frame) => parity.recovery.addFrame(parity.slotIndex, frame)),
    );
  }

  get track() {
    return this.#receiver.track;
  }

  /** Whether a keyframe has passed the gate, and `pollPlayable` has yet to see its output. */
  get isAwaitingOutput() {
    return Boolean(this.#change ?? this.#staleFrame?.keyframe);
  }

  /**
   * Returns the time of the slot's latest keyframe if it is of `memberId`, and otherwise -Infinity.
   * @param {number} memberId
   */
  getKeyframeTime(memberId) {
    return this.#latestKeyframe.memberId === memberId ? this.#latestKeyframe.time : -Infinity;
  }

  /** @param {RemoteVideoTrack | undefined} tile The tile to which the latest Slots message assigns the slot. */
  setTile(tile) {
    if (tile === this.#tile) return;
    const now = performance.now();
    const previous = (this.#previousTile = this.#tile ?? this.#previousTile);
    const hasOtherSender = previous && tile && (previous.memberId !== tile.memberId || previous.source !== tile.source);
    // Until then, a frame with the tile's member and source can belong to the previous tile.
    const ambiguityEndTime = hasOtherSender ? -Infinity : Math.min(this.#releaseTime, now) + MAX_MEDIA_DELAY_MS;
    const isRestartedShare = tile?.source === 'screen' && tile !== previous && now < ambiguityEndTime;
    const hasRecentKeyframe = now - this.#keyframeTime < MAX_SLOTS_DELAY_MS;
    const hasOwnKeyframe = hasRecentKeyframe && this.#keyframeTime > ambiguityEndTime;
    this.#tile = tile;
    this.#releaseTime = tile ? Infinity : now;
    this.#staleFrame = undefined;
    if (!(HAS_MEDIA_GRAPH || isRestartedShare) || !this.#hasGatedKeyframe) return;
    this.#staleFrame = {
      rtpTimestamp: this.#getLatestFrame()?.rtpTimestamp,
      // Firefox lists a frame only when the next packet arrives, so the first change can be the previous tile's last frame.
      pendingChangeCount: hasRecentKeyframe ? 1 : 2,
      countStartTime: isRestartedShare ? ambiguityEndTime : now,
      deadline: hasOwnKeyframe ? this.#keyframeTime + KEYFRAME_OUTPUT_TIMEOUT_MS : now + NEW_FRAME_TIMEOUT_MS,
      isReplaced: false,
    };
    this.#keyframeTime = -Infinity;
  }

  /**
   * Reports whether `tile` may play the track. It reads the track's latest frame, which no event reports.
   * @param {RemoteVideoTrack} tile
   */
  pollPlayable(tile) {
    this.#followListedEpoch();
    const change = this.#change;
    if (change && !change.isDecoded) {
      // Only the keyframe has a CSRC, and the browser may decode it without outputting it.
      const latest = this.#getLatestFrame();
      const startTimestamp = latest && change.startTimestamps.get(latest.source);
      if (latest && startTimestamp !== undefined && hasReachedTimestamp(latest, startTimestamp))
        void this.#completeChange(change);
    }
    if (this.#staleFrame && !this.#staleFrame.isReplaced) void this.#pollStaleFrame(this.#staleFrame);
    return !this.#staleFrame && tile === this.#tile && isSenderOfTile(this.#sender, tile);
  }

  /**
   * Returns the track's latest frame, unless it precedes the slot's present epoch.
   * @returns {FramePosition | undefined}
   */
  getLatestPosition() {
    const timeline = this.#timeline;
    const latest = this.#getLatestFrame();
    if (!timeline || latest?.source !== timeline.ssrc) return undefined;
    return { timeline, rtpTimestamp: latest.rtpTimestamp, time: performance.now() };
  }

  /**
   * Passes on each decoded or restored frame of the present epoch, and returns the function that ends this.
   * @param {(picture: Picture, position: FramePosition) => void} handleFrame It must close the picture.
   */
  readFrames(handleFrame) {
    let isStopped = false;
    /** @type {(picture: Picture, rtpTimestamp: number) => void} */
    const passFrame = (picture, rtpTimestamp) => {
      const timeline = isStopped ? undefined : this.#confirmTimeline(rtpTimestamp);
      if (timeline) handleFrame(picture, { timeline, rtpTimestamp, time: performance.now() });
      else closePicture(picture);
    };
    const stopReading = readFrames(this.track, (picture, rtpTimestamp) => {
      if (!isStopped) this.#parity?.recovery.handlePlayedFrame(this.#parity.slotIndex, rtpTimestamp, passFrame);
      passFrame(picture, rtpTimestamp);
    });
    return () => {
      isStopped = true;
      stopReading();
    };
  }

  /** Resolves when no further frame can reach the elements that have been disconnected from the track. */
  async waitForDisconnection() {
    if (HAS_MEDIA_GRAPH) await waitForMediaGraph(this.track);
  }

  /**
   * Resolves when a new element would start with the track's latest frame. In Firefox one iteration
   * of the media graph takes in that frame, and the next has discarded the frames before it.
   */
  async waitForLatestFrame() {
    if (!HAS_MEDIA_GRAPH) return;
    await waitForMediaGraph(this.track);
    await waitForMediaGraph(this.track);
  }

  /**
   * Returns the present timeline, unless the frame may precede it. A decoded frame does not name its SSRC.
   * @param {number} rtpTimestamp
   */
  #confirmTimeline(rtpTimestamp) {
    const timeline = this.#timeline;
    if (!timeline || timeline.hasOutput) return timeline;
    const listed = this.getLatestPosition();
    const lagTicks = listed ? Math.abs(subtractTimestamps(rtpTimestamp, listed.rtpTimestamp)) : Infinity;
    timeline.hasOutput = rtpTimestamp === timeline.startTimestamp || lagTicks < MAX_LISTING_LAG_MS * RTP_TICKS_PER_MS;
    return timeline.hasOutput ? timeline : undefined;
  }

  /** Starts the timeline of a new owner whose first keyframe Chromium has decoded without a report from the gate. */
  #followListedEpoch() {
    const latest = this.#getLatestFrame();
    if (!this.#timeline || !latest) return;
    const { source: ssrc, rtpTimestamp: startTimestamp } = latest;
    const id = getTimelineId(ssrc);
    if (id > this.#timeline.id)
      this.#timeline = { id, ssrc, startTimestamp, startTime: performance.now(), hasOutput: false };
  }

  /** The list is newest first, and drops an SSRC after 10 s without a frame. */
  #getLatestFrame() {
    return this.#receiver.getSynchronizationSources().at(0);
  }

  /** @param {StaleFrame} staleFrame */
  async #pollStaleFrame(staleFrame) {
    if (this.#tile?.pauseReason) staleFrame.deadline = performance.now() + NEW_FRAME_TIMEOUT_MS;
    const latest = this.#getLatestFrame();
    if (latest && latest.rtpTimestamp !== staleFrame.rtpTimestamp) {
      staleFrame.rtpTimestamp = latest.rtpTimestamp;
      if (performance.now() >= staleFrame.countStartTime) staleFrame.pendingChangeCount--;
    }
    const { keyframe } = staleFrame;
    const hasNewFrame = keyframe
      ? latest?.source === keyframe.ssrc && hasReachedTimestamp(latest, keyframe.rtpTimestamp)
      : staleFrame.pendingChangeCount <= 0;
    if (!hasNewFrame && performance.now() < staleFrame.deadline) return;
    staleFrame.isReplaced = true;
    await this.waitForLatestFrame();
    if (this.#staleFrame === staleFrame) this.#staleFrame = undefined;
  }

  /** @param {SlotKeyframe} keyframe */
  async #handleKeyframe(keyframe) {
    const { memberId, ssrc, rtpTimestamp, isMemberChange } = keyframe;
    this.#keyframeTime = performance.now();
    this.#latestKeyframe = { memberId, time: this.#keyframeTime };
    if (!this.#tile || !isSenderOfTile(keyframe, this.#tile) || this.#tile.pauseReason) this.handleUnlistedKeyframe();
    if (ssrc !== this.#timeline?.ssrc) {
      const id = getTimelineId(ssrc);
      this.#timeline = { id, ssrc, startTimestamp: rtpTimestamp, startTime: this.#keyframeTime, hasOutput: false };
    }
    if (this.#staleFrame && !HAS_MEDIA_GRAPH) {
      // Chromium gives an element no frame from before its connection, so a later one would miss this keyframe.
      this.#staleFrame = undefined;
      if (!isMemberChange) this.#handleChange();
    } else if (this.#staleFrame && this.#staleFrame.keyframe?.ssrc !== ssrc) {
      this.#staleFrame.keyframe = keyframe;
      this.#staleFrame.deadline = this.#keyframeTime + KEYFRAME_OUTPUT_TIMEOUT_MS;
    }
    if (!this.#hasGatedKeyframe) {
      // The track has no earlier frame, so its tile can connect before the decoder outputs this one.
      this.#hasGatedKeyframe = true;
      this.#sender = keyframe;
      this.#handleChange();
      // Chromium gives an element no frame from before its load, and a still screen may send no other for seconds.
      await Promise.all([...(this.#tile?.attachedElements ?? [])].map(waitForLoadStart));
      return;
    }
    if (isMemberChange) this.#change = { sender: keyframe, startTimestamps: new Map(), isDecoded: false };
    if (!this.#change?.startTimestamps.has(ssrc)) this.#change?.startTimestamps.set(ssrc, rtpTimestamp);
    if (!isMemberChange) return;
    const wasPlayable = this.#sender !== undefined;
    this.#sender = undefined;
    this.#handleChange();
    if (HAS_MEDIA_GRAPH && keyframe.isMarked) this.#watchKeyframeOutput(keyframe);
    if (HAS_MEDIA_GRAPH && wasPlayable) await waitForMediaGraph(this.track);
  }

  /**
   * Completes the change that `keyframe` has started when the track outputs that frame. Firefox lists a frame only
   * when the next packet arrives, which a still screen does not send.
   * @param {SlotKeyframe} keyframe
   */
  #watchKeyframeOutput(keyframe) {
    const change = this.#change;
    const stopReading = readFrames(this.track, (picture, rtpTimestamp) => {
      closePicture(picture);
      if (change && !change.isDecoded && rtpTimestamp === keyframe.rtpTimestamp) void this.#completeChange(change);
    });
    setTimeout(stopReading, KEYFRAME_OUTPUT_TIMEOUT_MS);
  }

  /** @param {{sender: Sender, isDecoded: boolean}} change */
  async #completeChange(change) {
    change.isDecoded = true;
    if (HAS_MEDIA_GRAPH) await this.waitForLatestFrame();
    if (this.#change !== change) return;
    this.#change = undefined;
    this.#sender = change.sender;
  }
}
