import assert from 'node:assert/strict';
import { test } from 'node:test';
import { classifyFrames } from './benchmark/metrics.js';
import { openParticipant } from './benchmark/participant.js';
import { startSteadycall } from './benchmark/servers.js';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { waitUntil } from './harness/process.js';

const LOSSY_LINK = { roundTripMs: 40, loss: 0.03 };

/** The label of every 16th base frame of a fallback stream, which is one frame in about 2.1 s. */
const DELAYED_LABEL = { modulus: 128, remainder: (5 << 3) | (1 << 1) };

/**
 * Starts a call, and slows the receiver's downlink until it shows the fallback stream.
 * @param {import('node:test').TestContext} scope
 * @param {typeof launchChromium | typeof launchFirefox} launchBrowser
 */
async function startCallAtFallback(scope, launchBrowser) {
  const chromium = await launchChromium(scope);
  const browser = launchBrowser === launchChromium ? chromium : await launchBrowser(scope);
  const run = { scope, server: await startSteadycall(scope), seed: 1, codec: 'vp8' };
  const sender = await openParticipant(run, chromium, 'good-0', { cameraHeight: 180, tileHeight: 0 });
  const receiver = await openParticipant(run, browser, 'good-1', { cameraHeight: 0, tileHeight: 180 });
  const getFrames = async () => classifyFrames((await receiver.getRecord()).framesBySender['good-0'] ?? []);
  const waitForHeight = (/** @type {number} */ expected, startTime = Date.now()) =>
    waitUntil(`ten frames in a row have ${expected}p`, async () => {
      const frames = (await getFrames()).advancingFrames.slice(-10);
      return frames.filter(({ time, height }) => time > startTime && height === expected).length === 10;
    });
  await receiver.link.setConditions(LOSSY_LINK);
  await Promise.all([sender.joinCall(), receiver.joinCall()]);
  await waitForHeight(180);
  await receiver.link.setConditions({ ...LOSSY_LINK, down: [[0, 170]] });
  await waitForHeight(90);
  return { receiver, getFrames, waitForHeight };
}

for (const [browserName, launchBrowser] of Object.entries({ Chromium: launchChromium, Firefox: launchFirefox })) {
  test(`${browserName} shows the fallback while its downlink is too slow, and never rewinds`, async (scope) => {
    const { receiver, getFrames, waitForHeight } = await startCallAtFallback(scope, launchBrowser);

    const otherTab = await receiver.page.browserContext().newPage();
    await waitUntil('the tab is hidden', () => receiver.page.evaluate(() => document.hidden));
    await otherTab.close();
    await waitForHeight(90);

    await receiver.link.setConditions(LOSSY_LINK);
    await waitForHeight(180);
    assert.deepEqual((await getFrames()).rewindTimes, []);
  });

  test(`${browserName} plays on past fallback frames that only parity packets can restore`, async (scope) => {
    const { receiver, getFrames } = await startCallAtFallback(scope, launchBrowser);
    await receiver.link.delayFrames({ ...DELAYED_LABEL, delayMs: 1600 });
    const startTime = Date.now();
    // Without parity, each such frame stops the picture until it arrives.
    await waitUntil('the fallback stream plays for 7 s with no gap of 1 s', async () => {
      const frames = (await getFrames()).advancingFrames.filter(
        ({ time, height }) => time > startTime && height === 90,
      );
      const first = frames.findLast(({ time }, index) => index === 0 || time - frames[index - 1].time >= 1000);
      return first !== undefined && frames[frames.length - 1].time - first.time >= 7000;
    });
    assert.deepEqual((await getFrames()).rewindTimes, []);
  });
}
