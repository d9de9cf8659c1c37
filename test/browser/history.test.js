import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';
import { waitUntil } from './harness/process.js';

test('the meeting page joins after the Back button has restored it', async (context) => {
  const [cluster, chromium] = await Promise.all([Cluster.start(context), launchChromium(context)]);
  const page = await chromium.newPage();
  await page.goto(`${await cluster.fetchMeetingLink('standup', 'ada')}&microphone=off&camera=off`);
  await page.waitForSelector('#prejoin:not([hidden])');
  await page.evaluate(() => (document.body.dataset.isFirstLoad = 'true'));
  await page.goto(`${cluster.gatewayUrls[0]}/sdk/index.js`);
  await page.evaluate(() => void setTimeout(() => history.back()));
  // A navigation can interrupt the evaluation.
  await waitUntil('the pre-join screen has loaded again', () =>
    page.$('body:not([data-is-first-load]) #prejoin:not([hidden])').catch(() => null),
  );
  await page.click('#join-button');
  await page.waitForSelector('#call:not([hidden])');
});

test('the meeting page leaves its room when Firefox navigates to another page', async (context) => {
  const [cluster, firefox] = await Promise.all([Cluster.start(context), launchFirefox(context)]);
  const call = new Call(cluster);
  const observer = await call.addClient(firefox, 'ada', { sources: [] });
  const { page } = await call.addClient(firefox, 'bob', { sources: [] });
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
  await waitUntil('bob has left the roster', getLeaveReason);
  assert.equal(await getLeaveReason(), 'requested');
});
