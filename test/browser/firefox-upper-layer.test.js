import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';
import { Link } from './harness/link.js';

const RAMP_UP_MS = 3000;
const SAMPLE_COUNT = 6;
const SAMPLE_INTERVAL_MS = 500;
const todo = 'Firefox underestimates its uplink while it sends a simple picture';

/** Publishes a 640x360 canvas with one moving square as the camera. Runs in the page. */
async function publishSimpleCanvas() {
  const canvas = Object.assign(document.createElement('canvas'), { width: 640, height: 360 });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d'));
  let offset = 0;
  setInterval(() => {
    context.fillStyle = 'gray';
    context.fillRect(0, 0, canvas.width, canvas.height);
    context.fillStyle = 'red';
    context.fillRect((offset += 4) % 600, 100, 40, 40);
  }, 50);
  navigator.mediaDevices.getUserMedia = async () => canvas.captureStream();
  await probe.room.localParticipant.setCameraEnabled(true);
}

test('Firefox keeps the upper layer of a simple picture on a clean link', { todo }, async (context) => {
  const call = new Call(await Cluster.start(context));
  const [chromium, firefox] = await Promise.all([launchChromium(context), launchFirefox(context)]);
  const link = await Link.start(context, call.cluster.mediaAddresses, { roundTripMs: 40, loss: 0 });
  const sender = await call.addClient(firefox, 'sender', { sources: ['microphone'], link });
  await sender.page.evaluate(publishSimpleCanvas);
  const receiver = await call.addClient(chromium, 'receiver', { sources: [] });
  await receiver.waitForVideo('sender/camera');
  await sleep(RAMP_UP_MS);
  for (let index = 0; index < SAMPLE_COUNT; index++) {
    const streams = await receiver.getStats('inbound-rtp');
    assert.equal(streams.find(({ frameHeight }) => frameHeight)?.frameHeight, 360);
    await sleep(SAMPLE_INTERVAL_MS);
  }
});
