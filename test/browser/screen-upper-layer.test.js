import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium } from './harness/browsers.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';
import { Link } from './harness/link.js';
import { waitUntil } from './harness/process.js';

const ROOM = 'standup';
const HEIGHT = 1080;
const CONDITIONS = { roundTripMs: 40, loss: 0.05 };
/** The node pauses a new share's unneeded upper layer after 3 s, and Chromium's next probe lowers its estimate. */
const WARMUP_MS = 7000;
const OUTAGE_MS = 700;
const UPPER_LAYER_TIMEOUT_MS = 6000;

/**
 * Runs in the page: shares a canvas that changes twice a second.
 * @param {string} token
 * @param {number} height
 */
async function joinPresenter(token, height) {
  const { Room } = await import(String('/sdk/index.js'));
  const canvas = Object.assign(document.createElement('canvas'), { width: (height * 16) / 9, height });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d'));
  context.fillStyle = 'white';
  setInterval(() => context.fillRect(Math.random() * height, Math.random() * height, 8, 8), 500);
  navigator.mediaDevices.getDisplayMedia = async () => canvas.captureStream();
  const room = new Room();
  await room.connect(location.origin, token);
  await room.localParticipant.setMicrophoneEnabled(true);
  await room.localParticipant.setScreenShareEnabled(true);
}

/**
 * Runs in the page: returns the screen's element, which is hidden and so subscribes to nothing.
 * @param {string} token
 * @param {number} height
 */
async function joinViewer(token, height) {
  const { Room } = await import(String('/sdk/index.js'));
  const video = Object.assign(document.createElement('video'), { hidden: true });
  Object.assign(video.style, { width: `${2 * height}px`, height: `${height}px` });
  document.body.replaceChildren(video);
  const room = new Room();
  room.on('trackPublished', (/** @type {any} */ track) => track.attach(video));
  await room.connect(location.origin, token);
  return video;
}

const todo = 'Chromium repeats a lost probe only after 5 s or more';
test("a screen's upper layer restarts although a lossy uplink loses its probe", { todo }, async (context) => {
  const [cluster, chromium] = [await Cluster.start(context), await launchChromium(context)];
  const link = await Link.start(context, cluster.mediaAddresses, CONDITIONS);
  const presenter = await Client.open(chromium, 'presenter', cluster.gatewayUrls[0], { link });
  await presenter.page.evaluate(joinPresenter, await cluster.fetchToken(ROOM, 'presenter'), HEIGHT);
  const viewer = await Client.open(chromium, 'viewer', cluster.gatewayUrls[0]);
  const video = await viewer.page.evaluateHandle(joinViewer, await cluster.fetchToken(ROOM, 'viewer'), HEIGHT);
  await sleep(WARMUP_MS);

  await link.setConditions({ ...CONDITIONS, loss: 1 });
  await video.evaluate((element) => void (element.hidden = false));
  await sleep(OUTAGE_MS);
  await link.setConditions(CONDITIONS);
  await waitUntil(
    `the viewer has ${HEIGHT}p`,
    async () => (await video.evaluate((element) => element.videoHeight)) === HEIGHT,
    UPPER_LAYER_TIMEOUT_MS,
  );
});
