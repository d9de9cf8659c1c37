/** @import { Client } from './harness/client.js' */
import { test } from 'node:test';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';
import { waitUntil } from './harness/process.js';

/**
 * @param {Client} client
 * @param {string} mimeType
 */
const waitForCodec = (client, mimeType) =>
  waitUntil(`${client.identity} decodes ${mimeType}`, async () => {
    const codecIds = (await client.getStats('codec'))
      .filter((codec) => codec.mimeType === mimeType)
      .map(({ id }) => id);
    return (await client.getStats('inbound-rtp')).some(
      ({ codecId, framesDecoded }) => codecIds.includes(codecId) && framesDecoded > 0,
    );
  });

for (const [codec, mimeType] of [
  ['vp9', 'video/VP9'],
  ['h264', 'video/H264'],
]) {
  test(`a call in ${codec}`, async (context) => {
    const call = new Call(await Cluster.start(context));
    const chromium = await launchChromium(context);
    await call.addClient(chromium, 'ada', { codec });
    const receiver = await call.addClient(chromium, 'bao', { codec });

    await context.test('switches layers with the tile size', async () => {
      await receiver.waitForVideo('ada/camera', (height) => height > 180);
      await receiver.page.setViewport({ width: 320, height: 500 });
      await receiver.waitForVideo('ada/camera', (height) => height <= 180);
      await receiver.page.setViewport({ width: 1024, height: 700 });
      await receiver.waitForVideo('ada/camera', (height) => height > 180);
      await waitForCodec(receiver, mimeType);
    });

    await context.test('continues after SIGKILL of the owner', async (subtest) => {
      await call.assertTakeover(subtest, 'SIGKILL');
      await waitForCodec(receiver, mimeType);
    });

    await context.test('admits Firefox, whether or not it has the codec', async () => {
      await call.addClient(await launchFirefox(context), 'firefox', { codec });
      await call.waitForMedia();
      await call.assertUninterrupted();
    });
  });
}
