import assert from 'node:assert/strict';
import { test } from 'node:test';
import { classifyFrames } from './benchmark/metrics.js';
import { openParticipant } from './benchmark/participant.js';
import { startSteadycall } from './benchmark/servers.js';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { waitUntil } from './harness/process.js';

/** @typedef {Awaited<ReturnType<typeof openParticipant>>} Participant */

const LOSSY_LINK = { roundTripMs: 40, loss: 0.03 };
/** Too slow for the camera's lowest layer. */
const COLLAPSED_KBPS = 170;
/** The label of every 16th base frame of a fallback stream, which is one frame in about 2.1 s. */
const DELAYED_LABEL = { modulus: 128, remainder: (5 << 3) | (1 << 1) };

/** Runs in the page: counts the shown pictures of the SDK's own decoder, which supplies them only after a restored frame. */
function countRestoredPictures() {
  const counter = { shownCount: 0 };
  const decodedPictures = new WeakSet();
  window.VideoDecoder = class extends VideoDecoder {
    /** @param {VideoDecoderInit} init */
    constructor({ output, error }) {
      super({ output: (picture) => (decodedPictures.add(picture), output(picture)), error });
    }
  };
  // Chromium shows a picture through a new VideoFrame, and Firefox through a canvas.
  const countPicture = (/** @type {object} */ picture) => (counter.shownCount += Number(decodedPictures.has(picture)));
  window.VideoFrame = new Proxy(VideoFrame, {
    construct: (target, values) => (countPicture(values[0]), Reflect.construct(target, values)),
  });
  CanvasRenderingContext2D.prototype.drawImage = new Proxy(CanvasRenderingContext2D.prototype.drawImage, {
    apply: (target, context, values) => (countPicture(values[0]), Reflect.apply(target, context, values)),
  });
  return counter;
}

/** @param {Participant} receiver */
async function getFrames(receiver) {
  return (await receiver.getRecord()).framesBySender['good-0'] ?? [];
}

/**
 * Waits until a receiver has shown new pictures of one height for `durationMs`, without a gap of 1 s.
 * @param {Participant} receiver
 * @param {number} expectedHeight
 * @param {number} durationMs
 */
function waitForMotion(receiver, expectedHeight, durationMs, startTime = Date.now()) {
  return waitUntil(`${receiver.identity} plays ${expectedHeight}p for ${durationMs} ms`, async () => {
    const times = classifyFrames(await getFrames(receiver))
      .advancingFrames.filter(({ time, height }) => time > startTime && height === expectedHeight)
      .map(({ time }) => time);
    const firstTime = times.findLast((time, index) => index === 0 || time - times[index - 1] >= 1000);
    return firstTime !== undefined && times[times.length - 1] - firstTime >= durationMs;
  });
}

test('the picture goes on through a collapse of the downlink in Chromium and Firefox', async (context) => {
  const browsers = await Promise.all([launchChromium(context), launchFirefox(context)]);
  const run = { scope: context, server: await startSteadycall(context), seed: 1, codec: 'vp8' };
  const sender = await openParticipant(run, browsers[0], 'good-0', { cameraHeight: 180, tileHeight: 0 });
  const receivers = await Promise.all(
    browsers.map((browser, index) =>
      openParticipant(run, browser, `good-${index + 1}`, { cameraHeight: 0, tileHeight: 180 }),
    ),
  );
  await sender.joinCall();
  await Promise.all(
    receivers.map(async (receiver) => {
      await receiver.link.setConditions(LOSSY_LINK);
      const counter = await receiver.page.evaluateHandle(countRestoredPictures);
      await receiver.joinCall();
      await waitForMotion(receiver, 180, 1000);
      await receiver.link.setConditions({ ...LOSSY_LINK, down: [[0, COLLAPSED_KBPS]] });
      await waitForMotion(receiver, 90, 1000);
      await receiver.link.delayFrames({ ...DELAYED_LABEL, delayMs: 1600 });
      await waitForMotion(receiver, 90, 5000);
      await waitUntil(`${receiver.identity} shows a picture that parity has restored`, () =>
        counter.evaluate(({ shownCount }) => shownCount > 0),
      );

      const frames = await getFrames(receiver);
      for (const rewindTime of classifyFrames(frames).rewindTimes) {
        const nearbyFrames = frames.filter(({ time }) => Math.abs(time - rewindTime) < 400);
        assert.fail(`${receiver.identity} rewound at ${rewindTime}: ${JSON.stringify(nearbyFrames)}`);
      }
    }),
  );
});
