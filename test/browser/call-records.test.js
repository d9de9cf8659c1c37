import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium, openPage } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';
import { Link } from './harness/link.js';
import { waitUntil } from './harness/process.js';
import { measureStall } from './harness/stalls.js';

/** A node that pauses for this long is rightly taken over. */
const MIN_FAILURE_MS = 300;

test('the status page finds a person, acts on them, and explains their call after its node has failed', async (context) => {
  const markupIdentity = '<img src=x> Zoë';
  const cluster = await Cluster.start(context);
  const call = new Call(cluster);
  const chromium = await launchChromium(context);
  const link = await Link.start(context, cluster.mediaAddresses, { roundTripMs: 60, loss: 0.06 });
  await call.addClient(chromium, 'ada');
  const startTime = Date.now();
  const zoe = await call.addClient(chromium, markupIdentity, { link });
  await call.waitForMedia();
  const fetchRecord = async () => {
    const headers = { Authorization: `Bearer ${cluster.adminToken}` };
    return (await (await fetch(`${cluster.gatewayUrls[0]}/v1/admin/calls?text=zoe`, { headers })).json()).calls[0];
  };
  await waitUntil('the browser has reported its audio', async () => (await fetchRecord())?.call.client?.audioLoss >= 0);
  const owner = await cluster.waitUntilProtected(call.room, 2);
  await zoe.measureGaps(cluster.failProcess(owner, 'SIGKILL'), call.getRemoteTiles(zoe), owner.epoch);
  await call.waitForMedia();

  const page = await openPage(chromium);
  page.on('dialog', (dialog) => void dialog.accept());
  /** @param {string} selector @param {string} text */
  const findText = (selector, text) => page.locator(`${selector} ::-p-text("${text}")`);
  await page.goto(`${cluster.gatewayUrls[0]}/admin/`);
  await page.goto(`${cluster.gatewayUrls[0]}/admin/#token=${cluster.adminToken}`);
  await page.locator('#search').fill(' ZOE standup');
  await findText('#calls', markupIdentity).wait();
  await page.locator('#calls button').click();
  await findText('#member-actions', 'Mute').click();
  await findText('#outcome', 'done').wait();
  await waitUntil('Zoë is muted', async () => (await zoe.getEvents('mutedByServer')).length > 0);
  await findText('#member-actions', 'Make host').click();
  await findText('#members', '(host)').wait();
  await findText('#room-actions', 'Lock').click();
  await findText('#room-actions', 'Unlock').wait();
  assert.equal(new URLSearchParams(new URL(page.url()).hash.slice(1)).get('identity'), markupIdentity);
  await zoe.page.evaluate(() => probe.room.disconnect());
  const endTime = Date.now();
  await findText('#calls', 'ended').wait();
  await findText('#calls', `Server ${owner.name} failed`).wait();
  assert.equal(await page.$('img'), null);
  if (process.env.SCREENSHOT_PATH) await page.screenshot({ path: process.env.SCREENSHOT_PATH, fullPage: true });

  const { reason, call: record } = await fetchRecord();
  const summary = JSON.stringify(record);
  context.diagnostic(summary);
  assert.deepEqual(
    [reason, record.takeovers > 0, record.transport, record.partial],
    ['requested', true, 'udp', false],
    summary,
  );
  let pauseCount = 0;
  for (let time = startTime; time < endTime; time += 1000)
    if (measureStall(time - MIN_FAILURE_MS, time + 1000) >= MIN_FAILURE_MS) pauseCount++;
  assert.ok(record.takeovers <= 1 + pauseCount, `needless takeover after ${pauseCount} stalls of the host: ${summary}`);
  for (const { lossRate } of [record.downlink, record.uplink]) assert.ok(lossRate > 0.03 && lossRate < 0.12, summary);
  assert.ok(record.rttMs >= 60 && record.videoStall !== null && record.client.videoStall !== null, summary);
});
