import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';

/** The new owner has appointed a further standby by then, and offers it to the clients only after 500 ms. */
const SECOND_FAILURE_DELAY_MS = 300;

/**
 * Kills a room's owner, and shortly afterwards its first `standbyCount` standbys.
 * @param {import('node:test').TestContext} context
 * @param {number} standbyCount
 */
async function checkSuccessiveFailures(context, standbyCount) {
  const cluster = await Cluster.start(context, '--sfus', '4');
  const call = new Call(cluster);
  await call.addClient(await launchChromium(context), 'chromium');
  await call.addClient(await launchFirefox(context), 'firefox');
  await call.waitForMedia();

  const owner = await cluster.waitUntilProtected(call.room, 2);
  const standbys = (await cluster.waitForStandbys(call.room, 2)).slice(0, standbyCount);
  cluster.failProcess(owner, 'SIGKILL');
  await sleep(SECOND_FAILURE_DELAY_MS);
  const [faultTime] = standbys.reverse().map((standby) => cluster.failProcess(standby, 'SIGKILL'));
  for (const client of call.clients) {
    const { audioMs, videoSlotMs } = await client.measureGaps(faultTime, call.getRemoteTiles(client));
    const summary = `${client.identity}'s audio gap is ${audioMs} ms, video gap ${videoSlotMs} ms`;
    context.diagnostic(summary);
    assert.ok(audioMs <= 1000 && videoSlotMs <= 3000, summary);
  }
  await call.waitForMedia();
  await call.assertUninterrupted();
}

test('the second standby continues the sessions without a new offer', (context) => checkSuccessiveFailures(context, 1));

test('a standby that no client has been offered continues the sessions by an ICE restart', (context) =>
  checkSuccessiveFailures(context, 2));
