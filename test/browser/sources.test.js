import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';
import { waitUntil } from './harness/process.js';

/** Runs in the page: makes the picker return a canvas, with a tone on the left channel if sound is requested. */
function installScreenWithSound() {
  navigator.mediaDevices.getDisplayMedia = async (options) => {
    const canvas = Object.assign(document.createElement('canvas'), { width: 320, height: 180 });
    setInterval(() => canvas.getContext('2d')?.fillRect(Math.random() * 320, Math.random() * 180, 8, 8), 200);
    const stream = canvas.captureStream();
    const context = new AudioContext();
    const [tone, merger] = [new OscillatorNode(context, { frequency: 3000 }), context.createChannelMerger(2)];
    const destination = context.createMediaStreamDestination();
    tone.connect(merger, 0, 0).connect(destination);
    tone.start();
    if (options?.audio) stream.addTrack(destination.stream.getTracks()[0]);
    return stream;
  };
}

/** Runs in the page: returns the peak of each channel of the shared sound over 300 ms, or undefined without one. */
async function measureSharedSound() {
  const shared = probe.room.getAudioSources().find((/** @type {{source: string}} */ { source }) => source === 'screen');
  if (!shared) return undefined;
  const context = new AudioContext();
  const splitter = context.createChannelSplitter(2);
  context.createMediaStreamSource(new MediaStream([shared.track])).connect(splitter);
  const analysers = [0, 1].map((channel) => splitter.connect(context.createAnalyser(), channel));
  await new Promise((resolve) => setTimeout(resolve, 300));
  const [left, right] = analysers.map((analyser) => {
    const samples = new Float32Array(2048);
    /** @type {AnalyserNode} */ (analyser).getFloatTimeDomainData(samples);
    return Math.max(...samples);
  });
  await context.close();
  return { identity: shared.participant.identity, left, right };
}

test('the sound of a screen is stereo, is no speaker, and outlasts a takeover', async (context) => {
  const call = new Call(await Cluster.start(context));
  const chromium = await launchChromium(context);
  const [presenter, listener] = [await call.addClient(chromium, 'ada'), await call.addClient(chromium, 'bob')];
  await call.waitForMedia();
  const waitForTone = () =>
    waitUntil('the listener hears a tone on the left', async () => {
      const sound = await listener.page.evaluate(measureSharedSound);
      return sound?.identity === 'ada' && sound.left > 0.5 && sound.right < 0.1;
    });
  await presenter.page.evaluate(installScreenWithSound);
  await presenter.page.click('#controls [data-source=screen]');
  await waitForTone();
  await listener.waitForAudio(2);
  await call.failOwner('SIGKILL');
  await presenter.page.evaluate(() => probe.room.localParticipant.setMicrophoneEnabled(false));
  await waitUntil('the presenter is no speaker', () =>
    listener.page.evaluate(() => [...probe.room.remoteParticipants.values()].every(({ isSpeaking }) => !isSpeaking)),
  );
  await waitForTone();
  await call.cluster.postOperation('mute', { room: call.room, identity: 'ada', sources: 'screen' });
  await waitUntil('the tone ends', async () => ((await listener.page.evaluate(measureSharedSound))?.left ?? 0) < 0.01);
  await waitUntil('its capture ends', () =>
    presenter.page.evaluate(() => !probe.room.localParticipant.screenAudioTrack),
  );
  for (const client of call.clients) await call.assertNoErrors(client);
});

// Without an audio device Firefox runs no AudioContext, so its channels cannot be measured.
test('Firefox and Chromium each hear a voice and the sound of a published screen', async (context) => {
  const call = new Call(await Cluster.start(context));
  await call.addClient(await launchChromium(context), 'chromium');
  await call.addClient(await launchFirefox(context), 'firefox');
  for (const [presenter, listener] of [call.clients, call.clients.toReversed()]) {
    await presenter.page.evaluate(async () => {
      const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: true });
      const [[track], [audioTrack]] = [stream.getVideoTracks(), stream.getAudioTracks()];
      await probe.room.localParticipant.publishTrack('screen', track, { audioTrack });
    });
    await listener.waitForAudio(2);
    await presenter.page.evaluate(() => probe.room.localParticipant.setScreenShareEnabled(false));
  }
  for (const client of call.clients) await call.assertNoErrors(client);
});

test("an application's track replaces the camera, and a dense display gets a larger layer", async (context) => {
  const call = new Call(await Cluster.start(context));
  const chromium = await launchChromium(context);
  const ada = await call.addClient(chromium, 'ada');
  const viewport = { width: 320, height: 480 };
  const bob = await call.addClient(chromium, 'bob', { viewport });
  await bob.waitForVideo('ada/camera', (height) => height === 180);
  await bob.page.setViewport({ ...viewport, deviceScaleFactor: 2 });
  await bob.waitForVideo('ada/camera', (height) => height === 360);
  const cameraState = await ada.page.evaluate(async () => {
    const local = probe.room.localParticipant;
    const camera = local.tracks.get('camera')?.mediaStreamTrack;
    const canvas = Object.assign(document.createElement('canvas'), { width: 320, height: 200 });
    setInterval(() => canvas.getContext('2d')?.fillRect(Math.random() * 320, Math.random() * 200, 8, 8), 100);
    await local.publishTrack('camera', canvas.captureStream().getTracks()[0]);
    return camera?.readyState;
  });
  assert.equal(cameraState, 'ended');
  await bob.waitForVideo('ada/camera', (height) => height === 200);
});
