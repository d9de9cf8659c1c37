import { test } from 'node:test';
import { launchChromium, openPage } from './harness/browsers.js';
import { Cluster } from './harness/cluster.js';
import { waitUntil } from './harness/process.js';

test('the meeting page joins after the Back button has restored it', async (context) => {
  const [cluster, chromium] = await Promise.all([Cluster.start(context), launchChromium(context)]);
  const page = await openPage(chromium);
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
