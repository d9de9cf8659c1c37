import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';
import { waitUntil } from './harness/process.js';

/** More senders than audio slots, so that a new speaker's video changes its slot. */
const SENDER_COUNT = 5;
const GREY_STEP = 40;
/** Covers the delivery, playout delay and display of a keyframe that the server has sent. */
const KEYFRAME_DISPLAY_MS = 1000;

/**
 * Runs in the page: joins members whose cameras show one grey level each.
 * @param {string[]} tokens
 * @param {number} greyStep
 */
async function joinGreySenders(tokens, greyStep) {
  const { Room } = await import(String('/sdk/index.js'));
  const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  const rooms = [];
  for (const [index, token] of tokens.entries()) {
    const canvas = Object.assign(document.createElement('canvas'), { width: 160, height: 90 });
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d'));
    context.fillStyle = `rgb(${Array(3).fill(greyStep * (index + 1))})`;
    setInterval(() => context.fillRect(0, 0, canvas.width, canvas.height), 66);
    navigator.mediaDevices.getUserMedia = async (constraints) =>
      constraints?.video ? canvas.captureStream() : getUserMedia(constraints);
    const room = new Room();
    await room.localParticipant.setCameraEnabled(true);
    await room.connect(location.origin, token, { videoSlots: 1 });
    rooms.push(room);
  }
  return rooms;
}

/**
 * Runs in the page: records, at every display frame, whose grey level each tile shows.
 * @param {number} greyStep
 */
function recordPictures(greyStep) {
  const context = /** @type {OffscreenCanvasRenderingContext2D} */ (
    new OffscreenCanvas(1, 1).getContext('2d', { willReadFrequently: true })
  );
  const record = { pictures: new Set() };
  const sampleTiles = () => {
    for (const video of /** @type {NodeListOf<HTMLVideoElement>} */ (
      document.querySelectorAll('[data-identity^=sender] video')
    )) {
      context.clearRect(0, 0, 1, 1);
      context.drawImage(video, 0, 0, 1, 1);
      const level = Math.round(context.getImageData(0, 0, 1, 1).data[0] / greyStep);
      const identity = video.parentElement?.dataset.identity;
      record.pictures.add(`${identity} shows ${level > 0 ? `sender-${level - 1}` : 'black'}`);
    }
    requestAnimationFrame(sampleTiles);
  };
  sampleTiles();
  return record;
}

/** Runs in the page: records the session's ID and tiles, and withholds Slots messages while `isWithholding` is set. */
function interceptSignalling() {
  const state = { sessionId: 0, tiles: [], bindings: new Set(), isWithholding: false, deliverSlots: () => {} };
  probe.interceptMessage = (data, deliverMessage) => {
    const { offer, slots } = JSON.parse(data);
    if (offer) state.sessionId = offer.sessionId;
    if (slots) Object.assign(state, { tiles: slots.tiles, deliverSlots: deliverMessage });
    for (const { memberId, slot } of slots?.tiles ?? []) state.bindings.add(`${memberId} ${slot}`);
    if (!slots || !state.isWithholding) deliverMessage();
  };
  return state;
}

/** Runs in the page: returns the members whose tiles the server has put in slots that pair with no audio slot. */
function listUnpairedIdentities(/** @type {{tiles: {slot: number, memberId: number}[]}} */ { tiles }) {
  const memberIds = tiles.filter(({ slot }) => slot >= 3).map(({ memberId }) => memberId);
  return [...probe.room.remoteParticipants.values()]
    .filter(({ id }) => memberIds.includes(id))
    .map(({ identity }) => identity);
}

/** Runs in the page. */
function forbidWorkers() {
  const policy = { httpEquiv: 'Content-Security-Policy', content: "worker-src 'none'" };
  document.head.append(Object.assign(document.createElement('meta'), policy));
}

for (const [browserName, launchBrowser] of Object.entries({ Chromium: launchChromium, Firefox: launchFirefox })) {
  test(`a tile in ${browserName} shows only its own member`, async (context) => {
    const browser = await launchBrowser(context);
    const call = new Call(await Cluster.start(context));
    const identities = Array.from({ length: SENDER_COUNT }, (_, index) => `sender-${index}`);
    const tokens = await Promise.all(identities.map((identity) => call.cluster.fetchToken(call.room, identity)));
    const senders = await Client.open(await launchChromium(context), 'senders', call.cluster.gatewayUrls[0]);
    const rooms = await senders.page.evaluateHandle(joinGreySenders, tokens, GREY_STEP);
    const receiver = await call.openClient(browser, 'receiver', { sources: [] });
    const signalling = await receiver.page.evaluateHandle(interceptSignalling);
    await receiver.join();
    const waitForTiles = (client = receiver) =>
      Promise.all(identities.map((identity) => client.waitForVideo(`${identity}/camera`)));
    await waitForTiles();
    const record = await receiver.page.evaluateHandle(recordPictures, GREY_STEP);

    const changeSpeaker = async (/** @type {string} */ identity) => {
      await rooms.evaluate(
        (all, speaker) =>
          Promise.all(all.map((room, index) => room.localParticipant.setMicrophoneEnabled(index === speaker))),
        identities.indexOf(identity),
      );
      await receiver.page.waitForFunction((name) => probe.room.dominantSpeaker?.identity === name, {}, identity);
    };
    const assertOwnPictures = async () =>
      assert.deepEqual(
        await record.evaluate(({ pictures }) => [...pictures].sort()),
        identities.map((identity) => `${identity} shows ${identity}`),
      );

    await context.test('while slots change', async () => {
      for (const speakerIndex of [4, 3, 0, 2, 1]) {
        await changeSpeaker(identities[speakerIndex]);
        await waitForTiles();
      }
      assert.ok(
        (await signalling.evaluate(({ bindings }) => bindings.size)) > SENDER_COUNT,
        'no tile changed its slot',
      );
      await assertOwnPictures();
    });

    await context.test("when a slot's next member arrives before the Slots message", async () => {
      await signalling.evaluate((state) => (state.isWithholding = true));
      const [speaker] = await signalling.evaluate(listUnpairedIdentities);
      await changeSpeaker(speaker);
      await waitUntil(
        `the server has moved ${speaker}`,
        async () => !(await signalling.evaluate(listUnpairedIdentities)).includes(speaker),
      );
      await sleep(KEYFRAME_DISPLAY_MS);
      await receiver.page.$$eval('video', (videos) => videos.forEach((video) => void video.play().catch(() => {})));
      await sleep(300);
      await signalling.evaluate((state) => {
        state.isWithholding = false;
        state.deliverSlots();
      });
      await waitForTiles();
      await assertOwnPictures();
    });

    await context.test('through a rejoin with a new session', async () => {
      await signalling.evaluate(({ sessionId }) =>
        probe.sockets.at(-1)?.send(JSON.stringify({ rejoin: { sessionId, reason: 'negotiation-failed' } })),
      );
      await receiver.page.waitForFunction(() => probe.connections.length > 1);
      await waitForTiles();
      await assertOwnPictures();
    });

    await context.test('and plays in a page that forbids workers', async () => {
      await receiver.page.close();
      const restricted = await call.openClient(browser, 'restricted', { sources: [] });
      await restricted.page.evaluate(forbidWorkers);
      await waitForTiles(await restricted.join());
    });
  });
}
