/** @import { Source } from '../../web/sdk/protocol.js' */
/** @import { Client } from './harness/client.js' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';
import { waitUntil } from './harness/process.js';

/** The goal of 1 s needs an idle machine, so it is checked only with CHECK_SPEED_GOALS=1. */
const MAX_CHANGE_DELAY_MS = process.env.CHECK_SPEED_GOALS ? 1000 : 3000;

/**
 * Turns a source on or off, and returns the time at which its device had opened or closed.
 * @param {Client} client
 * @param {Source} source
 * @param {boolean} isEnabled
 */
function setSource(client, source, isEnabled) {
  return client.page.evaluate(
    async (name, value) => {
      navigator.mediaDevices.getDisplayMedia = async () => {
        const canvas = Object.assign(document.createElement('canvas'), { width: 640, height: 360 });
        setInterval(() => canvas.getContext('2d')?.fillRect(Math.random() * 640, Math.random() * 360, 8, 8), 66);
        return canvas.captureStream();
      };
      await probe.room.localParticipant.setSourceEnabled(name, value);
      return Date.now();
    },
    source,
    isEnabled,
  );
}

/**
 * Returns when receiver first played the sender's source after startTime, or was first told that it is off.
 * @param {Client} receiver
 * @param {Client} sender
 * @param {{source: Source, isEnabled: boolean, startTime: number}} change
 */
function waitForChange(receiver, sender, change) {
  return waitUntil(`${receiver.identity} follows ${JSON.stringify(change)}`, () =>
    receiver.page.evaluate(
      (identity, { source, isEnabled, startTime }) => {
        const [participant] = probe.room.remoteParticipants.values();
        if (participant.publishing[source] !== isEnabled) return undefined;
        const isRecent = (/** @type {{time: number}} */ { time }) => time >= startTime;
        if (!isEnabled) return probe.events.findLast(({ name }) => name === 'participantUpdated')?.time;
        if (source !== 'microphone') return probe.frames[`${identity}/${source}`]?.find(isRecent)?.time;
        const receivers = probe.connections[0].getReceivers().filter(({ track }) => track.kind === 'audio');
        const packets = receivers.flatMap((audio) => audio.getSynchronizationSources());
        return packets.some(({ timestamp }) => timestamp >= startTime) ? Date.now() : undefined;
      },
      sender.identity,
      change,
    ),
  );
}

test('a host gives and takes the floor, and media state follows without the store', async (context) => {
  const firefox = await launchFirefox(context);
  const cluster = await Cluster.start(context);
  const call = new Call(cluster);
  const host = await call.addClient(await launchChromium(context), 'chromium');
  const member = await call.addClient(firefox, 'firefox');
  /** @type {(sender: Client, receiver: Client, source: Source, isEnabled: boolean) => Promise<void>} */
  const assertChange = async (sender, receiver, source, isEnabled) => {
    const startTime = await setSource(sender, source, isEnabled);
    const delayMs = (await waitForChange(receiver, sender, { source, isEnabled, startTime })) - startTime;
    const summary = `${sender.identity}'s ${source} ${isEnabled ? 'on' : 'off'} took ${delayMs} ms`;
    context.diagnostic(summary);
    assert.ok(delayMs <= MAX_CHANGE_DELAY_MS, summary);
  };
  /** @param {'promoteParticipant' | 'demoteParticipant'} method */
  const changeMember = async (method) => {
    await host.page.evaluate((name) => probe.room[name]([...probe.room.remoteParticipants.values()][0]), method);
    await member.page.waitForFunction(
      (canPublish) => probe.room.localParticipant.rights.publish === canPublish,
      {},
      method === 'promoteParticipant',
    );
  };
  await call.waitForMedia();

  await assert.rejects(
    host.page.evaluate(() => probe.room.muteAll()),
    /host right/,
  );
  await cluster.postOperation('promote', { room: call.room, identity: host.identity, rights: 'host' });
  await changeMember('demoteParticipant');
  assert.deepEqual(await member.getEvents('mutedByServer'), ['microphone', 'camera']);
  await assert.rejects(setSource(member, 'microphone', true), /right to publish/);
  await member.page.evaluate(() => probe.room.raiseHand());
  await host.page.waitForFunction(() => [...probe.room.remoteParticipants.values()][0].isHandRaised);
  await changeMember('promoteParticipant');
  await setSource(member, 'microphone', true);
  await setSource(member, 'camera', true);
  await call.waitForMedia();
  await host.page.evaluate(() => probe.room.muteAll());

  await cluster.waitForStandbys(call.room, 2);
  for (const store of cluster.processes.filter(({ role }) => role === 'store').slice(1)) {
    cluster.failProcess(store, 'SIGKILL');
  }
  for (const source of /** @type {const} */ (['microphone', 'camera'])) await assertChange(host, member, source, false);
  await assertChange(host, member, 'screen', true);
  await assertChange(host, member, 'microphone', true);

  cluster.failProcess(await cluster.waitUntilProtected(call.room, 2), 'SIGKILL');
  await member.waitForVideo('chromium/screen');
  await member.waitForAudio(1);
  assert.ok(await host.page.evaluate(() => ![...probe.room.remoteParticipants.values()][0].isMicrophoneEnabled));
  await assertChange(host, member, 'screen', false);
  await assertChange(host, member, 'camera', true);
  await assertChange(member, host, 'microphone', true);
  await assertChange(member, host, 'screen', true);
  await call.assertUninterrupted();
});
