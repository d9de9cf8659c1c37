import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';
import { joinWithoutMedia } from './harness/signalling-member.js';
import { Link } from './harness/link.js';
import { buildCommand, waitUntil } from './harness/process.js';

const TOKEN_LIFETIME_SECONDS = 8;

test('a call outlives its token', async (context) => {
  const cluster = await Cluster.start(context, '--sfus', '5');
  const call = new Call(cluster);
  const chromium = await launchChromium(context);
  const link = await Link.start(context, cluster.mediaAddresses, { roundTripMs: 60 });
  const peer = await call.addClient(chromium, 'peer');

  const token = execFileSync(
    buildCommand('cmd/steadycall'),
    [
      'token',
      '--room',
      call.room,
      '--identity',
      'guest',
      '--name',
      'guest',
      '--ttl',
      `${TOKEN_LIFETIME_SECONDS}s`,
      '--secrets.token-key-files',
      cluster.tokenKeyFile,
    ],
    { encoding: 'utf8' },
  ).trim();
  const expiry = sleep(1000 * (TOKEN_LIFETIME_SECONDS + 1));
  const meetingLink = `${cluster.gatewayUrls[0]}/#token=${token}&gateways=${cluster.gatewayUrls}`;
  const guest = await (await Client.open(chromium, 'guest', meetingLink, { link })).join();
  call.clients.push(guest);
  await call.waitForMedia();
  await expiry;

  await context.test('a new join with the token is refused as expired', async () => {
    const { page } = await Client.open(chromium, 'guest', meetingLink, { sources: [] });
    await page.locator('#join-button').click();
    await page.waitForSelector('#ended-title::-p-text(This meeting link has expired)');
    await page.close();
  });

  await context.test('heavy loss, a collapsed link and an outage keep the peer connection', async () => {
    await link.setConditions({
      roundTripMs: 60,
      loss: 0.15,
      down: [
        [0, 5000],
        [2000, 100],
        [5000, 0],
        [7000, 5000],
      ],
    });
    await sleep(8000);
    await link.setConditions({ roundTripMs: 60 });
    await call.waitForMedia();
    await call.assertUninterrupted();
  });

  await context.test('a gateway failure loses and repeats no roster event or data message', async () => {
    const gateway = cluster.processes.find(({ url }) => url === cluster.gatewayUrls[0]);
    assert.ok(gateway);
    const faultTime = cluster.failProcess(gateway, 'SIGSTOP');
    const deliveries = [guest, peer].map(({ page }) =>
      page.evaluate(() => Promise.all(['1', '2', '3'].map((text) => probe.room.sendData(text)))),
    );
    const sendAsVisitor = await joinWithoutMedia(context, cluster, call.room, 'visitor');
    await joinWithoutMedia(context, cluster, call.room, 'latecomer');
    sendAsVisitor({ leave: {} });
    await guest.page.waitForSelector('#reconnecting:not([hidden])');
    await Promise.all(deliveries);
    await waitUntil(
      'the guest has caught up',
      async () => (await guest.getEvents('participantDisconnected')).length > 0,
    );

    assert.deepEqual(await guest.getEvents('participantConnected'), ['peer', 'visitor', 'latecomer']);
    assert.deepEqual(await guest.getEvents('participantDisconnected'), ['visitor requested']);
    for (const client of call.clients) {
      await waitUntil('the messages have arrived', async () => (await client.getEvents('dataReceived')).length >= 3);
      assert.deepEqual(await client.getEvents('dataReceived'), ['1', '2', '3']);
    }
    assert.ok(
      (await guest.getFrames('peer/camera', faultTime)).some(
        ({ time }) => time > faultTime + 1000 && time < faultTime + 2000,
      ),
      'video plays meanwhile',
    );
    await call.assertUninterrupted();
  });

  await context.test('a node failure needs no new token', (subtest) => call.assertTakeover(subtest, 'SIGKILL'));

  await context.test("a change of the client's address keeps the member", async () => {
    await link.rebind();
    await sleep(1000);
    await call.waitForMedia();
    assert.deepEqual(await peer.getEvents('participantDisconnected'), ['visitor requested']);
  });

  await context.test('the clients rejoin when the owner and its standbys die together', async () => {
    const owner = await cluster.waitUntilProtected(call.room, 2);
    const standbys = await cluster.waitForStandbys(call.room, 2);
    const faultTime = cluster.failProcess(owner, 'SIGKILL');
    for (const standby of standbys) cluster.failProcess(standby, 'SIGKILL');
    for (const client of call.clients) {
      context.diagnostic(
        `rejoin of ${client.identity}: ${JSON.stringify(await client.measureGaps(faultTime, call.getRemoteTiles(client)))}`,
      );
      const events = await client.page.evaluate(() => probe.events);
      const delayMs =
        (events.find(({ name, time }) => name === 'reconnecting' && time >= faultTime)?.time ?? Infinity) - faultTime;
      assert.ok(delayMs <= 1000, `${client.identity} decided to rejoin after ${delayMs} ms`);
    }
    await call.waitForMedia();
    assert.deepEqual(await peer.getEvents('participantDisconnected'), ['visitor requested']);
  });
});
