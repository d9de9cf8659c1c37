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

/**
 * Runs in the page.
 * @param {string} workerSource
 */
function restrictWorkers(workerSource) {
  const policy = document.head.appendChild(document.createElement('meta'));
  Object.assign(policy, { content: `worker-src ${workerSource}`, httpEquiv: 'Content-Security-Policy' });
}

/**
 * Gives the slot to a member's tile, and waits until the tile has presented 3 frames of it.
 * @param {import('puppeteer-core').JSHandle<Awaited<ReturnType<typeof joinViewer>>>} viewer
 * @param {string} identity
 */
async function playTile(viewer, identity) {
  await viewer.evaluate((state, name) => state.enlargeTile(name), identity);
  await waitUntil(`the tile of ${identity} has the slot`, () =>
    viewer.evaluate((state, name) => {
      const participant = [...state.room.remoteParticipants.values()].find((member) => member.identity === name);
      return Boolean(participant?.videoTracks.get('camera')?.mediaStreamTrack);
    }, identity),
  );
  await viewer.evaluate(async (state, name) => {
    for (let index = 0; index < 3; index++)
      await new Promise((resolve) => state.videos.get(name)?.requestVideoFrameCallback(resolve));
  }, identity);
}

/** Runs in the page: measures elements with various style rules while their track plays, is empty and plays again. */
async function measureElementSizes() {
  const { Track } = await import(String('/sdk/index.js'));
  const rules = [
    '',
    'width: 200px',
    'height: 50px',
    'max-width: 100px',
    'width: 80px; height: 60px',
    'aspect-ratio: 1',
  ];
  const styleSheet = new CSSStyleSheet();
  styleSheet.replaceSync(rules.map((rule, index) => `video:nth-child(${index + 1}) { ${rule} }`).join(''));
  document.adoptedStyleSheets = [styleSheet];
  const track = new Track();
  const videos = rules.map(() => /** @type {HTMLVideoElement} */ (track.attach()));
  const container = document.createElement('div');
  container.append(...videos);
  document.body.replaceChildren(container);
  const listSizes = () => videos.map(({ clientWidth, clientHeight }) => `${clientWidth}x${clientHeight}`);
  /** @param {{width: number, height: number}} size */
  const playCanvas = async (size) => {
    const canvas = Object.assign(document.createElement('canvas'), size);
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d'));
    setInterval(() => context.fillRect(0, 0, 1, 1), 50);
    track.setMediaStreamTrack(canvas.captureStream().getTracks()[0]);
    await Promise.all(videos.map((video) => new Promise((resolve) => (video.onloadeddata = resolve))));
    await Promise.all(videos.map((video) => new Promise((resolve) => video.requestVideoFrameCallback(resolve))));
    return listSizes();
  };
  const playing = await playCanvas({ width: 400, height: 100 });
  track.setMediaStreamTrack(null);
  await Promise.all(videos.map((video) => new Promise((resolve) => (video.onemptied = resolve))));
  const empty = listSizes();
  const nextPicture = await playCanvas({ width: 200, height: 200 });
  track.setMediaStreamTrack(null);
  track.detach();
  return { playing, empty, nextPicture, detachedStyles: videos.map(({ style }) => style.cssText) };
}

