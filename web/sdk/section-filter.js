import { AUDIO_SLOT_COUNT, FIRST_VIDEO_SLOT_INDEX } from './protocol.js';
import { selectSections } from './sdp.js';

const MAX_FALLBACK_SLOT_COUNT = 16;
/** Each addition covers this many further videos, so that a filling room needs fewer negotiations. */
const SPARE_VIDEO_COUNT = 2;

/** @param {string[]} sections */
function countSlots(sections) {
  const isExtended = sections.length > FIRST_VIDEO_SLOT_INDEX && sections.at(-1)?.startsWith('m=audio');
  const slotCount = sections.length - FIRST_VIDEO_SLOT_INDEX - (isExtended ? 2 : 0);
  const sharpCount = slotCount - (isExtended ? Math.min(slotCount / 2, MAX_FALLBACK_SLOT_COUNT) : 0);
  return { slotCount, sharpCount };
}

/**
 * Returns the number of remote videos from which each m-line of an offer is needed. The node assigns the lowest
 * free slots, but keeps screens out of those that pair with the audio slots, and rotates through one spare fallback slot.
 * @param {string[]} sections
 */
function listVideoThresholds(sections) {
  const { slotCount, sharpCount } = countSlots(sections);
  return sections.map((_, index) => {
    const slot = index - FIRST_VIDEO_SLOT_INDEX;
    if (slot >= slotCount) return 0;
    return slot < sharpCount ? slot + 1 - AUDIO_SLOT_COUNT : slot - sharpCount - 1;
  });
}

/**
 * Removes the slots that the room cannot fill from a session's offers. Chromium spends several
 * milliseconds on each m-line of each offer, and a join or a takeover waits for that.
 */
export class SectionFilter {
  /** The number of videos that the other members publish, and one that may start before a slot could be added. */
  videoCount = 0;
  #sharpCount = 0;
  /** @type {number[]} */
  #thresholds = [];
  /**
   * The indexes of the kept m-lines. A browser accepts a new one only at the end.
   * @type {Set<number>}
   */
  #keptIndexes = new Set();

  /** Whether the offer must be applied again. */
  get lacksSlots() {
    return this.#thresholds.some((threshold, index) => threshold <= this.videoCount && !this.#keptIndexes.has(index));
  }

  /**
   * Returns the number of a video slot if it is a fallback slot.
   * @param {number} mid
   */
  findFallbackSlot(mid) {
    const slot = mid - FIRST_VIDEO_SLOT_INDEX;
    return slot >= this.#sharpCount ? slot : undefined;
  }

  /** @param {string} offerSdp */
  filterOffer(offerSdp) {
    const [, ...sections] = offerSdp.split(/^(?=m=)/m);
    const coveredCount = this.videoCount + (this.lacksSlots ? SPARE_VIDEO_COUNT : 0);
    this.#sharpCount = countSlots(sections).sharpCount;
    this.#thresholds = listVideoThresholds(sections);
    for (const [index, threshold] of this.#thresholds.entries()) {
      if (threshold <= coveredCount) this.#keptIndexes.add(index);
    }
    return selectSections(offerSdp, [...this.#keptIndexes]);
  }
}
