/** @import { DecodedFrame } from '../../web/sdk/frame-selector.js' */
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { FrameSelector } from '../../web/sdk/frame-selector.js';

/**
 * Each frame is the time of its arrival or display, and its capture time, in milliseconds.
 * @type {({name: string} & Record<'sharp' | 'fallback' | 'shownSharp' | 'shownFallback', number[][]>)[]}
 */
const vectors = JSON.parse(
  readFileSync(new URL('../../protocol/testdata/frame-selection.json', import.meta.url), 'utf8'),
);

for (const vector of vectors) {
  test(vector.name, () => {
    /** @type {DecodedFrame[]} */
    const frames = /** @type {const} */ (['sharp', 'fallback'])
      .flatMap((stream) => vector[stream].map(([arrivalTime, captureTime]) => ({ stream, arrivalTime, captureTime })))
      .sort((a, b) => a.arrivalTime - b.arrivalTime);
    /** @type {Record<DecodedFrame['stream'], number[][]>} */
    const shown = { sharp: [], fallback: [] };
    let now = 0;
    let discardedCount = 0;
    const selector = new FrameSelector(
      ({ stream, captureTime }) => shown[stream].push([now, captureTime]),
      () => discardedCount++,
    );
    const runTimersUntil = (/** @type {number} */ endTime) => {
      while (selector.getDeadline() < endTime) {
        now = Math.max(now, selector.getDeadline());
        selector.handleTimer(now);
      }
      now = endTime;
    };
    for (const frame of frames) {
      runTimersUntil(frame.arrivalTime);
      selector.handleFrame(frame);
    }
    runTimersUntil(Infinity);
    assert.deepEqual(shown, { sharp: vector.shownSharp, fallback: vector.shownFallback });
    assert.equal(shown.sharp.length + shown.fallback.length + discardedCount, frames.length);
  });
}

test(
  'a sharp stream that plays 1.5 s behind its fallback is shown',
  { todo: 'a fallback frame waits for at most 1 s' },
  () => {
    let shownStream = '';
    const selector = new FrameSelector(
      ({ stream }) => (shownStream = stream),
      () => {},
    );
    for (let now = 0; now < 10_000; now += 100) {
      selector.handleFrame({ stream: 'fallback', captureTime: now, arrivalTime: now });
      selector.handleFrame({ stream: 'sharp', captureTime: now - 1500, arrivalTime: now });
    }
    assert.equal(shownStream, 'sharp');
  },
);