test('two tiles that share one slot', async (context) => {
  const cluster = await Cluster.start(context);
  const [chromium, firefox] = [await launchChromium(context), await launchFirefox(context)];
  const tokens = await Promise.all(IDENTITIES.map((identity) => cluster.fetchToken(ROOM, identity)));
  const senders = await Client.open(chromium, 'senders', cluster.gatewayUrls[0]);
  const senderRooms = await senders.page.evaluateHandle(joinGreySenders, tokens, GREY_STEP);

  for (const { viewerName, browser, workerSource } of [
    { viewerName: 'Chromium', browser: chromium },
    { viewerName: 'Firefox', browser: firefox },
    { viewerName: 'a page that forbids workers', browser: chromium, workerSource: "'none'" },
    { viewerName: 'Firefox without blob workers', browser: firefox, workerSource: "'self'" },
  ]) {
    await context.test(
      `never show each other's member in ${viewerName}, however late the Slots message`,
      async (subtest) => {
        const { page, pageErrors } = await Client.open(browser, viewerName, cluster.gatewayUrls[0]);
        subtest.after(() => page.close());
        if (workerSource) await page.evaluate(restrictWorkers, workerSource);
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

  for (const [viewerName, browser] of Object.entries({ Chromium: chromium, Firefox: firefox })) {
    await context.test(`keep their picture without a slot in ${viewerName}, and then play again`, async (subtest) => {
      const { page, pageErrors } = await Client.open(browser, viewerName, cluster.gatewayUrls[0]);
      subtest.after(() => page.close());
      const viewer = await page.evaluateHandle(joinViewer, await cluster.fetchToken(ROOM, 'keeper'), GREY_STEP);
      for (const identity of [...IDENTITIES, IDENTITIES[0]]) await playTile(viewer, identity);
      await waitUntil(`the tile of ${IDENTITIES[1]} shows its member without a slot`, () =>
        viewer.evaluate((state, name) => state.readPicture(name) === name, IDENTITIES[1]),
      );
      assert.deepEqual([...(await viewer.evaluate((state) => [...state.wrongPictures])), ...pageErrors], []);
    });

    await context.test(`keep their size in ${viewerName} while they are empty`, async (subtest) => {
      const { page } = await Client.open(browser, viewerName, cluster.gatewayUrls[0]);
      subtest.after(() => page.close());
      await page.bringToFront();
      const { playing, empty, nextPicture, detachedStyles } = await page.evaluate(measureElementSizes);
      assert.deepEqual(playing, ['400x100', '200x50', '200x50', '100x25', '80x60', '400x400']);
      assert.deepEqual(empty, playing);
      assert.deepEqual(nextPicture, ['200x200', '200x200', '50x50', '100x100', '80x60', '200x200']);
      assert.deepEqual(new Set(detachedStyles), new Set(['']));
    });
  }

  await context.test('keep their picture while the session is replaced', async (subtest) => {
    const { page } = await Client.open(chromium, 'rejoiner', cluster.gatewayUrls[0]);
    subtest.after(() => page.close());
    const viewer = await page.evaluateHandle(joinViewer, await cluster.fetchToken(ROOM, 'rejoiner'), GREY_STEP);
    await playTile(viewer, IDENTITIES[0]);
    await page.evaluate(() => {
      // The next sessions never apply their offers.
      RTCPeerConnection.prototype.setRemoteDescription = () => new Promise(() => {});
      Object.defineProperty(probe.connections[0], 'connectionState', { value: 'failed' });
      probe.connections[0].dispatchEvent(new Event('connectionstatechange'));
    });
    await waitUntil('the new session has repeated its request', () =>
      page.evaluate(() => probe.connections.length > 1 && probe.rejoinTimes.length > 1),
    );
    await waitUntil(`the tile of ${IDENTITIES[0]} shows its member`, () =>
      viewer.evaluate((state, name) => state.readPicture(name) === name, IDENTITIES[0]),
    );
  });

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

  await context.test("never show their member's other source", async () => {
    const { page } = await Client.open(chromium, 'attendee', cluster.gatewayUrls[0]);
    const viewer = await page.evaluateHandle(joinViewer, await cluster.fetchToken(ROOM, 'attendee'), GREY_STEP);
    await playTile(viewer, IDENTITIES[0]);
    const camera = await viewer.evaluateHandle((state, name) => {
      state.withheldMessages = [];
      return /** @type {HTMLVideoElement} */ (state.videos.get(name));
    }, IDENTITIES[0]);
    await senderRooms.evaluate(async ([room]) => {
      const canvas = Object.assign(document.createElement('canvas'), { width: 360, height: 360 });
      const drawing = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d'));
      setInterval(() => drawing.fillRect(0, 0, 1, 1), 66);
      navigator.mediaDevices.getDisplayMedia = async () => canvas.captureStream();
      await room.localParticipant.setScreenShareEnabled(true);
    });
    await waitUntil('the slot decodes the square screen', () =>
      viewer.evaluate(async (state) =>
        [...(await state.room.getStats()).values()].some(
          ({ frameWidth, frameHeight }) => frameWidth > 0 && frameWidth === frameHeight,
        ),
      ),
    );
    const frameCount = await viewer.evaluate((state) => state.countDecodedFrames());
    await waitUntil(
      'the slot has decoded 5 more frames',
      async () => (await viewer.evaluate((state) => state.countDecodedFrames())) >= frameCount + 5,
    );
    assert.equal(await camera.evaluate((video) => video.videoWidth / video.videoHeight), 16 / 9);
  });
});
