import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchFirefox } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';
import { waitUntil } from './harness/process.js';

const LEAVE_TIMEOUT_MS = 2000;

/** Runs in the page: starts a navigation, cancels it after `beforeunload`, and returns the number of `disconnect` calls. */
async function countDisconnectsAtCancelledNavigation() {
  const room = Reflect.get(globalThis, 'room');
  let callCount = 0;
  room.disconnect = () => callCount++;
  await new Promise((resolve) => {
    addEventListener('beforeunload', resolve, { once: true });
    location.assign('/sdk/index.js');
  });
  stop();
  delete room.disconnect;
  return callCount;
}

test('the meeting page in Firefox', async (context) => {
  const [cluster, firefox] = await Promise.all([Cluster.start(context), launchFirefox(context)]);
  const call = new Call(cluster);
  const observer = await call.addClient(firefox, 'ada', { sources: [] });
  const { page } = await call.addClient(firefox, 'bob', { sources: [] });

  await context.test('leaves at a navigation', async () => {
    await observer.page.evaluate(() => {
      Reflect.get(globalThis, 'room').on(
        'participantDisconnected',
        (/** @type {unknown} */ _, /** @type {string} */ reason) => {
          document.body.dataset.leaveReason = reason;
        },
      );
    });
    await page.goto(`${cluster.gatewayUrls[0]}/sdk/index.js`);
    const getLeaveReason = () => observer.page.evaluate(() => document.body.dataset.leaveReason);
    await waitUntil('bob has left the roster', getLeaveReason, LEAVE_TIMEOUT_MS);
    assert.equal(await getLeaveReason(), 'requested');
  });

  await context.test('does not leave at a cancelled navigation', async () => {
    assert.equal(await observer.page.evaluate(countDisconnectsAtCancelledNavigation), 0);
  });
});
