import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';
import { GREY_STEP, joinGreySenders } from './harness/grey-senders.js';
import { waitUntil } from './harness/process.js';

const ROOM = 'standup';
const IDENTITIES = ['sender-0', 'sender-1'];
const CHANGE_COUNT = 3;

/**
 * Runs in the page: joins with one video slot, shows every camera, and samples whose picture each element holds.
 * @param {string} token
 * @param {number} greyStep
 */
async function joinViewer(token, greyStep) {
  const { Room } = await import(String('/sdk/index.js'));
  const context = /** @type {OffscreenCanvasRenderingContext2D} */ (
    new OffscreenCanvas(1, 1).getContext('2d', { willReadFrequently: true })
  );
  const viewer = {
    room: new Room(),
    /** @type {Map<string, HTMLVideoElement>} */
    videos: new Map(),
    /** @type {Set<string>} */
    wrongPictures: new Set(),
    /**
     * Slots messages collect here instead of reaching the SDK, unless it is undefined.
     * @type {(() => void)[] | undefined}
     */
    withheldMessages: undefined,
    /** @param {string} identity */
    readPicture(identity) {
      context.clearRect(0, 0, 1, 1);
      context.drawImage(/** @type {HTMLVideoElement} */ (viewer.videos.get(identity)), 0, 0, 1, 1);
      const level = Math.round(context.getImageData(0, 0, 1, 1).data[0] / greyStep);
      const picture = level > 0 ? `sender-${level - 1}` : undefined;
      if (picture && picture !== identity) viewer.wrongPictures.add(`${identity} shows ${picture}`);
      return picture;
    },
    /** @param {string} enlargedIdentity The larger tile gets the slot. */
    enlargeTile(enlargedIdentity) {
      for (const [identity, { style }] of viewer.videos)
        Object.assign(style, { width: '320px', height: identity === enlargedIdentity ? '180px' : '90px' });
    },
    async countDecodedFrames() {
      const report = [...((await viewer.room.getStats())?.values() ?? [])];
      return report.reduce((sum, { framesDecoded = 0 }) => sum + framesDecoded, 0);
    },
    /** The member whom the server's latest Slots message lists as playing. */
    forwardedIdentity: '',
  };
  window.WebSocket = class extends WebSocket {
    /**
     * @override
     * @param {MessageEvent} event
     */
    dispatchEvent(event) {
      const { slots } = JSON.parse(event.data);
      const playing = slots?.tiles?.find((/** @type {{paused?: string}} */ { paused }) => !paused);
      if (slots) viewer.forwardedIdentity = viewer.room.remoteParticipants.get(playing?.memberId)?.identity;
      if (!viewer.withheldMessages || !slots) return super.dispatchEvent(event);
      viewer.withheldMessages.push(() => super.dispatchEvent(event));
      return true;
    }
  };
  viewer.room.on('trackPublished', (/** @type {any} */ track, /** @type {any} */ { identity }) => {
    const video = document.body.appendChild(track.attach());
    video.onloadeddata = () => viewer.readPicture(identity);
    viewer.videos.set(identity, video);
    setInterval(() => viewer.readPicture(identity), 10);
  });
  document.body.replaceChildren();
  await viewer.room.connect(location.origin, token, { videoSlots: 1 });
  return viewer;
}

/** Runs in the page. */
function forbidWorkers() {
  const policy = document.head.appendChild(document.createElement('meta'));
  Object.assign(policy, { content: "worker-src 'none'", httpEquiv: 'Content-Security-Policy' });
}

test('two tiles that share one slot', async (context) => {
  const cluster = await Cluster.start(context);
  const [chromium, firefox] = [await launchChromium(context), await launchFirefox(context)];
  const tokens = await Promise.all(IDENTITIES.map((identity) => cluster.fetchToken(ROOM, identity)));
  const senders = await Client.open(chromium, 'senders', cluster.gatewayUrls[0]);
  await senders.page.evaluateHandle(joinGreySenders, tokens, GREY_STEP);

  for (const { viewerName, browser, todo } of [
    { viewerName: 'Chromium', browser: chromium },
    { viewerName: 'Firefox', browser: firefox },
    { viewerName: 'a page that forbids workers', browser: chromium, todo: 'without the gate, the SDK polls the CSRC' },
  ]) {
    await context.test(
      `never show each other's member in ${viewerName}, however late the Slots message`,
      { todo },
      async (subtest) => {
        const { page, pageErrors } = await Client.open(browser, viewerName, cluster.gatewayUrls[0]);
        subtest.after(() => page.close());
        if (todo) await page.evaluate(forbidWorkers);
        const viewer = await page.evaluateHandle(joinViewer, await cluster.fetchToken(ROOM, viewerName), GREY_STEP);
        for (let index = 0; index <= CHANGE_COUNT; index++) {
          const identity = IDENTITIES[index % 2];
          await viewer.evaluate(
            (state, name, isLate) => {
              state.withheldMessages = isLate ? [] : undefined;
              state.enlargeTile(name);
            },
            identity,
            index % 2 === 1,
          );
          await waitUntil(`the server forwards ${identity}`, () =>
            viewer.evaluate((state, name) => state.forwardedIdentity === name, identity),
          );
          const frameCount = await viewer.evaluate((state) => state.countDecodedFrames());
          await waitUntil(
            'the slot has decoded 5 more frames',
            async () => (await viewer.evaluate((state) => state.countDecodedFrames())) >= frameCount + 5,
          );
          await viewer.evaluate((state) => {
            for (const video of state.videos.values()) video.play().catch(() => {});
            state.withheldMessages?.forEach((deliverMessage) => deliverMessage());
            state.withheldMessages = undefined;
          });
          await waitUntil(`the tile of ${identity} shows its member`, () =>
            viewer.evaluate((state, name) => state.readPicture(name) === name, identity),
          );
        }
        assert.deepEqual([...(await viewer.evaluate((state) => [...state.wrongPictures])), ...pageErrors], []);
      },
    );
  }

  await context.test('play in a second window while the first is hidden', async () => {
    const { page } = await Client.open(chromium, 'viewer', cluster.gatewayUrls[0]);
    const viewer = await page.evaluateHandle(joinViewer, await cluster.fetchToken(ROOM, 'viewer'), GREY_STEP);
    await viewer.evaluate((state, identity) => {
      state.enlargeTile(identity);
      open('', '', 'popup,width=800,height=400')?.document.body.append(...state.videos.values());
    }, IDENTITIES[0]);
    await (await page.browserContext().newPage()).bringToFront();
    await waitUntil('the first window is hidden', () => page.evaluate(() => document.hidden));
    for (const identity of [...IDENTITIES, ...IDENTITIES]) {
      await viewer.evaluate((state, name) => state.enlargeTile(name), identity);
      await waitUntil(`the tile of ${identity} shows its member`, () =>
        viewer.evaluate((state, name) => state.readPicture(name) === name, identity),
      );
    }
  });
});
