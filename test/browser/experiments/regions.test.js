import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium, launchFirefox } from '../harness/browsers.js';
import { Call } from '../harness/call.js';
import { Cluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';

/** The limits of the gaps after the loss of a region. */
const MAX_AUDIO_GAP_MS = 1500;
const MAX_VIDEO_GAP_MS = 3000;

test('a call between two regions keeps its sessions through the loss of each in turn', async (context) => {
  const cluster = await Cluster.start(context, '--regions', 'us,eu,in');
  const call = new Call(cluster);
  await call.addClient(await launchChromium(context), 'chromium', { region: 'us' });
  await call.addClient(await launchFirefox(context), 'firefox', { region: 'eu' });
  await call.waitForMedia();

  const regions = ['us', 'eu'];
  const owners = await cluster.waitForSections(call.room, regions.length);
  assert.deepEqual(
    owners.map(({ region }) => region),
    regions,
  );
  for (const [section, region] of regions.entries()) {
    await waitUntil(
      `section ${section} has its owner and first standby in ${region}, and the second elsewhere`,
      async () => {
        const owner = (await cluster.waitForSections(call.room, regions.length))[section];
        const [near, far] = await cluster.waitForStandbys(call.room, 1, section);
        return owner.region === region && near.region === region && far.region !== region;
      },
    );
    const lost = cluster.processes.filter((other) => other.region === region);
    const [faultTime] = lost.map((target) => cluster.failProcess(target, 'SIGSTOP'));
    try {
      const client = call.clients[section];
      const { audioMs, videoSlotMs } = await client.measureGaps(faultTime, call.getRemoteTiles(client));
      const summary = `without ${region}: ${client.identity}'s audio gap is ${audioMs} ms, video gap ${videoSlotMs} ms`;
      context.diagnostic(summary);
      assert.ok(audioMs <= MAX_AUDIO_GAP_MS && videoSlotMs <= MAX_VIDEO_GAP_MS, summary);
      await call.assertOthersShow(client, faultTime);
      await call.waitForMedia();
      await cluster.waitForSections(call.room, regions.length);
    } finally {
      for (const { pid } of lost) process.kill(pid, 'SIGCONT');
    }
    await waitUntil(`the processes of ${region} are ready`, async () => {
      const replies = await Promise.all(lost.map(({ statusUrl }) => fetch(new URL('readyz', statusUrl))));
      return replies.every(({ ok }) => ok);
    });
    cluster.processes.push(...lost);
  }
  await call.waitForMedia();
  await call.assertUninterrupted();
});

test('a call within one region keeps its sessions through the loss of that region', async (context) => {
  const cluster = await Cluster.start(context, '--regions', 'us,eu,in');
  const call = new Call(cluster);
  await call.addClient(await launchChromium(context), 'chromium', { region: 'eu' });
  await call.addClient(await launchFirefox(context), 'firefox', { region: 'eu' });
  await call.waitForMedia();
  await waitUntil('the second standby is in another region', async () => {
    const [, far] = await cluster.waitForStandbys(call.room, 2, 0);
    return far.region !== 'eu';
  });
  const lost = cluster.processes.filter(({ region }) => region === 'eu');
  const [faultTime] = lost.map((target) => cluster.failProcess(target, 'SIGSTOP'));
  try {
    for (const client of call.clients) {
      const { audioMs, videoSlotMs } = await client.measureGaps(faultTime, call.getRemoteTiles(client));
      const summary = `${client.identity}'s audio gap is ${audioMs} ms, video gap ${videoSlotMs} ms`;
      context.diagnostic(summary);
      assert.ok(audioMs <= MAX_AUDIO_GAP_MS && videoSlotMs <= MAX_VIDEO_GAP_MS, summary);
    }
  } finally {
    for (const { pid } of lost) process.kill(pid, 'SIGCONT');
  }
});
