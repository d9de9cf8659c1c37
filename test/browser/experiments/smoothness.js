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

/**
 * Runs in the page before its scripts, and records the size of each complete frame that the
 * receivers assemble. Headers, FEC, audio redundancy, padding and duplicates are not part of it.
 */
export function installPayloadCounter() {
  const runWorker = () =>
    addEventListener('rtctransform', (/** @type {any} */ { transformer }) => {
      const seenFrames = new Set();
      const count = new TransformStream({
        transform(frame, controller) {
          const { synchronizationSource, rtpTimestamp, mimeType } = frame.getMetadata();
          const data = new Uint8Array(frame.data);
          let bytes = data.length;
          if (mimeType === 'audio/red') {
            for (let offset = 0; data[offset] & 0x80; offset += 4)
              bytes -= 4 + (((data[offset + 2] & 3) << 8) | data[offset + 3]);
          }
          const key = `${synchronizationSource}/${rtpTimestamp}/${frame.getMetadata().spatialIndex}`;
          if (!seenFrames.has(key)) postMessage({ time: Date.now(), bytes, isKeyframe: frame.type === 'key' });
          seenFrames.add(key);
          controller.enqueue(frame);
        },
      });
      transformer.readable.pipeThrough(count).pipeTo(transformer.writable);
    });
  const worker = new Worker(URL.createObjectURL(new Blob([`(${runWorker})()`])));
  probe.payloads = [];
  worker.onmessage = ({ data }) => probe.payloads.push(data);
  window.RTCPeerConnection = class extends RTCPeerConnection {
    /** @param {RTCConfiguration} [configuration] */
    constructor(configuration) {
      super(configuration);
      this.addEventListener('track', ({ receiver }) => (receiver.transform ??= new RTCRtpScriptTransform(worker)));
    }
  };
}

/**
 * Prints stall and link use for each rate, and for the whole run.
 * @param {TileRecord[]} tiles
 * @param {{time: number, bytes: number, isKeyframe: boolean}[]} payloads Times are from the first step, as in `tiles`.
 * @param {RateSteps} steps
 * @param {number} durationMs
 */
export function printSmoothness(tiles, payloads, steps, durationMs) {
  const formatShare = (/** @type {number} */ share) => `${(100 * share).toFixed(1)}%`;
  /** @param {(time: number) => boolean} isIncluded */
  const summarize = (isIncluded) => {
    const { stalledShare, pausedShare } = computeStall(tiles, steps, durationMs, isIncluded);
    const included = payloads.filter(({ time }) => time >= 0 && time < durationMs && isIncluded(time));
    const capacityBits = steps.reduce(
      (sum, [start, kbps], index) =>
        sum + (isIncluded(start) ? kbps * ((steps[index + 1]?.[0] ?? durationMs) - start) : 0),
      0,
    );
    return {
      frozen: formatShare(stalledShare),
      paused: formatShare(pausedShare),
      'link use': formatShare(included.reduce((sum, { bytes }) => sum + 8 * bytes, 0) / capacityBits),
      keyframes: included.filter(({ isKeyframe }) => isKeyframe).length,
    };
  };
  const rows = [...new Set(steps.map(([, kbps]) => kbps))].map((kbps) => [
    `${kbps} kbps`,
    summarize((time) => getRate(steps, time) === kbps),
  ]);
  console.table(Object.fromEntries([...rows, ['whole run', summarize(() => true)]]));
}
