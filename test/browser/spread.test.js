import assert from 'node:assert/strict';
import { test } from 'node:test';
import { hasFewCores, launchChromium, launchFirefox, SMALL_CAMERA, TINY_CAMERA } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';

test('a room spans two nodes, and continues after each has failed', async (context) => {
  const camera = hasFewCores ? TINY_CAMERA : SMALL_CAMERA;
  const firefox = await launchFirefox(context);
  const cluster = await Cluster.start(context, '--sfus', '5', '--set', 'sfu.section_size=2');
  const call = new Call(cluster);
  const chromium = await launchChromium(context, camera);
  await call.joinClients(
    await call.openClient(chromium, 'first', { camera }),
    await call.openClient(chromium, 'second', { camera }),
    await call.openClient(firefox, 'third', { camera }),
  );
  await call.waitForMedia();

  const sections = [call.clients.slice(0, 2), call.clients.slice(2)];
  const findOwner = (/** @type {number} */ section) =>
    cluster.waitUntilProtected(call.room, sections[section].length, section);
  assert.notEqual(await findOwner(0), await findOwner(1));

  for (const [section, clients] of sections.entries()) {
    await Promise.all([...sections.keys()].map(findOwner));
    const faultTime = cluster.failProcess(await findOwner(section), 'SIGKILL');
    for (const client of clients) {
      const { audioMs, videoMs } = await client.measureGaps(faultTime, call.getRemoteTiles(client));
      const summary = `section ${section}: ${client.identity}'s audio gap is ${audioMs} ms, video gap ${videoMs} ms`;
      context.diagnostic(summary);
      assert.ok(audioMs <= 1000 && videoMs <= 3000, summary);
    }
    await call.waitForMedia();
  }
  await call.assertUninterrupted();
});
