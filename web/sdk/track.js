/** @import { PauseReason, Source, VideoSource } from './protocol.js' */
import { releaseNaturalSize, retainNaturalSize } from './natural-size.js';
import { clearPauseRequest, isPauseRequested, undoRemovalPauses } from './removal-pause.js';
import { createPlaceholderTrack } from './video-frames.js';

/**
 * The track that each element was last attached to.
 * @type {WeakMap<HTMLVideoElement, Track>}
 */
const tracksByElement = new WeakMap();

/**
 * Returns a canvas with the present picture of `video`, and a track whose only frame that is.
 * @param {HTMLVideoElement} video
 */
function captureSnapshot(video) {
  const { videoWidth: width, videoHeight: height } = video;
  const canvas = Object.assign(video.ownerDocument.createElement('canvas'), { width, height });
  const context = canvas.getContext('2d', { alpha: false });
  const [track] = canvas.captureStream().getTracks();
  context?.drawImage(video, 0, 0);
  return { canvas, track };
}

/** @param {HTMLVideoElement} video */
function getFrameCount(video) {
  return video.getVideoPlaybackQuality().totalVideoFrames;
}

/** Media that can be shown in `<video>` elements. */
export class Track {
  /** @type {Set<HTMLVideoElement>} */
  attachedElements = new Set();
  /**
   * When an element was last connected to the browser's track, by `performance.now()`.
   * @internal
   */
  connectTime = -Infinity;
  /**
   * Called when the autoplay policy refuses to play an element.
   * @internal
   */
  handleBlockedPlayback = () => {};
  /**
   * Called with a copy of the picture before the elements load it. They are empty for a display frame or two meanwhile.
   * @internal
   * @type {((canvas: HTMLCanvasElement) => void) | undefined}
   */
  handleSnapshot;
  #stream = new MediaStream();
  /**
   * Aborting an element's controller removes its listeners.
   * @type {Map<HTMLVideoElement, AbortController>}
   */
  #controllers = new Map();
  /**
   * Each element's frame count when the browser's track replaced the snapshot in `#stream`.
   * @type {Map<HTMLVideoElement, number>}
   */
  #snapshotFrameCounts = new Map();
  /**
   * The elements that keep an earlier, emptied stream after `pause()`. A new source would clear and restart them.
   * @type {Set<HTMLVideoElement>}
   */
  #deferredElements = new Set();
  /** @type {MediaStreamTrack | null} */
  #track = null;
  /**
   * What `#stream` holds while `#track` is null.
   * @type {MediaStreamTrack | null}
   */
  #snapshot = null;
  /**
   * What `#stream` holds before its first track, so that the elements have their players by the first frame.
   * @type {MediaStreamTrack | undefined}
   */
  #placeholder;

  /** The browser's track, or null while there is none. It changes when the device or the receive slot does. */
  get mediaStreamTrack() {
    return this.#track;
  }

