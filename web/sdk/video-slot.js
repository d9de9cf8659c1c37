/** @import { KeyframeGate, SlotKeyframe } from './keyframe-gate.js' */

/**
 * Firefox connects and disconnects elements on the thread of its media graph, and starts a new element
 * with the oldest frame that this thread has not discarded yet. Chromium orders these steps with the frames.
 */
const HAS_MEDIA_GRAPH = 'mozPaintedFrames' in (globalThis.HTMLVideoElement?.prototype ?? {});
/** Ends the wait for the media graph on a track that has no frame. A shorter one would also end it on a busy machine. */
const MEDIA_GRAPH_TIMEOUT_MS = 2000;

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

/** One video receiver, which carries different members at different times. */
export class VideoSlot {
  /** The only member whose frames the track can output, or 0 during a change of member. */
  memberId = 0;
  #receiver;
  #handleChange;
  #hasGatedKeyframe = false;
  /**
   * The member whose keyframes have passed the gate, until the track has output a frame of that member.
   * `startTimestamps` holds the RTP timestamp of its first keyframe on each SSRC.
   * @type {{memberId: number, startTimestamps: Map<number, number>, isDecoded: boolean} | undefined}
   */
  #change;

  /**
   * @param {RTCRtpReceiver} receiver
   * @param {KeyframeGate} gate
   * @param {() => void} handleChange Must disconnect the track from each tile that is not of `memberId`.
   */
  constructor(receiver, gate, handleChange) {
    this.#receiver = receiver;
    this.#handleChange = handleChange;
    gate.addReceiver(receiver, (keyframe) => this.#handleKeyframe(keyframe));
  }

  get track() {
    return this.#receiver.track;
  }

  /**
   * Updates `memberId` from the latest frame that the track has output, which no event reports.
   */
  pollDecoder() {
    const change = this.#change;
    if (change && !change.isDecoded) {
      // Only the keyframe has a CSRC, and the browser may decode it without outputting it. The lists are newest first.
      const [latest] = this.#receiver.getSynchronizationSources();
      const startTimestamp = change.startTimestamps.get(latest?.source);
      if (startTimestamp !== undefined && ((latest.rtpTimestamp - startTimestamp) | 0) >= 0)
        void this.#completeChange(change);
    } else if (!this.#hasGatedKeyframe) {
      // Where the gate cannot run, this notices a change of member up to one poll late. A CSRC is listed for 10 s.
      this.memberId = this.#receiver.getContributingSources()[0]?.source ?? this.memberId;
    }
  }

  /** @param {SlotKeyframe} keyframe */
  async #handleKeyframe({ memberId, ssrc, rtpTimestamp, isMemberChange }) {
    if (!this.#hasGatedKeyframe) {
      // The track has no earlier frame, so its tile can connect before the decoder outputs this one.
      this.#hasGatedKeyframe = true;
      this.memberId = memberId;
      return this.#handleChange();
    }
    if (isMemberChange) this.#change = { memberId, startTimestamps: new Map(), isDecoded: false };
    if (!this.#change?.startTimestamps.has(ssrc)) this.#change?.startTimestamps.set(ssrc, rtpTimestamp);
    if (!isMemberChange) return;
    const wasPlayable = this.memberId !== 0;
    this.memberId = 0;
    this.#handleChange();
    if (HAS_MEDIA_GRAPH && wasPlayable) await waitForMediaGraph(this.track);
  }

  /** @param {{memberId: number, isDecoded: boolean}} change */
  async #completeChange(change) {
    change.isDecoded = true;
    if (HAS_MEDIA_GRAPH) {
      // One iteration of the graph takes in the keyframe, and the next has discarded the frames before it.
      await waitForMediaGraph(this.track);
      await waitForMediaGraph(this.track);
    }
    if (this.#change !== change) return;
    this.#change = undefined;
    this.memberId = change.memberId;
  }
}
