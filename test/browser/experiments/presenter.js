// Prints how long a Chromium presenter's screen and camera freeze when its uplink collapses.

import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { launchChromium } from '../harness/browsers.js';
import { Client } from '../harness/client.js';
import { Cluster } from '../harness/cluster.js';
import { Link } from '../harness/link.js';
import { cycleRates } from './smoothness.js';

const ROOM = 'talk';
const WARM_UP_MS = 10_000;
const STEP_MS = 6000;
const CONDITIONS = { roundTripMs: 100, queueMs: 600, loss: 0.03 };
/** A longer gap between two pictures is a freeze. */
const MAX_GAPS_MS = { screen: 1000, camera: 200 };

const { values: flags } = parseArgs({
  options: { seconds: { type: 'string', default: '96' }, rates: { type: 'string', default: '350,3000' } },
});

/**
 * Runs in the page: shares scrolling text, beside the camera and the microphone.
 * @param {string} token
 */
async function joinPresenter(token) {
  const { Room } = await import(String('/sdk/index.js'));
  const canvas = Object.assign(document.createElement('canvas'), { width: 1280, height: 720 });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d'));
  context.font = '28px sans-serif';
  let frameCount = 0;
  setInterval(() => {
    frameCount++;
    context.fillStyle = 'white';
    context.fillRect(0, 0, canvas.width, canvas.height);
    context.fillStyle = 'black';
    for (let line = 0; line < 12; line++) {
      const text = `Line ${line}: the value is ${Math.sin(line + Math.floor((frameCount + line) / 4))}`;
      context.fillText(text.repeat(2), 40, (line * 60 + frameCount * 3) % canvas.height);
    }
  }, 100);
  navigator.mediaDevices.getDisplayMedia = async () => canvas.captureStream();
  const room = new Room();
  await room.connect(location.origin, token);
  await room.localParticipant.setMicrophoneEnabled(true);
  await room.localParticipant.setCameraEnabled(true);
  await room.localParticipant.setScreenShareEnabled(true);
}

/**
 * Runs in the page: returns the times of the shown pictures by source, which it keeps appending to.
 * @param {string} token
 */
async function joinViewer(token) {
  const { Room } = await import(String('/sdk/index.js'));
  const frameTimes = /** @type {Record<string, number[]>} */ ({ screen: [], camera: [] });
  document.body.replaceChildren();
  const room = new Room();
  room.on('trackPublished', (/** @type {any} */ track) => {
    if (!frameTimes[track.source]) return;
    const video = document.body.appendChild(document.createElement('video'));
    const height = track.source === 'screen' ? 720 : 180;
    Object.assign(video.style, { position: 'absolute', width: `${2 * height}px`, height: `${height}px` });
    track.attach(video);
    const recordFrame = () => {
      frameTimes[track.source].push(Date.now());
      video.requestVideoFrameCallback(recordFrame);
    };
    video.requestVideoFrameCallback(recordFrame);
  });
  await room.connect(location.origin, token);
  return frameTimes;
}

test('a presenter on a collapsing uplink', async (context) => {
  const durationMs = 1000 * Number(flags.seconds);
  const [cluster, chromium] = [
    await Cluster.start(context),
    await launchChromium(context, { height: 360, frameRate: 15 }),
  ];
  const link = await Link.start(context, cluster.mediaAddresses, CONDITIONS);
  const presenter = await Client.open(chromium, 'presenter', cluster.gatewayUrls[0], { link });
  await presenter.page.evaluate(joinPresenter, await cluster.fetchToken(ROOM, 'presenter'));
  const viewer = await Client.open(chromium, 'viewer', cluster.gatewayUrls[0]);
  const frameTimes = await viewer.page.evaluateHandle(joinViewer, await cluster.fetchToken(ROOM, 'viewer'));
  await sleep(WARM_UP_MS);

  await link.setConditions({ ...CONDITIONS, up: cycleRates(flags.rates.split(',').map(Number), STEP_MS, durationMs) });
  const startTime = Date.now();
  await sleep(durationMs);
  const timesBySource = await frameTimes.jsonValue();
  for (const [source, maxGapMs] of Object.entries(MAX_GAPS_MS)) {
    const times = [startTime, ...timesBySource[source].filter((time) => time > startTime), Date.now()];
    const freezes = times.map((time, index) => time - times[Math.max(index - 1, 0)]).filter((gap) => gap > maxGapMs);
    const share = freezes.reduce((sum, gap) => sum + gap, 0) / durationMs;
    console.log(`${source}: ${times.length} pictures, frozen for ${(100 * share).toFixed(1)}%: ${freezes.join(' ')}`);
  }
});
