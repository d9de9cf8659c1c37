import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Watchdog } from '../../web/sdk/watchdog.js';

const POLL_INTERVAL_MS = 100;
const SILENCE_START_MS = 2000;

/**
 * Runs a session that falls silent, and returns how long after that it rejoins, or undefined.
 * @param {{silenceMs?: number, linkOutageMs?: number, ownerLifetimeMs?: number, hasReports?: boolean}} scenario
 */
function getRejoinDelay({ silenceMs = Infinity, linkOutageMs = 0, ownerLifetimeMs = 0, hasReports = false }) {
  let isPingPending = false;
  const watchdog = new Watchdog(0, () => (isPingPending = true));
  for (let now = 0; now < 20_000; now += POLL_INTERVAL_MS) {
    const elapsedMs = now - SILENCE_START_MS;
    if (isPingPending && elapsedMs >= linkOutageMs) {
      isPingPending = false;
      watchdog.handleSignalling(now, { ownerAlive: elapsedMs < ownerLifetimeMs });
    }
    const hasReceivedMedia = elapsedMs <= 0 || elapsedMs >= silenceMs;
    const sample = {
      isConnected: true,
      hasFailed: false,
      hasReceived: hasReceivedMedia || hasReports,
      hasReceivedMedia,
    };
    if (watchdog.checkSample(sample, now) === 'media-silence') return elapsedMs;
  }
  return undefined;
}

for (const [name, scenario, expected] of /** @type {const} */ ([
  ['rejoins within 1 s of a node failure', {}, 800],
  ['waits out a takeover', { silenceMs: 700 }, undefined],
  ["waits out an outage of the client's link", { silenceMs: 5200, linkOutageMs: 5000 }, undefined],
  ['rejoins if only signalling returns from an outage', { linkOutageMs: 5000 }, 5300],
  ['waits longer while the owner is alive', { ownerLifetimeMs: Infinity }, 6000],
  ['keeps an idle session', { hasReports: true, ownerLifetimeMs: Infinity }, undefined],
  ['leaves an owner that sends but does not receive', { hasReports: true }, 900],
  ['stops waiting when the owner dies', { ownerLifetimeMs: 2000 }, 2100],
])) {
  test(`the watchdog ${name}`, () => assert.equal(getRejoinDelay(scenario), expected));
}

test('the watchdog abandons a session that never connects', () => {
  const watchdog = new Watchdog(0, assert.fail);
  const sample = { isConnected: false, hasFailed: false, hasReceived: false, hasReceivedMedia: false };
  assert.equal(watchdog.checkSample(sample, 4000), 'healthy');
  assert.equal(watchdog.checkSample(sample, 8000), 'connect-failure');
});

test('the watchdog ignores a report that the previous owner is alive', () => {
  const watchdog = new Watchdog(0, () => {});
  const silence = { isConnected: true, hasFailed: false, hasReceived: false, hasReceivedMedia: false };
  watchdog.checkSample(silence, 0);
  watchdog.handleTakeover(0, 2);
  watchdog.handleSignalling(500, { ownerAlive: true, epoch: 1 });
  assert.equal(watchdog.checkSample(silence, 800), 'media-silence');
});
