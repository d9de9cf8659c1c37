import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium, openPage } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';

test('the status page needs a token, and shows a call, its quality and its takeover', async (context) => {
  const markupIdentity = '<img src=x>';
  const call = new Call(await Cluster.start(context));
  const chromium = await launchChromium(context);
  await call.addClient(chromium, 'ada');
  await call.addClient(chromium, markupIdentity);
  await call.waitForMedia();
  await call.assertTakeover(context, 'SIGKILL');

  const page = await openPage(chromium);
  /** @param {string} selector @param {string} text */
  const waitForText = (selector, text) => page.waitForSelector(`${selector} ::-p-text("${text}")`, { visible: true });
  await page.goto(`${call.cluster.gatewayUrls[0]}/admin/`);
  await page.locator('#token').fill('wrong');
  await page.keyboard.press('Enter');
  await waitForText('body', 'not a valid admin token');
  await page.locator('#token').fill(call.cluster.adminToken);
  await page.keyboard.press('Enter');

  await waitForText('#summary', '100%');
  await waitForText('#takeovers', 'failure');
  await page.locator('#rooms button').click();
  await page.locator(`#members ::-p-text("${markupIdentity}")`).click();
  await waitForText('#tiles', 'ada');
  assert.ok(await page.$('#findings li'));
  assert.equal(await page.$('img'), null);
});
