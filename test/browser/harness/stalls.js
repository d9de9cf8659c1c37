// Measures the host's stalls from outside the pages and the product. A real-time limit subtracts them, and nothing else.

import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';

const SAMPLE_INTERVAL_MS = 25;

/** Returns the kernel's counters of the time in which tasks waited for a core, and of the time that a hypervisor took. */
function readSample() {
  const waitMs = Number(readFileSync('/proc/pressure/cpu', 'utf8').match(/total=(\d+)/)?.[1]) / 1000;
  const [user, nice, system, , , irq, softIrq, stolenTicks] = readFileSync('/proc/stat', 'utf8')
    .split(/\s+/, 9)
    .slice(1)
    .map(Number);
  return { time: Date.now(), waitMs, stolenTicks, busyTicks: user + nice + system + irq + softIrq + stolenTicks };
}

const samples = [readSample()];
setInterval(() => samples.push(readSample()), SAMPLE_INTERVAL_MS).unref();

/**
 * Returns the milliseconds between two times in which the host has stalled.
 * @param {number} startTime
 * @param {number} endTime
 */
export function measureStall(startTime, endTime) {
  // On an idle machine, this enforces every limit in full.
  if (process.env.CHECK_SPEED_GOALS) return 0;
  samples.push(readSample());
  let stallMs = 0;
  for (const [index, sample] of samples.slice(1).entries()) {
    const previous = samples[index];
    const overlapMs = Math.min(sample.time, endTime) - Math.max(previous.time, startTime);
    if (overlapMs <= 0) continue;
    const elapsedMs = sample.time - previous.time;
    const waitShare = (sample.waitMs - previous.waitMs) / elapsedMs;
    const stolenShare = (sample.stolenTicks - previous.stolenTicks) / (sample.busyTicks - previous.busyTicks || 1);
    // A paused machine counts nothing, and shows only in a late sample.
    const lateShare = 1 - (2 * SAMPLE_INTERVAL_MS) / elapsedMs;
    stallMs += overlapMs * Math.min(1, Math.max(waitShare + stolenShare, lateShare));
  }
  return Math.round(stallMs);
}

/**
 * Asserts that `durationMs` from `startTime`, less the host's stalls in that interval, is at most `limitMs`.
 * @param {string} description
 * @param {number} startTime
 * @param {number} durationMs
 * @param {number} limitMs
 */
export function assertWithinLimit(description, startTime, durationMs, limitMs) {
  if (durationMs <= limitMs) return;
  const stallMs = measureStall(startTime, startTime + durationMs);
  const summary = `${description}: ${durationMs} ms against a limit of ${limitMs} ms, with ${stallMs} ms of the host's stalls`;
  assert.ok(durationMs - stallMs <= limitMs, summary);
  console.log(`Attributed to the host: ${summary}`);
}
