/** @import { Client } from './harness/client.js' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium, SMALL_CAMERA } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';
import { Link } from './harness/link.js';
import { waitUntil } from './harness/process.js';

const MUTE_MS = 900;

/** Runs in the page: replaces the camera with an animated canvas of 800x600, and returns the canvas. */
async function captureCanvas() {
  const canvas = Object.assign(document.createElement('canvas'), { width: 800, height: 600 });
  setInterval(() => canvas.getContext('2d')?.fillRect(Math.random() * 320, Math.random() * 240, 8, 8), 100);
  navigator.mediaDevices.getUserMedia = async () => canvas.captureStream();
  await probe.room.localParticipant.setCameraEnabled(true);
  return canvas;
}

/** Runs in the page: shares a canvas and a tone as the screen. */
async function shareWithSound() {
  const canvas = document.createElement('canvas');
  setInterval(() => canvas.getContext('2d')?.fillRect(Math.random() * 300, 0, 8, 8), 200);
  const audio = new AudioContext();
  const tone = audio.createOscillator();
  const destination = audio.createMediaStreamDestination();
  tone.connect(destination);
  tone.start();
  navigator.mediaDevices.getDisplayMedia = async (options) =>
    new MediaStream(
      [canvas.captureStream(), ...(options?.audio ? [destination.stream] : [])].flatMap((stream) => stream.getTracks()),
    );
  await probe.room.localParticipant.setScreenShareEnabled(true);
}

/**
 * Returns the mean of the audio jitter buffer's target over the next second.
 * @param {Client} client
 */
async function measureAudioBufferMs(client) {
  const getAudio = async () => (await client.getStats('inbound-rtp')).find(({ mid }) => mid === '3') ?? {};
  const start = await getAudio();
  await sleep(1000);
  const end = await getAudio();
  const sampleCount = end.jitterBufferEmittedCount - start.jitterBufferEmittedCount;
  return (1000 * (end.jitterBufferTargetDelay - start.jitterBufferTargetDelay)) / sampleCount;
}

/** @param {Client} client */
async function getFallbackStats(client) {
  return (await client.getStats('outbound-rtp')).find(({ kind, rid }) => kind === 'video' && !rid) ?? {};
}

test('a sender gives its fallback stream an unrequested keyframe when it moves to a new owner', async (context) => {
  const cluster = await Cluster.start(context);
  const call = new Call(cluster);
  // The loss keeps the fallback stream on, and without a receiver no node requests a keyframe.
  const link = await Link.start(context, cluster.mediaAddresses, { loss: 0.05 });
  const sender = await call.addClient(await launchChromium(context, SMALL_CAMERA), 'sender', { link });
  const owner = await cluster.waitUntilProtected(call.room, 1);
  await waitUntil('the fallback stream runs', async () => (await getFallbackStats(sender)).framesEncoded > 30);
  const before = await getFallbackStats(sender);
  cluster.failProcess(owner, 'SIGKILL');
  const start = performance.now();
  await waitUntil(
    'it has a keyframe',
    async () => (await getFallbackStats(sender)).keyFramesEncoded > before.keyFramesEncoded,
  );
  context.diagnostic(`the keyframe was encoded within ${Math.round(performance.now() - start)} ms`);
  const after = await getFallbackStats(sender);
  assert.equal(after.pliCount + after.firCount, before.pliCount + before.firCount);
});

test('a Chromium that rejects edited local descriptions', async (context) => {
  const call = new Call(await Cluster.start(context));
  const chromium = await launchChromium(context, SMALL_CAMERA, [
    '--force-fieldtrials=WebRTC-NoSdpMangleReject/Enabled,65/',
  ]);
  const link = await Link.start(context, call.cluster.mediaAddresses, {});
  const sender = await call.addClient(chromium, 'sender', { link });
  const receiver = await call.addClient(chromium, 'receiver', { sources: [] });
  await receiver.waitForAudio(1);

  await context.test('adds no audio delay by a mute', async (subtest) => {
    const beforeMs = await measureAudioBufferMs(receiver);
    await sender.page.evaluate(() => probe.room.localParticipant.setMicrophoneEnabled(false));
    await sleep(MUTE_MS);
    await sender.page.evaluate(() => probe.room.localParticipant.setMicrophoneEnabled(true));
    await receiver.waitForAudio(1);
    const afterMs = await measureAudioBufferMs(receiver);
    subtest.diagnostic(`the audio buffer's target went from ${beforeMs} to ${afterMs} ms`);
    assert.ok(afterMs - beforeMs < MUTE_MS / 3);
  });

  await context.test('retransmits lost audio', async () => {
    await link.setConditions({ loss: 0.2 });
    await waitUntil('the sender has retransmitted audio', async () =>
      (await sender.getStats('outbound-rtp')).some((stats) => stats.kind === 'audio' && stats.retransmittedPacketsSent),
    );
    await link.setConditions({});
  });

  await context.test("sends a share's sound with and without the microphone, until an operator mutes it", async () => {
    // The tone is at full scale, and the fake microphone at under half of that.
    const waitForTone = () =>
      waitUntil('the receiver hears the tone', async () =>
        (await receiver.getStats('inbound-rtp')).some(({ audioLevel }) => audioLevel > 0.8),
      );
    await sender.page.evaluate(() => probe.room.localParticipant.setMicrophoneEnabled(false));
    await sender.page.evaluate(shareWithSound);
    await waitForTone();
    await sender.page.evaluate(() => probe.room.localParticipant.setMicrophoneEnabled(true));
    await sleep(500);
    await receiver.waitForAudio(1);
    await waitForTone();
    await call.cluster.postOperation('mute', { room: call.room, identity: 'sender', sources: 'microphone' });
    await sender.page.waitForFunction(() => probe.connections[0].getSenders()[0].track === null);
    await sender.page.evaluate(() => probe.room.localParticipant.setScreenShareEnabled(false));
  });

  await context.test('sends a 4:3 camera at its full size, also after the size falls', async () => {
    const camera = await call.addClient(chromium, 'camera', { sources: [] });
    const canvas = await camera.page.evaluateHandle(captureCanvas);
    await receiver.waitForVideo('camera/camera', (height) => height === 600);
    await canvas.evaluate((element) => Object.assign(element, { width: 320, height: 240 }));
    await receiver.waitForVideo('camera/camera', (height) => height === 240);
  });

  await context.test("disables and stops the fallback's track with the camera's", async () => {
    const states = await call.clients[2].page.evaluate(() => {
      const camera = probe.room.localParticipant.tracks.get('camera').mediaStreamTrack;
      const tracks = probe.connections[0].getSenders().flatMap(({ track }) => track ?? []);
      camera.enabled = false;
      camera.stop();
      return tracks.map((track) => `${Reflect.get(MediaStreamTrack.prototype, 'enabled', track)} ${track.readyState}`);
    });
    assert.deepEqual(states, ['false ended', 'false ended']);
  });

  await context.test('repeats keyframes of the fallback stream while its downlink is out', async () => {
    const getFallback = () => getFallbackStats(sender);
    await link.setConditions({ loss: 0.1 });
    await waitUntil('the fallback stream is on', async () => (await getFallback()).active);
    await link.setConditions({ down: [[0, 0]] });
    const expected = (await getFallback()).keyFramesEncoded + 4;
    await waitUntil(`it has ${expected} keyframes`, async () => (await getFallback()).keyFramesEncoded >= expected);
  });
});
