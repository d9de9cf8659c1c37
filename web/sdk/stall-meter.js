/** @import { RemoteVideoTrack } from './track.js' */

/** A longer gap between two shown frames counts whole as stall. */
const MAX_GAP_MS = 200;
/** The first frame of the call's first tiles waits for the media handshake, which is not measured. */
const JOIN_ALLOWANCE_MS = 2000;
/** How soon the meter follows a track to a new element. It must be well under MAX_GAP_MS. */
const ELEMENT_POLL_INTERVAL_MS = 100;

/** Measures the gaps between the frames that the page's video elements show. */
export class StallMeter {
  #totals = { videoMs: 0, stalledMs: 0 };
  #startTime = 0;
  /** @type {RemoteVideoTrack[]} */
  #tracks = [];
  /**
   * The start of the present gap of each measured track.
   * @type {Map<RemoteVideoTrack, number>}
   */
  #frameTimes = new Map();
  /**
   * The track that each element with a pending frame callback plays.
   * @type {WeakMap<HTMLVideoElement, RemoteVideoTrack>}
   */
  #pendingElements = new WeakMap();
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  handleJoin() {
    this.#startTime = performance.now() + JOIN_ALLOWANCE_MS;
  }

  /** @param {RemoteVideoTrack[]} tracks The subscribed ones. A still screen sends no frames, so only cameras count. */
  setTracks(tracks) {
    this.#tracks = tracks.filter(({ source, pauseReason }) => source === 'camera' && !pauseReason);
    this.#updateTracks();
  }

  getTotals() {
    this.#updateTracks();
    const totals = { ...this.#totals };
    for (const frameTime of this.#frameTimes.values()) addGap(totals, frameTime);
    return totals;
  }

  #updateTracks() {
    const shown = this.#tracks.filter(({ attachedElements }) => [...attachedElements].some(canObserveFrames));
    for (const [track, frameTime] of this.#frameTimes) {
      if (shown.includes(track)) continue;
      // A tile that was scrolled away or hidden stopped being drawn before its subscription ended.
      if (track.pauseReason) addGap(this.#totals, frameTime);
      this.#frameTimes.delete(track);
    }
    for (const track of shown) {
      if (!this.#frameTimes.has(track)) this.#startGap(track);
      for (const element of track.attachedElements) this.#observeNextFrame(element, track);
    }
    clearTimeout(this.#timer);
    if (this.#tracks.some(({ attachedElements }) => [...attachedElements].some(hasFrameCallback)))
      this.#timer = setTimeout(() => this.#updateTracks(), ELEMENT_POLL_INTERVAL_MS);
  }

  /** @param {RemoteVideoTrack} track */
  #startGap(track) {
    this.#frameTimes.set(track, Math.max(performance.now(), this.#startTime));
  }

  /**
   * @param {HTMLVideoElement} element
   * @param {RemoteVideoTrack} track
   */
  #observeNextFrame(element, track) {
    if (!this.#pendingElements.has(element)) element.requestVideoFrameCallback(() => this.#handleFrame(element));
    this.#pendingElements.set(element, track);
  }

  /** @param {HTMLVideoElement} element */
  #handleFrame(element) {
    const track = this.#pendingElements.get(element);
    const frameTime = track && this.#frameTimes.get(track);
    this.#pendingElements.delete(element);
    if (!track || frameTime === undefined) return;
    addGap(this.#totals, frameTime);
    this.#startGap(track);
    this.#observeNextFrame(element, track);
  }
}

/** @param {HTMLVideoElement} element */
function hasFrameCallback(element) {
  return 'requestVideoFrameCallback' in element;
}

/** @param {HTMLVideoElement} element */
function canObserveFrames(element) {
  return hasFrameCallback(element) && element.ownerDocument?.visibilityState === 'visible' && !element.paused;
}

/**
 * Adds the gap from frameTime until now.
 * @param {{videoMs: number, stalledMs: number}} totals
 * @param {number} frameTime
 */
function addGap(totals, frameTime) {
  const gapMs = Math.max(0, performance.now() - frameTime);
  totals.videoMs += gapMs;
  if (gapMs > MAX_GAP_MS) totals.stalledMs += gapMs;
}
