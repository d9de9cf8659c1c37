import assert from 'node:assert/strict';
import { test } from 'node:test';
import { computeStall } from '../browser/experiments/smoothness.js';

const DURATION_MS = 10_000;
const frameTimes = Array.from({ length: 100 }, (_, index) => 100 * index);

test('a gap over 200 ms counts whole', () => {
  const tile = {
    frameTimes: frameTimes.filter((time) => time !== 500 && (time <= 2000 || time >= 3000)),
    pauseChanges: [],
  };
  assert.equal(computeStall([tile], [[0, 5000]], DURATION_MS).stalledShare, 0.1);
});

test('a paused tile counts as stalled only if the link could carry it', () => {
  const tiles = [
    { frameTimes, pauseChanges: [] },
    { frameTimes: [], pauseChanges: [{ time: 0, isPaused: true }] },
  ];
  assert.deepEqual(computeStall(tiles, [[0, 300]], DURATION_MS), { stalledShare: 0, pausedShare: 0.5 });
  assert.deepEqual(computeStall(tiles, [[0, 600]], DURATION_MS), { stalledShare: 0.5, pausedShare: 0.5 });
});
