import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium } from './harness/browsers.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';
import { waitUntil } from './harness/process.js';

const ROOM = 'standup';
/** Exceeds the time after which a node takes a screen for idle. */
const IDLE_TIME_MS = 1500;
/** In the first seconds of a share, a viewer gets a further frame of an idle canvas, which would fill any element. */
const WARMUP_FRAME_COUNT = 25;

/**
 * Runs in the page: shares a canvas, which outputs frames only while `colour` is set.
 * @param {string} token
 */
async function joinPresenter(token) {
  const { Room } = await import(String('/sdk/index.js'));
  const canvas = Object.assign(document.createElement('canvas'), { width: 320, height: 180 });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d'));
  const presenter = { colour: 'lime' };
  setInterval(() => {
    if (!presenter.colour) return;
    context.fillStyle = presenter.colour;
    context.fillRect(0, 0, canvas.width, canvas.height);
  }, 200);
  navigator.mediaDevices.getDisplayMedia = async () => canvas.captureStream();
  const room = new Room();
  await room.connect(location.origin, token);
  await room.localParticipant.setScreenShareEnabled(true);
  return presenter;
}

/**
 * Runs in the page: shows the screen in one element.
 * @param {string} token
 */
async function joinViewer(token) {
  const { Room } = await import(String('/sdk/index.js'));
  const context = /** @type {OffscreenCanvasRenderingContext2D} */ (
    new OffscreenCanvas(1, 1).getContext('2d', { willReadFrequently: true })
  );
  const viewer = {
    room: new Room(),
    /** @type {any} */
    track: undefined,
    video: document.createElement('video'),
    /**
     * Slots messages collect here instead of reaching the SDK, unless it is undefined.
     * @type {(() => void)[] | undefined}
     */
    withheldMessages: undefined,
    readColour() {
      context.clearRect(0, 0, 1, 1);
      context.drawImage(viewer.video, 0, 0, 1, 1);
      return ['red', 'lime', 'blue'].find((_, index) => context.getImageData(0, 0, 1, 1).data[index] > 128);
    },
    async countDecodedFrames() {
      const report = [...(await viewer.room.getStats()).values()];
      return report.reduce((sum, { framesDecoded = 0 }) => sum + framesDecoded, 0);
    },
  };
  window.WebSocket = class extends WebSocket {
    /**
     * @override
     * @param {MessageEvent} event
     */
    dispatchEvent(event) {
      if (!viewer.withheldMessages || !JSON.parse(event.data).slots) return super.dispatchEvent(event);
      viewer.withheldMessages.push(() => super.dispatchEvent(event));
      return true;
    }
  };
  viewer.room.on('trackPublished', (/** @type {any} */ track) => (viewer.track = track).attach(viewer.video));
  const styleSheet = new CSSStyleSheet();
  styleSheet.replaceSync('video { width: 160px; height: 90px }');
  document.adoptedStyleSheets = [styleSheet];
  document.body.replaceChildren(viewer.video);
  await viewer.room.connect(location.origin, token);
  return viewer;
}

test('a still screen in Chromium', async (context) => {
  const cluster = await Cluster.start(context);
  const presenterClient = await Client.open(await launchChromium(context), 'presenter', cluster.gatewayUrls[0]);
  const viewerClient = await Client.open(await launchChromium(context), 'viewer', cluster.gatewayUrls[0]);
  const presenter = await presenterClient.page.evaluateHandle(
    joinPresenter,
    await cluster.fetchToken(ROOM, 'presenter'),
  );
  const viewer = await viewerClient.page.evaluateHandle(joinViewer, await cluster.fetchToken(ROOM, 'viewer'));

  const countDecodedFrames = () => viewer.evaluate((state) => state.countDecodedFrames());
  /** @param {string} colour */
  const setColour = (colour) => presenter.evaluate((state, value) => void (state.colour = value), colour);
  /** @param {string} colour */
  const waitForColour = (colour) =>
    waitUntil(`the element shows ${colour}`, () =>
      viewer.evaluate((state, expected) => state.readColour() === expected, colour),
    );
  async function stopDrawing() {
    await setColour('');
    let [frameCount, frameTime] = [-1, 0];
    await waitUntil(`no frame is decoded for ${IDLE_TIME_MS} ms`, async () => {
      const latestCount = await countDecodedFrames();
      if (latestCount !== frameCount) [frameCount, frameTime] = [latestCount, performance.now()];
      return performance.now() - frameTime > IDLE_TIME_MS;
    });
  }

  await waitUntil(
    `${WARMUP_FRAME_COUNT} frames are decoded`,
    async () => (await countDecodedFrames()) >= WARMUP_FRAME_COUNT,
  );

  await context.test('replaces the snapshot of a tile whose Slots message follows its last frame', async () => {
    await waitForColour('lime');
    await viewer.evaluate((state) => void (state.video.hidden = true));
    await waitUntil('the track has no slot', () => viewer.evaluate((state) => !state.track.mediaStreamTrack));
    await waitForColour('lime');
    await setColour('blue');
    const frameCount = await countDecodedFrames();
    await viewer.evaluate((state) => {
      state.withheldMessages = [];
      state.video.hidden = false;
    });
    await waitUntil('the slot has decoded 5 more frames', async () => (await countDecodedFrames()) >= frameCount + 5);
    await stopDrawing();
    await viewer.evaluate((state) => {
      state.withheldMessages?.forEach((deliverMessage) => deliverMessage());
      state.withheldMessages = undefined;
    });
    await waitForColour('blue');
  });

  await context.test('appears in an element that is attached after its last frame', async () => {
    await setColour('red');
    await waitForColour('red');
    await stopDrawing();
    const firstVideo = await viewer.evaluateHandle((state) => state.video);
    await viewer.evaluate((state) => void (state.video = document.body.appendChild(state.track.attach())));
    await waitForColour('red');
    await viewer.evaluate((state, video) => state.track.detach(video), firstVideo);
  });

  await context.test('reaches a viewer who joins after a takeover', async () => {
    await viewer.evaluate((state) => state.room.disconnect());
    process.kill((await cluster.waitUntilProtected(ROOM, 1)).pid, 'SIGKILL');
    const lateViewer = await viewerClient.page.evaluateHandle(joinViewer, await cluster.fetchToken(ROOM, 'late'));
    await waitUntil('the late element shows red', () => lateViewer.evaluate((state) => state.readColour() === 'red'));
  });
  assert.deepEqual(viewerClient.pageErrors, []);
});
