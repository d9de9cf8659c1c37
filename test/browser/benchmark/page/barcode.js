// A capture time in the top row of a 16:9 picture. Each cell has 8x8 pixels at 90p.

export const CELL_COUNT = 20;
export const FRAME_INTERVAL_MS = 1000 / 30;
/** Frame numbers repeat after 9 minutes. The other cells hold a checksum. */
const NUMBER_RANGE = 2 ** 14;

/**
 * It covers the sender, so that another member's picture is unreadable.
 * @param {number} number
 * @param {string} sender
 */
const computeChecksum = (number, sender) =>
  ([...sender].reduce((sum, letter) => sum + letter.charCodeAt(0), number) % 61) + 1;

/**
 * Returns whether each cell is white.
 * @param {number} frameNumber The Unix time in units of FRAME_INTERVAL_MS.
 * @param {string} sender
 */
export function encodeBarcode(frameNumber, sender) {
  const number = frameNumber % NUMBER_RANGE;
  const bits = number + NUMBER_RANGE * computeChecksum(number, sender);
  return Array.from({ length: CELL_COUNT }, (_, index) => Boolean((bits >> index) & 1));
}

/**
 * Returns the capture time, or undefined if the checksum is wrong.
 * @param {boolean[]} cells
 * @param {string} sender
 * @param {number} now
 */
export function decodeBarcode(cells, sender, now) {
  const bits = cells.reduce((sum, isWhite, index) => sum + (Number(isWhite) << index), 0);
  const number = bits % NUMBER_RANGE;
  if (Math.floor(bits / NUMBER_RANGE) !== computeChecksum(number, sender)) return undefined;
  const latestNumber = Math.ceil(now / FRAME_INTERVAL_MS);
  return Math.round((latestNumber - ((latestNumber - number) % NUMBER_RANGE)) * FRAME_INTERVAL_MS);
}
