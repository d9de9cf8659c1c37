/** @import { ShownFrame } from './page/main.js' */

const STILL_THRESHOLD_MS = 200;
const MIN_SHARP_HEIGHT = 180;
const MAX_LIP_SYNC_MS = 100;

/**
 * @param {number[]} values
 * @param {number[]} shares
 */
export function formatPercentiles(values, ...shares) {
  const sorted = values.toSorted((a, b) => a - b);
  return shares.map((share) => sorted[Math.round(share * (sorted.length - 1))] ?? '-').join(' / ');
}

/**
 * Returns the frames that are newer than all before them, and the times at which the picture went backwards.
 * A frame whose barcode is unreadable is not a picture.
 * @param {ShownFrame[]} frames
 */
export function classifyFrames(frames) {
  const advancingFrames = [];
  const rewindTimes = [];
  let previousCaptureTime = -Infinity;
  let newestCaptureTime = -Infinity;
  for (const frame of frames) {
    const { time, captureTime } = frame;
    if (typeof captureTime !== 'number') continue;
    if (captureTime < previousCaptureTime) rewindTimes.push(time);
    if (captureTime > newestCaptureTime) advancingFrames.push({ ...frame, delayMs: time - captureTime });
    previousCaptureTime = captureTime;
    newestCaptureTime = Math.max(newestCaptureTime, captureTime);
  }
  return { advancingFrames, rewindTimes };
}

/**
 * Returns the figures of several tiles between two times. A positive lip sync means that the voice is early.
 * @param {ShownFrame[][]} tiles
 * @param {number} startTime
 * @param {number} endTime
 */
export function summarizeTiles(tiles, startTime, endTime) {
  const isMeasured = (/** @type {number} */ time) => time >= startTime && time < endTime;
  const classified = tiles.map(classifyFrames);
  const totals = { stillMs: 0, fallbackMs: 0, heightMs: 0, changeCount: 0 };
  for (const { advancingFrames } of classified) {
    let previous = { time: -Infinity, height: 0 };
    for (const frame of [...advancingFrames.filter(({ time }) => time < endTime), { time: endTime, height: 0 }]) {
      const shownMs = Math.max(0, frame.time - Math.max(previous.time, startTime));
      const wasFallback = previous.height < MIN_SHARP_HEIGHT;
      if (frame.time - previous.time > STILL_THRESHOLD_MS) totals.stillMs += shownMs;
      if (wasFallback) totals.fallbackMs += shownMs;
      if (isMeasured(frame.time) && wasFallback !== frame.height < MIN_SHARP_HEIGHT) totals.changeCount++;
      totals.heightMs += previous.height * shownMs;
      previous = frame;
    }
  }
  const frames = classified.flatMap(({ advancingFrames }) => advancingFrames).filter(({ time }) => isMeasured(time));
  const rewindCount = classified.flatMap(({ rewindTimes }) => rewindTimes).filter(isMeasured).length;
  const listLipSync = (/** @type {typeof frames} */ selected) =>
    selected.flatMap(({ delayMs, audioDelayMs }) => (audioDelayMs ? delayMs - audioDelayMs : []));
  const lipSync = listLipSync(frames);
  const tileMs = tiles.length * (endTime - startTime);
  const roundValue = (/** @type {number} */ value) => Number(value.toFixed(2));
  return {
    'still %': roundValue((100 * totals.stillMs) / tileMs),
    'rewinds a minute': roundValue((60_000 * rewindCount) / tileMs),
    'wrong or unreadable frames': tiles
      .flat()
      .filter(({ time, captureTime }) => isMeasured(time) && captureTime === undefined).length,
    'fallback %': roundValue((100 * totals.fallbackMs) / tileMs),
    'fallback changes a minute': roundValue((60_000 * totals.changeCount) / tileMs),
    'mean height': Math.round(totals.heightMs / tileMs),
    'frames a second': roundValue((1000 * frames.length) / tileMs),
    'delay ms, p50 / p95': formatPercentiles(
      frames.map(({ delayMs }) => delayMs),
      0.5,
      0.95,
    ),
    'lip sync ms, p5 / p50 / p95': formatPercentiles(lipSync, 0.05, 0.5, 0.95),
    'the same in first turns': formatPercentiles(
      listLipSync(frames.filter(({ turnIndex }) => turnIndex === 0)),
      0.05,
      0.5,
      0.95,
    ),
    'lip sync within 100 ms %': roundValue(
      (100 * lipSync.filter((offsetMs) => Math.abs(offsetMs) <= MAX_LIP_SYNC_MS).length) / lipSync.length,
    ),
  };
}
