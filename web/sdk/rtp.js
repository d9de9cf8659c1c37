// Arithmetic on the RTP fields of the received video.
import { SSRCS_PER_EPOCH } from './protocol.js';

export const RTP_TICKS_PER_MS = 90;

/**
 * Returns the signed difference of two 32-bit RTP timestamps, which may have wrapped.
 * @param {number} later
 * @param {number} earlier
 */
export function subtractTimestamps(later, earlier) {
  return (later - earlier) | 0;
}

/**
 * Returns a number that rises with the epoch of `ssrc`. The RTP timestamps of two epochs are unrelated.
 * @param {number} ssrc
 */
export function getTimelineId(ssrc) {
  return Math.floor(ssrc / SSRCS_PER_EPOCH);
}
