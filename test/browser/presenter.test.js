import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';

/** Shares an animated canvas as the screen, which needs no picker. */
async function shareCanvas() {
  const canvas = Object.assign(document.createElement('canvas'), { width: 640, height: 360 });
  setInterval(() => canvas.getContext('2d')?.fillRect(Math.random() * 640, Math.random() * 360, 8, 8), 200);
  navigator.mediaDevices.getDisplayMedia = async () => canvas.captureStream();
  await probe.room.localParticipant.setScreenShareEnabled(true);
}

test('Firefox and Chromium answer one request for the keyframes of a camera and a screen', async (context) => {
  const call = new Call(await Cluster.start(context));
  await call.addClient(await launchChromium(context), 'chromium');
  await call.addClient(await launchFirefox(context), 'firefox');
  await call.waitForMedia();
  for (const { page } of call.clients) await page.evaluate(shareCanvas);
  call.sources.push('screen');
  await call.waitForMedia();

  await call.assertTakeover(context, 'SIGKILL');
  for (const client of call.clients) {
    // The request may also name the fallback stream, which alone has no RID.
    const streams = (await client.getStats('outbound-rtp')).filter(({ firCount, rid }) => rid && firCount > 0);
    assert.equal(streams.length, 2, `streams of ${client.identity} that received a FIR`);
  }
});
