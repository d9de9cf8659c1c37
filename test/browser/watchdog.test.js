import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { SMALL_CAMERA, launchChromium, launchFirefox } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';
import { Link } from './harness/link.js';
import { waitUntil } from './harness/process.js';

/** Applies WebKit's differences to Chromium: no candidate has an address, and before version 18 URL.parse is absent. */
function emulateWebKit() {
  Reflect.deleteProperty(URL, 'parse');
  Reflect.deleteProperty(RTCIceTransport.prototype, 'getSelectedCandidatePair');
  const { getStats } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.getStats = async function () {
    const entries = [...(await getStats.call(this))];
    return new Map(entries.map(([id, stats]) => [id, { ...stats, address: undefined }]));
  };
}

/** @param {Client} client */
async function hideTab({ identity, page }) {
  await page.evaluate(() => void window.open('about:blank'));
  await waitUntil(`the tab of ${identity} is hidden`, () => page.evaluate(() => document.hidden));
}

test('hidden, silent tabs rejoin within 1 s, and keep their peer connections', async (context) => {
  const firefox = await launchFirefox(context);
  const cluster = await Cluster.start(context);
  const call = new Call(cluster);
  const chromium = await launchChromium(context, SMALL_CAMERA, [], { isThrottled: true });
  await call.addClient(chromium, 'chromium', { sources: ['camera'] });
  await call.addClient(firefox, 'firefox', { sources: [] });
  const meetingLink = await cluster.fetchMeetingLink(call.room, 'webkit');
  const webKit = await Client.open(chromium, 'webkit', meetingLink, { sources: [] });
  await webKit.page.evaluate(emulateWebKit);
  call.clients.push(await webKit.join());
  await cluster.waitUntilProtected(call.room, call.clients.length);
  for (const client of call.clients) await hideTab(client);
  // This outlasts the video timeout.
  await sleep(3500);
  for (const client of call.clients) assert.deepEqual(await client.getEvents('reconnecting'), [], client.identity);
  const timerDelayMs = await webKit.page.evaluate(async () => {
    const startTime = performance.now();
    for (let count = 0; count < 2; count++) await new Promise((resolve) => setTimeout(resolve, 10));
    return performance.now() - startTime;
  });
  assert.ok(timerDelayMs > 900, `two timers took ${timerDelayMs} ms, so the tab is not throttled`);

  const nodes = cluster.processes.filter(({ role }) => role === 'sfu');
  const faultTime = Date.now();
  for (const { pid } of nodes) process.kill(pid, 'SIGSTOP');
  await sleep(1300);
  for (const { pid } of nodes) process.kill(pid, 'SIGCONT');
  for (const client of call.clients) {
    await waitUntil(`${client.identity} has rejoined`, async () => (await client.getEvents('reconnected')).length > 0);
    const notice = (await client.page.evaluate(() => probe.events)).find(({ name }) => name === 'reconnecting');
    const summary = `${client.identity} rejoined after ${(notice?.time ?? Infinity) - faultTime} ms`;
    context.diagnostic(summary);
    assert.ok(notice?.detail === 'media-silence' && notice.time - faultTime <= 1000, summary);
  }
  await call.assertUninterrupted();
});

test('browsers read from the beacon that a sender has not followed a takeover', async (context) => {
  const firefox = await launchFirefox(context);
  const cluster = await Cluster.start(context);
  const call = new Call(cluster);
  const chromium = await launchChromium(context);
  const link = await Link.start(context, cluster.mediaAddresses, {});
  await call.addClient(chromium, 'speaker', { link, sources: ['microphone'] });
  const listeners = [
    await call.addClient(chromium, 'chromium', { sources: [] }),
    await call.addClient(firefox, 'firefox', { sources: [] }),
  ];
  const owner = await cluster.waitUntilProtected(call.room, call.clients.length);
  await link.setConditions({ loss: 1 });
  // A sender that is lost without a failure causes no rejoin.
  await sleep(2500);
  for (const client of listeners) assert.deepEqual(await client.getEvents('reconnecting'), [], client.identity);
  cluster.failProcess(owner, 'SIGKILL');
  await sleep(4000);
  for (const client of listeners) {
    assert.deepEqual(await client.getEvents('reconnecting'), ['media-silence'], client.identity);
    assert.deepEqual(await client.page.evaluate(() => [probe.room.state, probe.connections.length]), ['connected', 1]);
  }
});
