import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';
import { pressWithControl } from './harness/keyboard.js';
import { GREY_STEP, joinGreySenders } from './harness/grey-senders.js';
import { waitUntil } from './harness/process.js';

const AUDIO_SLOT_COUNT = 3;
/** More senders than audio slots, so that a new speaker's video changes its slot. */
const SENDER_COUNT = 5;

/**
 * Runs in the page: records, at every display frame, whose grey level each playing tile shows, and from which slot.
 * @param {number} greyStep
 */
function recordPictures(greyStep) {
  const context = /** @type {OffscreenCanvasRenderingContext2D} */ (
    new OffscreenCanvas(1, 1).getContext('2d', { willReadFrequently: true })
  );
  const record = { pictures: new Set(), slots: new Set() };
  const sampleTiles = () => {
    for (const video of /** @type {NodeListOf<HTMLVideoElement>} */ (
      document.querySelectorAll('.playing[data-identity^=sender] video')
    )) {
      context.clearRect(0, 0, 1, 1);
      context.drawImage(video, 0, 0, 1, 1);
      const level = Math.round(context.getImageData(0, 0, 1, 1).data[0] / greyStep);
      const identity = video.parentElement?.dataset.identity;
      // Firefox can show one black frame between two slots; that is nobody's picture.
      if (level > 0) record.pictures.add(`${identity} shows sender-${level - 1}`);
      // The track's ID would not do: a tile with a fallback stream keeps its merged track in every slot.
      const tile = probe.tiles.find(
        ({ memberId }) => probe.room.remoteParticipants.get(memberId)?.identity === identity,
      );
      if (tile && tile.slot >= 0) record.slots.add(`${identity} ${tile.slot}`);
    }
    requestAnimationFrame(sampleTiles);
  };
  sampleTiles();
  return record;
}

for (const [browserName, launchBrowser] of Object.entries({ Chromium: launchChromium, Firefox: launchFirefox })) {
  test(`a tile in ${browserName} shows only its own member while slots change`, async (context) => {
    const call = new Call(await Cluster.start(context));
    const identities = Array.from({ length: SENDER_COUNT }, (_, index) => `sender-${index}`);
    const tokens = await Promise.all(identities.map((identity) => call.cluster.fetchToken(call.room, identity)));
    const senders = await Client.open(await launchChromium(context), 'senders', call.cluster.gatewayUrls[0]);
    const rooms = await senders.page.evaluateHandle(joinGreySenders, tokens, GREY_STEP);
    const receiver = await call.addClient(await launchBrowser(context), 'receiver', { sources: [] });
    const waitForTiles = () => Promise.all(identities.map((identity) => receiver.waitForVideo(`${identity}/camera`)));
    await waitForTiles();
    const record = await receiver.page.evaluateHandle(recordPictures, GREY_STEP);

    for (const speakerIndex of [4, 3, 0, 2, 1]) {
      await rooms.evaluate(
        (all, speaker) =>
          Promise.all(all.map((room, index) => room.localParticipant.setMicrophoneEnabled(index === speaker))),
        speakerIndex,
      );
      await receiver.waitUntil(`${identities[speakerIndex]} speaks, and has the video slot of an audio slot`, () =>
        receiver.page.evaluate(
          (identity, slotCount) => {
            const speaker = probe.room.dominantSpeaker;
            const tile = probe.tiles.find(({ memberId }) => probe.room.remoteParticipants.get(memberId) === speaker);
            return speaker?.identity === identity && tile && tile.slot >= 0 && tile.slot < slotCount;
          },
          identities[speakerIndex],
          AUDIO_SLOT_COUNT,
        ),
      );
      await waitForTiles();
    }
    const { pictures, bindingCount } = await record.evaluate((value) => ({
      pictures: [...value.pictures].sort(),
      bindingCount: value.slots.size,
    }));
    assert.ok(bindingCount > SENDER_COUNT, 'no tile changed its slot');
    assert.deepEqual(
      pictures,
      identities.map((identity) => `${identity} shows ${identity}`),
    );
  });
}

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
      assert.ok(!(await ada.getEvents('reconnecting')).includes('signalling-lost'), await ada.describeState());
      await call.assertNoNeedlessRejoin(ada);
    },
  );

  await context.test("obeys an administrator's mute, and can unmute", async () => {
    await call.cluster.postOperation('mute', { room: call.room, identity: 'ada', sources: 'microphone' });
    await ada.page.waitForSelector('#call [data-source=microphone][aria-pressed=false]');
    assert.deepEqual(await ada.getEvents('mutedByServer'), ['microphone']);
    await pressWithControl(ada.page, 'd');
    await bao.waitForAudio(1);
  });

  await context.test('is told that it joined elsewhere', async () => {
    await call.addClient(chromium, 'bao', { sources: [] });
    await bao.page.waitForSelector('#ended-title::-p-text(another tab or device)');
  });

  await context.test('is told that it was removed, and releases its devices', async () => {
    await call.cluster.postOperation('remove', { room: call.room, identity: 'ada' });
    await ada.page.waitForSelector('#ended-title::-p-text(You were removed)');
    await ada.page.waitForSelector('#rejoin-button', { hidden: true });
    assert.equal(await ada.page.evaluate(() => probe.room.localParticipant.tracks.size), 0);
  });
});
