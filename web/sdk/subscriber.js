/** @import { SendMessage, Tile } from './protocol.js' */
/** @import { RemoteVideoTrack } from './track.js' */
import { countRateUnits } from './protocol.js';
import { ScreenRecovery } from './screen-recovery.js';
import { canMergeFrames } from './video-frames.js';

/** Merges the changes of one layout pass or window resize. It delays a new tile's first frame by as much. */
const UPDATE_DELAY_MS = 30;
/** Subscriptions take 6 of the gateway's 50 rate units a second, and 30 of its burst. Data messages and Updates leave little more. */
const UNIT_INTERVAL_MS = 1000 / 6;
const BURST_UNITS = 30;
/** Heights are rounded up to a multiple of this, which divides every layer height, so that a resize sends few messages. */
const HEIGHT_STEP = 90;
/** Pixels by which a picture may exceed a step, since a scaled layer's aspect ratio is inexact. */
const HEIGHT_TOLERANCE = 4;
/** A denser display gains little from a larger layer, and is usually a phone's. */
const MAX_PIXEL_RATIO = 2;
/** The protocol's limit on tiles. The server reports those beyond the video slots as paused. */
const MAX_TILE_COUNT = 256;
/** No event reports that an element has moved to another window or display. Its video can pause for this long after a move. */
const DOCUMENT_POLL_INTERVAL_MS = 1000;
/** From inside a shadow root, none of these reaches the document. */
const ELEMENT_EVENTS = ['resize', 'enterpictureinpicture', 'leavepictureinpicture'];

/** @param {Document} document */
function getPixelRatio({ defaultView }) {
  return Math.min(defaultView?.devicePixelRatio || 1, MAX_PIXEL_RATIO);
}

/**
 * Returns the shorter side of the displayed picture in device pixels, by which the server compares layers.
 * It is at least that of a 16:9 picture, which is assumed until the first frame.
 * @param {HTMLVideoElement} element
 */
function getRequiredHeight(element) {
  const { videoWidth, videoHeight } = element;
  const pixelRatio = getPixelRatio(element.ownerDocument);
  const [clientWidth, clientHeight] = [element.clientWidth * pixelRatio, element.clientHeight * pixelRatio];
  const widescreenHeight = Math.min(clientHeight, (clientWidth * 9) / 16);
  if (!videoWidth || !videoHeight) return widescreenHeight;
  const scale = Math.min(clientWidth / videoWidth, clientHeight / videoHeight);
  return Math.max(widescreenHeight, scale * Math.min(videoWidth, videoHeight) - HEIGHT_TOLERANCE);
}

/** Watches an element's size and visibility from its own window, since a hidden window runs no observers. */
class ElementWatcher {
  #element;
  #isIntersecting = false;
  #abortController = new AbortController();

  /**
   * @param {HTMLVideoElement} element
   * @param {RemoteVideoTrack} track
   * @param {() => void} handleChange
   */
  constructor(element, track, handleChange) {
    this.#element = element;
    this.track = track;
    this.document = element.ownerDocument;
    this.pixelRatio = getPixelRatio(this.document);
    const { signal } = this.#abortController;
    const { ResizeObserver, IntersectionObserver } = this.document.defaultView ?? window;
    const intersectionObserver = new IntersectionObserver((entries) => {
      this.#isIntersecting = entries[entries.length - 1].isIntersecting;
      handleChange();
    });
    for (const observer of [intersectionObserver, new ResizeObserver(handleChange)]) {
      observer.observe(element);
      signal.addEventListener('abort', () => observer.disconnect());
    }
    for (const name of ELEMENT_EVENTS) element.addEventListener(name, handleChange, { signal });
    this.document.addEventListener('visibilitychange', handleChange, { signal });
  }

