/** @import { ConnectionQuality } from './events.js' */

/** Conversation becomes noticeably slow at the first round trip, and awkward at the second. */
const FAIR_ROUND_TRIP_MS = 250;
const POOR_ROUND_TRIP_MS = 500;
/** Under the first bitrate no tile reaches 360p with audio and repair; under the second, two thumbnails do not fit. */
const FAIR_BITRATE = 700_000;
const POOR_BITRATE = 300_000;

/**
 * @typedef {object} LinkState
 * @property {number} roundTripMs
 * @property {number} downlinkBitrate The server's estimate in bits per second; 0 if it is unknown or limits no tile.
 * @property {boolean} isSilent No packet has arrived recently.
 * @property {boolean} hasPausedVideo The server has paused a tile because of the downlink.
 */

/**
 * @param {LinkState} link
 * @returns {ConnectionQuality}
 */
export function rateConnection({ roundTripMs, downlinkBitrate, hasPausedVideo, isSilent }) {
  const bitrate = downlinkBitrate || Infinity;
  if (isSilent || hasPausedVideo || roundTripMs > POOR_ROUND_TRIP_MS || bitrate < POOR_BITRATE) return 'poor';
  return roundTripMs > FAIR_ROUND_TRIP_MS || bitrate < FAIR_BITRATE ? 'fair' : 'good';
}
