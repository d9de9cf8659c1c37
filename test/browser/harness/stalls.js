// On a starved host, media is late and the SDK rejoins for good reason. Every check that a stall can fail goes through
// this module, which measures the stalls. journal/replaced-tests-browser.md has the design.

/** @import { Client } from './client.js' */
import assert from 'node:assert/strict';

/** @typedef {{time: number, durationMs: number}} Stall `time` is its end. */

/** Enforces every real-time limit, whatever the stalls. Set it on an idle machine, to check speed. */
export const CHECKS_SPEED_GOALS = Boolean(process.env.CHECK_SPEED_GOALS);

export const STALL_METER = { intervalMs: 20, minLatenessMs: 30 };
/** Stalls of this total can delay media past a limit, or cause a rejoin: the SDK's margin is 100 ms. */
export const MINOR_STALL = { totalMs: 50, lookbackMs: 2000 };
/** Stalls of this total can cost a session or a standby, whose timeouts are 600 ms to 5 s. */
export const MAJOR_STALL = { totalMs: 500, lookbackMs: 6000 };

/** @type {Stall[]} Those of the test's own process. */
const processStalls = [];
let previousTickTime = Date.now();
setInterval(() => {
  const time = Date.now();
  const durationMs = time - previousTickTime - STALL_METER.intervalMs;
  if (durationMs >= STALL_METER.minLatenessMs) processStalls.push({ time, durationMs });
  previousTickTime = time;
}, STALL_METER.intervalMs).unref();

/**
 * Returns the highest total of the stalls that the test's process, or the page of one client, had in an interval.
 * @param {Client[]} clients
 * @param {number} startTime
 * @param {number} endTime
 */
async function measureStalls(clients, startTime, endTime) {
  const pageStalls = await Promise.all(clients.map(({ page }) => page.evaluate(() => probe.stalls)));
  const sumOverlaps = (/** @type {Stall[]} */ stalls) =>
    stalls.reduce(
      (sum, { time, durationMs }) =>
        sum + Math.max(0, Math.min(time, endTime) - Math.max(time - durationMs, startTime)),
      0,
    );
  return Math.max(...[processStalls, ...pageStalls].map(sumOverlaps));
}

/**
 * Fails with `message` unless the host has stalled between `startTime`, less the lookback, and `endTime`.
 * @param {Client[]} clients
 * @param {{totalMs: number, lookbackMs: number}} threshold
 * @param {string} message Describes what only a stall may cause.
 * @param {number} startTime
 */
export async function assertCausedByStall(clients, { totalMs, lookbackMs }, message, startTime, endTime = startTime) {
  const stallMs = await measureStalls(clients, startTime - lookbackMs, endTime);
  const summary = `${message}; the host stalled for ${stallMs} ms of the preceding ${endTime - startTime + lookbackMs} ms`;
  assert.ok(!CHECKS_SPEED_GOALS && stallMs >= totalMs, summary);
  console.log(`Attributed to the host: ${summary}`);
}
