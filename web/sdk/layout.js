import { FIRST_VIDEO_SLOT_INDEX } from './protocol.js';
import { hasBeaconSection, splitSections } from './sdp.js';

export const MAX_FALLBACK_SLOT_COUNT = 16;

/**
 * The m-lines of a session from FIRST_VIDEO_SLOT_INDEX on: the video slots, the fallback slots, the fallback
 * uplink and the beacon. The slot numbers of the fallback slots follow those of the video slots.
 * @typedef {object} Layout
 * @property {number} videoSlotCount
 * @property {number} fallbackSlotCount
 * @property {string} [fallbackUplinkMid] Undefined for a session without the fallback stream.
 */

/**
 * @param {string} offerSdp A complete offer.
 * @returns {Layout}
 */
export function parseLayout(offerSdp) {
  const sections = splitSections(offerSdp).sections.slice(FIRST_VIDEO_SLOT_INDEX);
  const slotCount = sections.findIndex((section) => section.includes('a=recvonly'));
  if (slotCount < 0)
    return { videoSlotCount: Math.max(0, sections.length - Number(hasBeaconSection(offerSdp))), fallbackSlotCount: 0 };
  const fallbackSlotCount = Math.min(slotCount / 2, MAX_FALLBACK_SLOT_COUNT);
  const fallbackUplinkMid = String(FIRST_VIDEO_SLOT_INDEX + slotCount);
  return { videoSlotCount: slotCount - fallbackSlotCount, fallbackSlotCount, fallbackUplinkMid };
}

/**
 * Returns the slot number of a transceiver from FIRST_VIDEO_SLOT_INDEX on. A MID is the m-line's index in the node's offer.
 * @param {RTCRtpTransceiver} transceiver
 */
export function getSlotIndex({ mid }) {
  return Number(mid) - FIRST_VIDEO_SLOT_INDEX;
}
