/** @import { PauseReason, Source, VideoSource } from './protocol.js' */

/**
 * The track that each element was last attached to.
 * @type {WeakMap<HTMLVideoElement, Track>}
 */
const tracksByElement = new WeakMap();

/** Media that can be shown in `<video>` elements. */
export class Track {
  /** @type {Set<HTMLVideoElement>} */
  attachedElements = new Set();
  #stream = new MediaStream();

  /** The browser's track, or null while there is none. It changes when the device or the receive slot does. */
  get mediaStreamTrack() {
    return this.#stream.getTracks().at(0) ?? null;
  }

  /**
   * Plays the track in an element, or in a new one, and returns the element. It is muted: the room plays the audio.
   * The element's previous track is detached from it.
   * @param {HTMLVideoElement} [element]
   */
  attach(element = document.createElement('video')) {
    const previous = tracksByElement.get(element);
    if (previous !== this) previous?.detach(element);
    tracksByElement.set(element, this);
    element.autoplay = element.playsInline = element.muted = true;
    element.srcObject = this.#stream;
    this.attachedElements.add(element);
    return element;
  }

  /**
   * Stops playing in an element, or in all of them.
   * @param {HTMLVideoElement} [element]
   */
  detach(element) {
    for (const detached of element ? [element] : [...this.attachedElements]) {
      if (this.attachedElements.delete(detached) && detached.srcObject === this.#stream) detached.srcObject = null;
    }
  }

  /**
   * Plays another browser track, or nothing. A new stream makes each element discard its picture at once,
   * and the previous track cannot reach it again.
   * @internal
   * @param {MediaStreamTrack | null} track
   */
  setMediaStreamTrack(track) {
    if (track === this.mediaStreamTrack) return;
    this.#stream = new MediaStream(track ? [track] : []);
    for (const element of this.attachedElements) {
      element.srcObject = this.#stream;
      // The promise is rejected only if a later change or detach() interrupts it.
      if (track) element.play().catch(() => {});
    }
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
    this.#observer.observe(attached, this);
    return attached;
  }

  /**
   * @override
   * @param {HTMLVideoElement} [element]
   */
  detach(element) {
    for (const detached of element ? [element] : this.attachedElements) this.#observer.unobserve(detached, this);
    super.detach(element);
  }
}