  /**
   * Plays the track in an element, or in a new one, and returns the element. It is muted: the room plays the audio.
   * The element's previous track is detached from it. The element may be in another window, and may be removed and
   * inserted again. Its `play` and `pause` methods are wrapped: the application's pause lasts until `play()` or `attach`.
   * @param {HTMLVideoElement} [element]
   */
  attach(element = document.createElement('video')) {
    const previous = tracksByElement.get(element);
    if (previous !== this) previous?.detach(element);
    tracksByElement.set(element, this);
    clearPauseRequest(element);
    this.#deferredElements.delete(element);
    element.autoplay = element.playsInline = element.muted = true;
    if (!this.#stream.active && this.connectTime === -Infinity) {
      this.#placeholder = createPlaceholderTrack();
      if (this.#placeholder) this.#stream.addTrack(this.#placeholder);
    }
    element.srcObject = this.#stream;
    this.attachedElements.add(element);
    if (!this.#controllers.has(element)) {
      const controller = new AbortController();
      this.#controllers.set(element, controller);
      undoRemovalPauses(element, controller.signal, () => this.#assignDeferredStream(element));
    }
    this.#snapshotFrameCounts.delete(element);
    this.connectTime = performance.now();
    // `autoplay` raises no event if the browser refuses it, or if a removal before the first frame cancels it.
    if (this.#track || this.#snapshot) this.#playElement(element);
    return element;
  }

  /**
   * Stops playing in an element, or in all of them.
   * @param {HTMLVideoElement} [element]
   */
  detach(element) {
    for (const detached of element ? [element] : [...this.attachedElements]) {
      if (!this.attachedElements.delete(detached)) continue;
      this.#controllers.get(detached)?.abort();
      this.#controllers.delete(detached);
      releaseNaturalSize(detached);
      this.#snapshotFrameCounts.delete(detached);
      if (this.#deferredElements.delete(detached) || detached.srcObject === this.#stream) detached.srcObject = null;
    }
  }

  /**
   * Reports whether an attached element has received no frame of the browser's track: it is empty, or shows the snapshot.
   * A browser that counts no frames of a stream reveals only the first case. After `pause()` no frame is awaited.
   * @internal
   * @param {HTMLVideoElement} element
   */
  isAwaitingFrame(element) {
    if (element.srcObject !== this.#stream || isPauseRequested(element)) return false;
    if (element.readyState < element.HAVE_CURRENT_DATA) return true;
    const frameCount = getFrameCount(element);
    return frameCount > 0 && frameCount === this.#snapshotFrameCounts.get(element);
  }

  /**
   * Plays another browser track, or nothing. The previous track is always left through a new stream, which makes
   * each element discard its picture at once, and which that track cannot reach. An element that the application
   * has paused gets the new stream when it plays again.
   * @internal
   * @param {MediaStreamTrack | null} track
   * @param {boolean} keepsPicture Whether, with null, the elements show a copy of their picture until the next frame.
   */
  setMediaStreamTrack(track, keepsPicture = false) {
    if (track === this.#track) return;
    this.#track = track;
    this.#snapshotFrameCounts.clear();
    this.connectTime = performance.now();
    const snapshot = this.#snapshot;
    const loadedElements = this.#listLoadedElements();
    const capture = !track && keepsPicture && loadedElements[0] ? captureSnapshot(loadedElements[0]) : undefined;
    this.#snapshot = capture?.track ?? null;
    if (capture) this.handleSnapshot?.(capture.canvas);
    const placeholder = this.#placeholder;
    this.#placeholder = undefined;
    if (track && placeholder && ![...this.attachedElements].some(isPauseRequested)) {
      this.#stream.addTrack(track);
      this.#stream.removeTrack(placeholder);
    } else if (track && snapshot && this.#canReuseStream()) {
      // Firefox renders an added track only if the stream has no other, and the element has loaded a frame.
      this.#stream.removeTrack(snapshot);
      this.#stream.addTrack(track);
      for (const element of loadedElements) this.#snapshotFrameCounts.set(element, getFrameCount(element));
    } else {
      const previousStream = this.#stream;
      const nextTrack = track ?? this.#snapshot;
      this.#stream = new MediaStream(nextTrack ? [nextTrack] : []);
      for (const element of this.attachedElements) {
        retainNaturalSize(element);
        if (isPauseRequested(element)) {
          this.#deferredElements.add(element);
          // The previous track's slot can pass to another member.
          for (const previousTrack of previousStream.getTracks()) previousStream.removeTrack(previousTrack);
        } else {
          this.#deferredElements.delete(element);
          element.srcObject = this.#stream;
        }
      }
    }
    snapshot?.stop();
    placeholder?.stop();
    if (track || this.#snapshot) this.startPlayback();
  }

  /**
   * Like `setMediaStreamTrack`, for a track that continues the present picture. The elements keep that until its first frame.
   * @internal
   * @param {MediaStreamTrack} track
   */
  continueWithTrack(track) {
    const previous = this.#track;
    if (!previous || previous === track || !this.#canReuseStream()) return this.setMediaStreamTrack(track);
    this.#track = track;
    // An empty stream would end the elements. Firefox renders an added track only if it renders no other.
    const placeholder = track.clone();
    this.#stream.addTrack(placeholder);
    this.#stream.removeTrack(previous);
    this.#stream.addTrack(track);
    this.#stream.removeTrack(placeholder);
    placeholder.stop();
  }

  /** @internal */
  startPlayback() {
    for (const element of this.attachedElements) if (!isPauseRequested(element)) this.#playElement(element);
  }

  #listLoadedElements() {
    return [...this.attachedElements].filter(
      (element) => element.srcObject === this.#stream && element.readyState >= element.HAVE_CURRENT_DATA,
    );
  }

  /** An added track restarts a paused element in Firefox, and its picture in Chromium. */
  #canReuseStream() {
    const loadedElements = this.#listLoadedElements();
    return (
      loadedElements.length === this.attachedElements.size - this.#deferredElements.size &&
      !loadedElements.some(isPauseRequested)
    );
  }

  /** @param {HTMLVideoElement} element */
  #assignDeferredStream(element) {
    if (!this.#deferredElements.delete(element)) return;
    element.srcObject = this.#stream;
    this.connectTime = performance.now();
  }

  /** @param {HTMLVideoElement} element */
  #playElement(element) {
    // The promise is also rejected if a later change or detach() interrupts it.
    element.play().catch((error) => error.name === 'NotAllowedError' && this.handleBlockedPlayback());
  }

  /**
   * Keeps Vue from wrapping the instance in a proxy, which would lack the private fields.
   * @internal
   */
  get [Symbol.toStringTag]() {
    return 'Track';
  }
}

/** A microphone, camera or screen capture of this client. */
export class LocalTrack extends Track {
  /**
   * @param {Source} source
   * @param {MediaStreamTrack} mediaStreamTrack
   */
  constructor(source, mediaStreamTrack) {
    super();
    this.source = source;
    this.setMediaStreamTrack(mediaStreamTrack);
  }
}

/**
 * @typedef {object} ElementObserver
 * @property {(element: HTMLVideoElement, track: RemoteVideoTrack) => void} observe
 * @property {(element: HTMLVideoElement, track: RemoteVideoTrack) => void} unobserve
 */

/** A video of another member. It is received only while an attached element is visible, at that element's size. */
export class RemoteVideoTrack extends Track {
  /**
   * Why the server forwards no video, or undefined.
   * @type {PauseReason | undefined}
   */
  pauseReason;
  /**
   * When the member's latest keyframe entered the track's slot, by `performance.now()`.
   * @internal
   */
  keyframeTime = -Infinity;
  /**
   * Whether its keyframes have the mark of a screen, which a node of an earlier release omits.
   * @internal
   */
  isMarked = false;
  /** @type {ElementObserver | undefined} */
  #observer;

  /**
   * @param {number} memberId
   * @param {VideoSource} source
   * @param {ElementObserver} observer
   */
  constructor(memberId, source, observer) {
    super();
    this.memberId = memberId;
    this.source = source;
    this.#observer = observer;
  }

  /**
   * @override
   * @param {HTMLVideoElement} [element]
   */
  attach(element) {
    const attached = super.attach(element);
    this.#observer?.observe(attached, this);
    return attached;
  }

  /**
   * @override
   * @param {HTMLVideoElement} [element]
   */
  detach(element) {
    for (const detached of element ? [element] : this.attachedElements) this.#observer?.unobserve(detached, this);
    super.detach(element);
  }

  /**
   * Detaches an unpublished track. A later element subscribes to nothing, since another track can have its member and source.
   * @internal
   */
  close() {
    this.detach();
    this.#observer = undefined;
  }
}