  get isVisible() {
    if (this.#isIntersecting && !this.document.hidden) return true;
    // For an element in a shadow root, the document names the host.
    const roots = [this.document, /** @type {ShadowRoot} */ (this.#element.getRootNode())];
    return roots.some((root) => root.pictureInPictureElement === this.#element);
  }

  close() {
    this.#abortController.abort();
  }
}

/** Derives the subscription from the size and visibility of the attached elements. */
export class Subscriber {
  /**
   * The latest subscription, including the screens that it leaves out for a renewal.
   * @type {Tile[]}
   */
  tiles = [];
  /** Reports whether the page can read parity packets, which arrive among the beacons. */
  canReadParity = () => false;
  /** That of the latest subscription. */
  #acceptsFallback = false;
  #send;
  #handleChange;
  /** @type {Map<HTMLVideoElement, ElementWatcher>} */
  #elements = new Map();
  /** When the rate limit's token bucket will be full again. */
  #refillTime = 0;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #updateTimer;
  /** @type {ReturnType<typeof setInterval> | undefined} */
  #documentTimer;
  #screenRecovery = new ScreenRecovery(
    () => this.#listWaitingScreens(),
    () => this.sendSubscription(),
  );

  #scheduleUpdate = () => {
    const delayMs = Math.max(UPDATE_DELAY_MS, this.#refillTime - performance.now() - BURST_UNITS * UNIT_INTERVAL_MS);
    this.#updateTimer ||= setTimeout(() => {
      this.#updateTimer = undefined;
      const hasNewTiles = JSON.stringify(this.#computeTiles()) !== JSON.stringify(this.tiles);
      if (hasNewTiles || this.#hasStaleFallback) this.sendSubscription();
    }, delayMs);
  };

  /**
   * @param {SendMessage} send
   * @param {() => void} handleChange Called after `tiles` has been sent.
   */
  constructor(send, handleChange = () => {}) {
    this.#send = send;
    this.#handleChange = handleChange;
  }

  /** A hidden Firefox page cannot merge the streams of the elements that it has in other windows. */
  get #hasStaleFallback() {
    return this.tiles.length > 0 && this.#acceptsFallback !== canMergeFrames();
  }

  /**
   * @param {HTMLVideoElement} element
   * @param {RemoteVideoTrack} track
   */
  observe(element, track) {
    if (this.#elements.get(element)?.track === track) return;
    this.#watchElement(element, track);
    this.#documentTimer ??= setInterval(() => this.#followMovedElements(), DOCUMENT_POLL_INTERVAL_MS);
  }

  /**
   * @param {HTMLVideoElement} element
   * @param {RemoteVideoTrack} track
   */
  unobserve(element, track) {
    if (this.#elements.get(element)?.track !== track) return;
    this.#elements.get(element)?.close();
    this.#elements.delete(element);
    this.#scheduleUpdate();
  }

  sendSubscription() {
    const tiles = this.#computeTiles();
    this.tiles = tiles;
    const recovery = this.#screenRecovery;
    recovery.setScreens(tiles.filter(({ source }) => source === 'screen').map(({ memberId }) => memberId));
    const requested = tiles.filter(
      ({ memberId, source }) => source !== 'screen' || !recovery.omittedMemberIds.has(memberId),
    );
    this.#acceptsFallback = canMergeFrames();
    const acceptsParity = Boolean(globalThis.VideoDecoder) && this.canReadParity();
    const flags = this.#acceptsFallback && { acceptsFallback: true, acceptsParity };
    const message = { subscribe: { tiles: requested, ...flags } };
    const unitCount = countRateUnits(JSON.stringify(message).length);
    this.#refillTime = Math.max(this.#refillTime, performance.now()) + unitCount * UNIT_INTERVAL_MS;
    this.#send(message);
    this.#handleChange();
  }

  close() {
    clearInterval(this.#documentTimer);
    this.#screenRecovery.close();
    for (const watcher of this.#elements.values()) watcher.close();
  }

  /**
   * @param {HTMLVideoElement} element
   * @param {RemoteVideoTrack} track
   */
  #watchElement(element, track) {
    this.#elements.get(element)?.close();
    this.#elements.set(element, new ElementWatcher(element, track, this.#scheduleUpdate));
  }

  #followMovedElements() {
    for (const [element, { document, pixelRatio, track }] of this.#elements) {
      if (element.ownerDocument !== document || getPixelRatio(document) !== pixelRatio)
        this.#watchElement(element, track);
    }
    if (this.#hasStaleFallback) this.#scheduleUpdate();
  }

  /** Maps each screen with a visible element to whether such an element awaits a frame. */
  #listWaitingScreens() {
    /** @type {Map<RemoteVideoTrack, boolean>} */
    const screens = new Map();
    for (const [element, { track, isVisible }] of this.#elements) {
      if (track.source === 'screen' && isVisible)
        screens.set(track, screens.get(track) || track.isAwaitingFrame(element));
    }
    return screens;
  }

  /**
   * Returns the visible tiles: screen shares first, then by falling height.
   * @returns {Tile[]}
   */
  #computeTiles() {
    /** @type {Map<RemoteVideoTrack, number>} */
    const heights = new Map();
    for (const [element, { track, isVisible }] of this.#elements) {
      if (!isVisible) continue;
      const height = getRequiredHeight(element);
      heights.set(track, Math.max(heights.get(track) ?? HEIGHT_STEP, Math.ceil(height / HEIGHT_STEP) * HEIGHT_STEP));
    }
    return [...heights]
      .map(([{ memberId, source }, height]) => ({ memberId, source, height }))
      .sort(
        (a, b) =>
          Number(b.source === 'screen') - Number(a.source === 'screen') ||
          b.height - a.height ||
          a.memberId - b.memberId,
      )
      .slice(0, MAX_TILE_COUNT);
  }
}
