// Measures what a receiver plays on a link whose rate is known. It depends on no server.

/** @import { RateSteps } from '../harness/link.js' */

const STALL_THRESHOLD_MS = 200;
const SAMPLE_INTERVAL_MS = 10;
/** The owed number of tiles follows the lowest rate of this window. */
const OWED_WINDOW_MS = 3000;

/** @typedef {{frameTimes: number[], pauseChanges: {time: number, isPaused: boolean}[]}} TileRecord */

/**
 * Returns steps that cycle through `rates` for `durationMs`.
 * @param {number[]} rates In kbps.
 * @param {number} stepMs
 * @param {number} durationMs
 * @returns {RateSteps}
 */
export function cycleRates(rates, stepMs, durationMs) {
  return Array.from({ length: Math.ceil(durationMs / stepMs) }, (_, index) => [
    index * stepMs,
    rates[index % rates.length],
  ]);
}

/**
 * @param {RateSteps} steps
 * @param {number} time
 */
export const getRate = (steps, time) => (steps.findLast(([start]) => start <= time) ?? steps[0])[1];

/**
 * A gap between frames counts whole if it passes the threshold. A pause or a resumption also ends a gap.
 * @param {TileRecord} tile
 * @param {number} durationMs
 */
function getStalls({ frameTimes, pauseChanges }, durationMs) {
  const boundaries = [0, ...frameTimes, ...pauseChanges.map(({ time }) => time), durationMs].sort((a, b) => a - b);
  return boundaries
    .slice(1)
    .map((end, index) => ({ start: boundaries[index], end }))
    .filter(({ start, end }) => end - start > STALL_THRESHOLD_MS);
}

/**
 * Returns the stalled and the paused share of tile time. A paused tile is left out of the
 * stalled share, but only down to the number of tiles that the link's rate can carry.
 * @param {TileRecord[]} tiles Times are in milliseconds from the first step.
 * @param {RateSteps} steps
 * @param {number} durationMs
 * @param {(time: number) => boolean} [isIncluded] Selects a part of the run.
 */
export function computeStall(tiles, steps, durationMs, isIncluded = () => true) {
  const stallsByTile = new Map(tiles.map((tile) => [tile, getStalls(tile, durationMs)]));
  const totals = { stalled: 0, expected: 0, paused: 0, all: 0 };
  for (let time = 0; time < durationMs; time += SAMPLE_INTERVAL_MS) {
    if (!isIncluded(time)) continue;
    const recentRates = steps
      .filter(([start]) => start <= time && start > time - OWED_WINDOW_MS)
      .map(([, kbps]) => kbps);
    const lowestKbps = Math.min(getRate(steps, time - OWED_WINDOW_MS), ...recentRates);
    const owedCount = Math.min(tiles.length, Math.max(1, Math.floor((0.7 * lowestKbps - 100) / 100)));
    const unpaused = tiles.filter(
      ({ pauseChanges }) => !pauseChanges.findLast((change) => change.time <= time)?.isPaused,
    );
    const playingCount = unpaused.filter(
      (tile) => !stallsByTile.get(tile)?.some(({ start, end }) => start <= time && time < end),
    ).length;
    const expectedCount = Math.max(owedCount, unpaused.length);
    totals.stalled += expectedCount - playingCount;
    totals.expected += expectedCount;
    totals.paused += tiles.length - unpaused.length;
    totals.all += tiles.length;
  }
  return { stalledShare: totals.stalled / totals.expected, pausedShare: totals.paused / totals.all };
}
