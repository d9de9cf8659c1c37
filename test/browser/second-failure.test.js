import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';

/** The earliest time of the second failure, which also waits for the first takeover. */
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

  await cluster.waitForStandbys(call.room, 2);
  const owner = await call.waitUntilProtected();
  await call.withholdNegotiation();
  const firstFault = { name: 'first failure', time: cluster.failProcess(owner, 'SIGKILL'), epoch: owner.epoch };
  await Promise.all([
    sleep(SECOND_FAILURE_DELAY_MS),
    ...call.clients.map((client) => call.waitForNewOwner(client, firstFault)),
  ]);

  // The first two are the former standbys. The clients have had no offer with the third.
  const holders = await cluster.waitForHolders(call.room, 2);
  const [time] = holders
    .slice(0, standbyCount)
    .reverse()
    .map((holder) => cluster.failProcess(holder, 'SIGKILL'));
  await Promise.all(
    call.clients.map(async (client) => {
      // This discards the offer that lists the third node, and admits that node's own.
      if (standbyCount === 2) await client.releaseNegotiation(time);
      await call.assertRecovery(context, client, {
        name: 'second failure',
        time,
        epoch: holders[standbyCount - 1].epoch,
      });
    }),
  );
  await call.waitForMedia();
  await call.assertUninterrupted();
}

test('the second standby continues the sessions without a new offer', (context) => checkSuccessiveFailures(context, 1));

test('a standby that no client has been offered continues the sessions by an ICE restart', (context) =>
  checkSuccessiveFailures(context, 2));
