/** @import { Page } from 'puppeteer-core' */
import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { test } from 'node:test';
import { launchChromium, openPage } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';
import { Link } from './harness/link.js';
import { buildCommand, waitUntil } from './harness/process.js';
import { joinWithoutMedia } from './harness/signalling-member.js';

/**
 * Waits until the text of an element matches, and makes the page refresh meanwhile.
 * @param {Page} page
 * @param {string} selector
 * @param {RegExp} pattern
 */
async function waitForText(page, selector, pattern) {
  let actual = '';
  await waitUntil(`${selector} matches ${pattern}`, async () => {
    actual = await page.$eval(selector, (element) => {
      document.dispatchEvent(new Event('visibilitychange'));
      return /** @type {HTMLElement} */ (element).innerText.replace(/\s+/g, ' ');
    });
    return pattern.test(actual);
  }).catch((error) => assert.fail(`${error.message}; actual: ${actual}`));
}

test('the status page shows each figure right or unknown during faults', async (context) => {
  const cluster = await Cluster.start(context, '--sfus', '2', '--stores', '3');
  const call = new Call(cluster);
  const chromium = await launchChromium(context);
  const link = await Link.start(context, cluster.mediaAddresses, { up: [[0, 150]] });
  await call.addClient(chromium, 'ada', { link });
  await joinWithoutMedia(context, cluster, call.room, 'bot');
  const page = await openPage(chromium);
  await page.setViewport({ width: 800, height: 300 });
  /** @param {string} token */
  const submitToken = async (token) => {
    await page.locator('#token').fill(token);
    await page.keyboard.press('Enter');
  };

  const tokenArguments = ['token', '--admin', '--ttl', '1s', '--secrets.token-key-files', cluster.tokenKeyFile];
  const expiringToken = String(execFileSync(buildCommand('cmd/steadycall'), tokenArguments)).trim();
  await page.goto(`${cluster.gatewayUrls[0]}/admin/`);
  await submitToken('ab’c');
  await waitForText(page, '#error', /not a valid admin token/);
  await page.reload();
  await submitToken(expiringToken);
  await waitForText(page, '#error', /has expired/);
  await submitToken(`“${cluster.adminToken}”`);
  await waitForText(page, '#summary', /2 of 2 Rooms 1 Members 2 Protected members 100% \(1 of 1\)/);

  await page.locator('#rooms button').click();
  await waitUntil('the members are in view', async () => (await page.$('#members button'))?.isIntersectingViewport());
  await page.locator('#members ::-p-text("ada")').click();
  await waitForText(page, '#findings', /The uplink, estimated at [1-3]?\d\d kbps, limits/);

  const owner = await cluster.waitUntilProtected(call.room, 1);
  const [standby] = cluster.processes.filter((other) => other.role === 'sfu' && other.pid !== owner.pid);
  cluster.failProcess(standby, 'SIGTERM');
  await waitForText(page, '#nodes', /down after a drain unknown/);
  await waitForText(page, '#summary', /1 of 2 Rooms 1 Members 2 Protected members 0% \(0 of 1\)/);

  const [gateway] = cluster.processes.filter(({ url }) => url === cluster.gatewayUrls[0]);
  process.kill(gateway.pid, 'SIGSTOP');
  await waitForText(page, '#summary', /Nodes up unknown Rooms unknown Members unknown Protected members unknown/);
  await waitForText(page, '#findings', /^unknown$/);
  process.kill(gateway.pid, 'SIGCONT');
  await waitForText(page, '#summary', /1 of 2 Rooms 1/);

  const [firstStore, ...otherStores] = cluster.processes.filter(({ role }) => role === 'store');
  await waitForText(page, '#store-members', /^Member State( \S+ up){3}$/);
  cluster.failProcess(firstStore, 'SIGKILL');
  await waitForText(page, '#store-members', /^Member State( \S+ up)* \S+ down, or without a quorum( \S+ up)*$/);
  for (const store of otherStores) cluster.failProcess(store, 'SIGKILL');
  await waitForText(page, '#summary', /1 of 2 Rooms unknown Members unknown/);
  await waitForText(page, '#error', /Cannot read the rooms/);
  cluster.failProcess(owner, 'SIGKILL');
  await waitForText(page, '#summary', /0 of 2 Rooms unknown Members unknown Protected members unknown/);
});

test('the status page counts no member as protected whom the standby cannot reach', async (context) => {
  const cluster = await Cluster.start(context, '--sfus', '2');
  const call = new Call(cluster);
  const chromium = await launchChromium(context);
  await joinWithoutMedia(context, cluster, call.room, 'bot');
  const owner = await cluster.waitUntilProtected(call.room, 0);
  const link = await Link.start(context, [String(owner.mediaAddress)], {});
  const deadLink = await Link.start(context, cluster.mediaAddresses, { loss: 1 });
  link.addresses = { ...deadLink.addresses, ...link.addresses };
  await call.addClient(chromium, 'ada', { link });
  const page = await openPage(chromium);
  await page.goto(`${cluster.gatewayUrls[0]}/admin/#token=${cluster.adminToken}`);
  await waitForText(page, '#rooms', /sfu-\d sfu-\d/);
  await waitForText(page, '#summary', /Protected members 0% \(0 of 1\)/);
});
