import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';
import { waitUntil } from './harness/process.js';

/** Runs in the page: holds back offers of more than one m-line until `releaseOffers` of the result is called. */
function withholdWholeOffers() {
  const state = { releaseOffers: () => {} };
  const released = new Promise((resolve) => (state.releaseOffers = () => resolve(undefined)));
  window.RTCPeerConnection = class extends RTCPeerConnection {
    /**
     * @override
     * @param {RTCSessionDescriptionInit} description
     */
    async setRemoteDescription(description) {
      if (description.sdp?.includes('m=video')) await released;
      return super.setRemoteDescription(description);
    }
  };
  return state;
}

test('ICE connects before the whole offer is applied', async (context) => {
  const call = new Call(await Cluster.start(context));
  const chromium = await launchChromium(context);
  const listener = await call.addClient(chromium, 'ada', { sources: [] });
  const newcomer = await call.openClient(chromium, 'bao', { sources: ['microphone'] });
  const state = await newcomer.page.evaluateHandle(withholdWholeOffers);
  await call.joinClients(newcomer);
  await waitUntil('ICE has connected', () =>
    newcomer.page.evaluate(() => probe.connections.some((peer) => peer.iceConnectionState === 'connected')),
  );
  await state.evaluate(({ releaseOffers }) => releaseOffers());
  await listener.waitForAudio(1);
});

test('a member', async (context) => {
  const call = new Call(await Cluster.start(context));
  const chromium = await launchChromium(context);
  const ada = await call.addClient(chromium, 'ada', { sources: ['microphone'] });
  const bao = await call.addClient(chromium, 'bao', { sources: [] });

  await context.test(
    "sends a burst of data beyond the gateway's rate limit, in order and without reconnecting",
    async () => {
      const texts = Array.from({ length: 260 }, (_, index) => String(index));
      await ada.page.evaluate((all) => Promise.all(all.map((text) => probe.room.sendData(text))), texts);
      await waitUntil(
        'the burst has arrived',
        async () => (await bao.getEvents('dataReceived')).length >= texts.length,
      );
      assert.deepEqual(await bao.getEvents('dataReceived'), texts);
      assert.deepEqual(await ada.getEvents('reconnecting'), []);
    },
  );

  await context.test("obeys an administrator's mute, and can unmute", async () => {
    await call.cluster.postOperation('mute', { room: call.room, identity: 'ada', sources: 'microphone' });
    await ada.page.waitForSelector('#call [data-source=microphone][aria-pressed=false]');
    assert.deepEqual(await ada.getEvents('mutedByServer'), ['microphone']);
    await ada.page.click('#controls [data-source=microphone]');
    await bao.waitForAudio(1);
  });

  await context.test('is told that it joined elsewhere', async () => {
    await call.addClient(chromium, 'bao', { sources: [] });
    await bao.page.waitForSelector('#ended-title::-p-text(another tab or device)');
  });

  await context.test('is told that it was removed, and releases its devices', async () => {
    await call.cluster.postOperation('remove', { room: call.room, identity: 'ada' });
    await ada.page.waitForSelector('#ended-title::-p-text(You were removed)');
    assert.equal(await ada.page.evaluate(() => probe.room.localParticipant.tracks.size), 0);
  });
});
