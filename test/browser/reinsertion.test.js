import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';

/**
 * Runs in the page: returns the names of the actions after which an attached element stays paused.
 * @param {number} shadowDepth The number of nested shadow roots around the element.
 */
async function listPausingActions(shadowDepth) {
  const { Track } = await import(String('/sdk/index.js'));
  const canvas = document.createElement('canvas');
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d'));
  setInterval(() => context.fillRect(0, 0, 1, 1), 50);
  const track = new Track();
  track.setMediaStreamTrack(canvas.captureStream().getTracks()[0]);
  const container = document.createElement('div');
  let parent = container;
  for (let depth = 0; depth < shadowDepth; depth++)
    parent = parent.attachShadow({ mode: 'closed' }).appendChild(document.createElement('div'));
  const video = parent.appendChild(/** @type {HTMLVideoElement} */ (track.attach()));
  const insertContainer = () => void (container.isConnected || document.body.replaceChildren(container));
  const actions = {
    removal: () => container.remove(),
    'removal that ends before the pause event': () => {
      video.addEventListener('pause', insertContainer, { capture: true, once: true });
      container.remove();
    },
    'pause()': () => video.pause(),
    'pause() at a move': () => {
      document.body.prepend(container);
      video.pause();
    },
    'pause() after a move': () => {
      document.body.prepend(container);
      setTimeout(() => video.pause());
    },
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
      const expected = ['pause()', 'pause() at a move', 'pause() after a move'];
      for (const shadowDepth of [2, 0])
        assert.deepEqual(await page.evaluate(listPausingActions, shadowDepth), expected);
    });
  }
});
