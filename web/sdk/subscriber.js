/** @import { SendMessage, Tile } from './protocol.js' */
/** @import { RemoteVideoTrack } from './track.js' */

/** Merges the changes of one layout pass or window resize. It delays a new tile's first frame by as much. */
const UPDATE_DELAY_MS = 30;
/** Heights are rounded up to a multiple of this, which divides every layer height, so that a resize sends few messages. */
const HEIGHT_STEP = 90;
/** The protocol's limit on video slots; further tiles could never play. */
const MAX_TILE_COUNT = 32;

/** Derives the subscription from the size and visibility of the attached elements. */
export class Subscriber {
  #send;
  /** @type {Map<Element, {track: RemoteVideoTrack, isVisible: boolean}>} */
  #elements = new Map();
  #lastTilesJson = '[]';
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #updateTimer;
  #resizeObserver = new ResizeObserver(() => this.#scheduleUpdate());
  #intersectionObserver = new IntersectionObserver((entries) => {
    for (const { target, isIntersecting } of entries) {
      const state = this.#elements.get(target);
      if (state) state.isVisible = isIntersecting;
    }
    this.#scheduleUpdate();
  });

  #scheduleUpdate = () => {
    this.#updateTimer ||= setTimeout(() => {
      this.#updateTimer = undefined;
      if (JSON.stringify(this.#computeTiles()) !== this.#lastTilesJson) this.sendSubscription();
    }, UPDATE_DELAY_MS);
  };

  /** @param {SendMessage} send */
  constructor(send) {
    this.#send = send;
    document.addEventListener('visibilitychange', this.#scheduleUpdate);
  }

  /**
   * @param {HTMLVideoElement} element
   * @param {RemoteVideoTrack} track
   */
  observe(element, track) {
    const previous = this.#elements.get(element)?.track;
    if (previous === track) return;
    previous?.detach(element);
    this.#elements.set(element, { track, isVisible: false });
    this.#resizeObserver.observe(element);
    this.#intersectionObserver.observe(element);
  }

  /**
   * @param {HTMLVideoElement} element
   * @param {RemoteVideoTrack} track
   */
  unobserve(element, track) {
    if (this.#elements.get(element)?.track !== track) return;
    this.#elements.delete(element);
    this.#resizeObserver.unobserve(element);
    this.#intersectionObserver.unobserve(element);
    this.#scheduleUpdate();
  }

  sendSubscription() {
    const tiles = this.#computeTiles();
    this.#lastTilesJson = JSON.stringify(tiles);
    this.#send({ subscribe: { tiles } });
  }

  close() {
    document.removeEventListener('visibilitychange', this.#scheduleUpdate);
    this.#resizeObserver.disconnect();
    this.#intersectionObserver.disconnect();
  }

  /**
   * Returns the visible tiles: screen shares first, then by falling height.
   * @returns {Tile[]}
   */
  #computeTiles() {
    /** @type {Map<RemoteVideoTrack, number>} */
    const heights = new Map();
    for (const [element, { track, isVisible }] of this.#elements) {
      if (element !== document.pictureInPictureElement && (!isVisible || document.hidden)) continue;
      // Layers are 16:9, so the width limits the picture in a narrow element.
      const height = Math.min(element.clientHeight, (element.clientWidth * 9) / 16);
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
