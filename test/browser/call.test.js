import { test } from 'node:test';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';
import { Link } from './harness/link.js';

const camera = { height: 360, frameRate: 15 };

test('three Chromium participants', async (context) => {
  const call = new Call(await Cluster.start(context, '--sfus', '4'));
  const chromium = await launchChromium(context, camera);
  const link = await Link.start(context, call.cluster.mediaAddresses, { roundTripMs: 40 });
  await call.addClient(chromium, 'ada', { camera });
  await call.addClient(chromium, 'bao', { camera });
  const shapedClient = await call.addClient(chromium, 'cyd', { camera, link });

  await context.test('decode each other', () => call.waitForMedia());

  await context.test('step down a layer on a slow downlink, and back up', async () => {
    /** @param {(height: number) => boolean} isExpectedHeight */
    const waitForTiles = (isExpectedHeight) =>
      Promise.all(call.getRemoteTiles(shapedClient).map((tile) => shapedClient.waitForVideo(tile, isExpectedHeight)));
    await waitForTiles((height) => height > 180);
    await link.setConditions({ roundTripMs: 40, down: [[0, 450]] });
    await waitForTiles((height) => height <= 180);
    await link.setConditions({ roundTripMs: 40 });
    await waitForTiles((height) => height > 180);
    await call.assertUninterrupted();
  });

  await context.test('continue after SIGKILL of the owner', (subtest) => call.assertTakeover(subtest, 'SIGKILL'));
  await context.test('continue after SIGSTOP of the new owner', (subtest) => call.assertTakeover(subtest, 'SIGSTOP'));
});

test('Firefox and Chromium', async (context) => {
  const call = new Call(await Cluster.start(context));
  await call.addClient(await launchChromium(context), 'chromium');
  await call.addClient(await launchFirefox(context), 'firefox');

  await context.test('decode each other', () => call.waitForMedia());
  await context.test('continue after SIGKILL of the owner', (subtest) => call.assertTakeover(subtest, 'SIGKILL'));
  await context.test('continue after SIGSTOP of the new owner', (subtest) => call.assertTakeover(subtest, 'SIGSTOP'));
});
