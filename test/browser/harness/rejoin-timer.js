/** @import { TestContext } from 'node:test' */
/** @import { Client } from './client.js' */
import assert from 'node:assert/strict';
import { waitUntil } from './process.js';
import { CHECKS_SPEED_GOALS } from './stalls.js';

/** Promise 3. */
const MAX_REQUEST_DELAY_MS = 1000;

/**
 * Runs in the page: measures the time from the last sign of life to the next rejoin request, on a clock that omits the
 * host's delays. Each of its ticks takes the path of the watchdog's own loop, a timer of the SDK's worker and
 * then a getStats call, and counts as the timer's nominal delay.
 * @param {'packets' | 'speech'} signOfLife Any packet, or else a packet of an audio slot or the first of a new owner.
 */
async function startRejoinTimer(signOfLife) {
  const TICK_MS = 50;
  const BEACON_SSRC_OFFSET = 15;
  const STATS_TIMEOUT_MS = 3000;
  const worker = probe.watchdogWorker;
  if (!worker && document.hidden) throw new Error('the watchdog of a hidden tab has no worker');
  const waitForTick = () =>
    new Promise((resolve) => {
      if (!worker) return void setTimeout(resolve, TICK_MS);
      worker.addEventListener('message', function handleMessage({ data }) {
        if (data.timerId !== 'probe') return;
        worker.removeEventListener('message', handleMessage);
        resolve(undefined);
      });
      worker.postMessage({ timerId: 'probe', delayMs: TICK_MS });
    });
  const readCounters = async () => {
    // Firefox never settles a small share of the requests.
    const timeout = new Promise((_, reject) => setTimeout(reject, STATS_TIMEOUT_MS));
    /** @type {Record<string, any>[]} */
    const entries = [...(await Promise.race([probe.room.getStats(), timeout])).values()];
    if (signOfLife === 'packets') return entries.reduce((sum, { bytesReceived = 0 }) => sum + bytesReceived, 0);
    return entries
      .filter(({ type, kind }) => type === 'inbound-rtp' && kind === 'audio')
      .reduce((sum, { ssrc, packetsReceived }) => sum + (ssrc % 128 === BEACON_SSRC_OFFSET ? 1 : packetsReceived), 0);
  };

  // A rejoin that is in progress would repeat its request, and start no other.
  while (probe.room.state !== 'connected') await waitForTick();
  const requestIndex = probe.rejoinTimes.length;
  const timer = { elapsedMs: 0, getRequestTime: () => probe.rejoinTimes[requestIndex] };
  void (async () => {
    for (let previousCounters = -1; ;) {
      await waitForTick();
      const counters = await readCounters().catch(() => undefined);
      if (timer.getRequestTime()) return;
      if (counters === undefined) continue;
      timer.elapsedMs = counters === previousCounters ? timer.elapsedMs + TICK_MS : 0;
      previousCounters = counters;
    }
  })();
  return timer;
}

/**
 * Injects a fault, and asserts that each client sends a rejoin request within promise 3's limit.
 * @param {TestContext} context
 * @param {Client[]} clients
 * @param {'packets' | 'speech'} signOfLife What the fault stops.
 * @param {() => unknown} injectFault
 */
export async function assertRejoinRequests(context, clients, signOfLife, injectFault) {
  const timers = await Promise.all(clients.map(({ page }) => page.evaluateHandle(startRejoinTimer, signOfLife)));
  await injectFault();
  const faultTime = Date.now();
  for (const [index, { identity }] of clients.entries()) {
    const { elapsedMs, requestTime } = await waitUntil(`${identity} has sent a rejoin request`, () =>
      timers[index].evaluate(({ elapsedMs, getRequestTime }) => {
        const requestTime = getRequestTime();
        return requestTime ? { elapsedMs, requestTime } : undefined;
      }),
    );
    const delayMs = requestTime - faultTime;
    const summary = `${identity} sent its request after ${elapsedMs} ms of timers, and ${delayMs} ms after the fault`;
    context.diagnostic(summary);
    assert.ok(elapsedMs < MAX_REQUEST_DELAY_MS, summary);
    if (CHECKS_SPEED_GOALS) assert.ok(delayMs <= MAX_REQUEST_DELAY_MS, summary);
  }
}
