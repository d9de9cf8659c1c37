import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';

/** Runs in the page: returns the names of the actions after which an attached element stays paused. */
async function listPausingActions() {
  const { Track } = await import(String('/sdk/index.js'));
  const canvas = document.createElement('canvas');
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d'));
  setInterval(() => context.fillRect(0, 0, 1, 1), 50);
  const track = new Track();
  track.setMediaStreamTrack(canvas.captureStream().getTracks()[0]);
  const container = document.createElement('div');
  const video = container.appendChild(/** @type {HTMLVideoElement} */ (track.attach()));
  const insertContainer = () => void (container.isConnected || document.body.replaceChildren(container));
  const actions = {
    removal: () => container.remove(),
    'removal that ends before the pause event': () => {
      video.addEventListener('pause', insertContainer, { capture: true, once: true });
      container.remove();
    },
    'pause()': () => video.pause(),
  };
  const names = [];
  for (const [name, runAction] of Object.entries(actions)) {
    insertContainer();
    if (video.paused) await video.play();
    for (let index = 0; index < 3; index++) await new Promise((resolve) => video.requestVideoFrameCallback(resolve));
    runAction();
    await new Promise((resolve) => video.addEventListener('pause', resolve));
    if (video.paused) names.push(name);
  }
  return names;
}

test('an attached element plays after a removal from the document, and obeys pause()', async (context) => {
  const cluster = await Cluster.start(context);
  for (const [browserName, launchBrowser] of Object.entries({ Chromium: launchChromium, Firefox: launchFirefox })) {
    await context.test(browserName, async (subtest) => {
      const { page } = await Client.open(await launchBrowser(subtest), browserName, cluster.gatewayUrls[0]);
      await page.bringToFront();
      assert.deepEqual(await page.evaluate(listPausingActions), ['pause()']);
    });
  }
});
