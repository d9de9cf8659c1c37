/** @import { Layout } from './layout.js' */
import { AUDIO_SLOT_COUNT, FIRST_VIDEO_SLOT_INDEX } from './protocol.js';
import { selectSections, splitSections } from './sdp.js';

/** Each addition covers this many further videos, so that a filling room needs fewer negotiations. */
const SPARE_VIDEO_COUNT = 2;

/**
 * Removes the slots that the room cannot fill from the offers of a session with fallback slots. Chromium
 * spends several milliseconds on each m-line of each offer, and a join or a takeover waits for that.
 */
export class SectionFilter {
  #layout;
  /** The number of videos that the offers must have slots for. */
  #videoCount = 0;
  /**
   * The indexes of the kept m-lines, in their order. A browser accepts a new one only at the end.
   * @type {Set<number>}
   */
  #keptIndexes = new Set();

  /** @param {Layout} layout */
  constructor(layout) {
    this.#layout = layout;
  }

  /** Whether the offer must be applied again. */
  get lacksSlots() {
    const { videoSlotCount, fallbackSlotCount } = this.#layout;
    return Array.from({ length: videoSlotCount + fallbackSlotCount }, (_, slot) => FIRST_VIDEO_SLOT_INDEX + slot).some(
      (index) => this.#isNeeded(index, this.#videoCount) && !this.#keptIndexes.has(index),
    );
  }

  /**
   * @param {number} remoteVideoCount The videos that the other members publish. One more may start before a slot is added.
   * @param {number[]} assignedSlots Those of the latest Slots message. A tile keeps its slot when the room shrinks.
   */
  setDemand(remoteVideoCount, assignedSlots) {
    this.#videoCount = Math.max(remoteVideoCount + 1, ...assignedSlots.map((slot) => this.#getVideoThreshold(slot)));
  }

  /** @param {string} offerSdp */
  filterOffer(offerSdp) {
    if (this.#layout.fallbackSlotCount === 0) return offerSdp;
    const coveredCount = this.#videoCount + (this.#keptIndexes.size > 0 && this.lacksSlots ? SPARE_VIDEO_COUNT : 0);
    for (const index of splitSections(offerSdp).sections.keys()) {
      if (this.#isNeeded(index, coveredCount)) this.#keptIndexes.add(index);
    }
    return selectSections(offerSdp, [...this.#keptIndexes]);
  }

  /**
   * @param {number} index That of an m-line.
   * @param {number} videoCount
   */
  #isNeeded(index, videoCount) {
    const { videoSlotCount, fallbackSlotCount } = this.#layout;
    const slot = index - FIRST_VIDEO_SLOT_INDEX;
    return slot >= videoSlotCount + fallbackSlotCount || this.#getVideoThreshold(slot) <= videoCount;
  }

  /**
   * Returns the number of remote videos from which the node may use a slot. It assigns the lowest free slots, but
   * keeps screens out of those that pair with the audio slots, and rotates through one spare fallback slot.
   * @param {number} slot
   */
  #getVideoThreshold(slot) {
    const { videoSlotCount } = this.#layout;
    return slot < videoSlotCount ? slot + 1 - AUDIO_SLOT_COUNT : slot - videoSlotCount - 1;
  }
}
