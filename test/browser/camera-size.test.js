import { test } from 'node:test';
import { launchChromium } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';

/** Publishes an animated canvas of 640x480 as the camera, and returns the canvas. Runs in the page. */
async function publishCanvas() {
  const canvas = Object.assign(document.createElement('canvas'), { width: 640, height: 480 });
  setInterval(() => canvas.getContext('2d')?.fillRect(Math.random() * 320, Math.random() * 240, 8, 8), 100);
  navigator.mediaDevices.getUserMedia = async () => canvas.captureStream();
  await probe.room.localParticipant.setCameraEnabled(true);
  return canvas;
}

/** Discards the server's further steering, which also makes the SDK read the capture's size. Runs in the page. */
function discardEncodings() {
  const { parse } = JSON;
  JSON.parse = (text) => parse(text, (key, value) => (key === 'encodings' ? undefined : value));
}

test('a camera that shrinks in mid-call arrives at its full size', async (context) => {
  const [cluster, chromium] = await Promise.all([Cluster.start(context), launchChromium(context)]);
  const call = new Call(cluster);
  const sender = await call.addClient(chromium, 'sender', { sources: [] });
  const receiver = await call.addClient(chromium, 'receiver', { sources: [] });
  const canvas = await sender.page.evaluateHandle(publishCanvas);
  await receiver.waitForVideo('sender/camera');
  await sender.page.evaluate(discardEncodings);
  await canvas.evaluate((element) => Object.assign(element, { width: 280, height: 210 }));
  await receiver.waitForVideo('sender/camera', (height) => height === 210);
});
