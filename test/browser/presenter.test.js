import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';

/** After this long, earlier keyframe requests delay no new one. */
const REQUEST_BUDGET_MS = 3500;

const CAMERA_MID = '1';
const SCREEN_MID = '2';

/**
 * Asserts that during `action` each client receives a FIR for its camera and its screen.
 * The stream count varies on a busy machine: a FIR may include the fallback stream, and a retry may name another layer.
 * @param {Call} call
 * @param {string} actionName
 * @param {() => Promise<void>} action
 */
async function assertSharedRequest(call, actionName, action) {
  const getStreams = () => Promise.all(call.clients.map((client) => client.getStats('outbound-rtp')));
  const initialStreams = await getStreams();
  await action();
  for (const [index, streams] of (await getStreams()).entries()) {
    const initialCounts = new Map(initialStreams[index].map(({ ssrc, firCount }) => [ssrc, firCount]));
    const requestedMids = streams
      .filter(({ ssrc, firCount }) => firCount > (initialCounts.get(ssrc) ?? 0))
      .map(({ mid }) => mid);
    assert.ok(
      requestedMids.includes(CAMERA_MID) && requestedMids.includes(SCREEN_MID),
      `${actionName}: ${call.clients[index].identity} received a FIR for mids [${requestedMids}]`,
    );
  }
}

/** Shares an animated canvas as the screen, which needs no picker. */
async function shareCanvas() {
  const canvas = Object.assign(document.createElement('canvas'), { width: 640, height: 360 });
  setInterval(() => canvas.getContext('2d')?.fillRect(Math.random() * 640, Math.random() * 360, 8, 8), 200);
  navigator.mediaDevices.getDisplayMedia = async () => canvas.captureStream();
  await probe.room.localParticipant.setScreenShareEnabled(true);
}

test('Firefox and Chromium answer one request for the keyframes of a camera and a screen', async (context) => {
  const firefox = await launchFirefox(context);
  const call = new Call(await Cluster.start(context));
  await call.joinClients(
    await call.openClient(await launchChromium(context), 'chromium'),
    await call.openClient(firefox, 'firefox'),
  );
  await call.waitForMedia();
  for (const { page } of call.clients) await page.evaluate(shareCanvas);
  call.sources.push('screen');
  await call.waitForMedia();

  // A translation keeps the layout, so both tiles return in one subscription. With `hidden`, the stage would have
  // size 0 and remove the camera's tile, which would then be subscribed a frame after the screen's.
  /** @param {string} offset */
  const translateStages = (offset) =>
    Promise.all(
      call.clients.map(({ page }) =>
        page.$eval(
          '#stage',
          (stage, value) => {
            /** @type {HTMLElement} */ (stage).style.translate = value;
          },
          offset,
        ),
      ),
    );
  await translateStages('-200vw');
  await sleep(REQUEST_BUDGET_MS);
  await assertSharedRequest(call, 'subscription', async () => {
    await translateStages('none');
    await call.waitForMedia();
  });
  await assertSharedRequest(call, 'takeover', () => call.assertTakeover(context, 'SIGKILL'));
});

test('shares that start while the store is down get their slots', async (context) => {
  const call = new Call(await Cluster.start(context));
  const chromium = await launchChromium(context);
  for (const identity of ['viewer', 'ada', 'bao']) await call.addClient(chromium, identity, { sources: [] });
  const [viewer, ...presenters] = call.clients;
  for (const store of call.cluster.processes.filter(({ role }) => role === 'store'))
    call.cluster.failProcess(store, 'SIGKILL');
  for (const { page } of presenters) await page.evaluate(shareCanvas);
  await viewer.page.waitForFunction(() => document.querySelectorAll('.playing[data-source=screen]').length === 2);
});
