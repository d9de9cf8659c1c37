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
import { assertRejoinRequests } from './harness/rejoin-timer.js';

const TOKEN_LIFETIME_SECONDS = 8;

test('a call outlives its token', async (context) => {
  const cluster = await Cluster.start(context, '--sfus', '5');
  const call = new Call(cluster);
  const chromium = await launchChromium(context);
  const link = await Link.start(context, cluster.mediaAddresses, { roundTripMs: 60 });
  const peer = await call.addClient(chromium, 'peer');

  // The page's start can outlast the token, so the page opens with another.
  const guest = await Client.open(
    chromium,
    'guest',
    `${cluster.gatewayUrls[0]}/#token=${await cluster.fetchToken(call.room, 'guest')}&gateways=${cluster.gatewayUrls}`,
    { link },
  );
  await guest.waitForPreview();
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
  await guest.page.evaluate((expiringToken) => {
    const connect = probe.room.connect.bind(probe.room);
    /** @type {(urls: string[], token: string, options: object) => Promise<void>} */
    probe.room.connect = (urls, _, options) => connect(urls, expiringToken, options);
    /** @type {HTMLElement} */ (document.querySelector('#join-button')).click();
  }, token);
  await guest.page.waitForSelector('#call:not([hidden])');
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
    const banner = await guest.page.evaluateHandle(() => {
      const element = /** @type {HTMLElement} */ (document.querySelector('#reconnecting'));
      const state = { wasShown: false };
      new MutationObserver(() => (state.wasShown ||= !element.hidden)).observe(element, { attributes: true });
      return state;
    });
    // The guest has left its first gateway if that has stalled.
    const socketUrl = await guest.waitUntil('the guest has one connection', () =>
      guest.page.evaluate(() => {
        const sockets = probe.sockets.filter(({ readyState }) => readyState <= WebSocket.OPEN);
        return sockets.length === 1 && probe.room.state === 'connected' ? sockets[0].url : undefined;
      }),
    );
    const gateway = cluster.processes.find(({ url }) => url && new URL(url).host === new URL(socketUrl).host);
    assert.ok(gateway);
    const faultTime = cluster.failProcess(gateway, 'SIGSTOP');
    const deliveries = [guest, peer].map(({ page }) =>
      page.evaluate(() => Promise.all(['1', '2', '3'].map((text) => probe.room.sendData(text)))),
    );
    const sendAsVisitor = await joinWithoutMedia(context, cluster, call.room, 'visitor');
    await joinWithoutMedia(context, cluster, call.room, 'latecomer');
    sendAsVisitor({ leave: {} });
    await guest.waitUntil('the page has shown its banner', () => banner.evaluate(({ wasShown }) => wasShown));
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
    await call.assertVideoGaps(guest, 'peer/camera', faultTime + 1000, faultTime + 2000, 1000);
    await guest.waitForVideo('peer/camera');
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
    await cluster.waitForStandbys(call.room, 2);
    const [owner, ...standbys] = await cluster.waitForHolders(call.room, 2);
    let faultTime = 0;
    await assertRejoinRequests(context, call.clients, () => {
      [faultTime] = [owner, ...standbys].map((node) => cluster.failProcess(node, 'SIGKILL'));
    });
    for (const client of call.clients) {
      const gaps = await client.measureGaps(faultTime, call.getRemoteTiles(client), owner.epoch);
      context.diagnostic(`rejoin of ${client.identity}: ${JSON.stringify(gaps)}`);
    }
    await call.waitForMedia();
    assert.deepEqual(await peer.getEvents('participantDisconnected'), ['visitor requested']);
  });
});
