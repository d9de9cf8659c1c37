import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate as runPendingTasks } from 'node:timers/promises';
import { AudioPlayer } from '../../web/sdk/audio.js';
import { FakeAudioOutputs } from './fake-audio-outputs.js';

test("each audio slot's jitter buffer follows the server's delay, also in a new session", () => {
  Object.assign(globalThis, {
    MediaStream: class {},
    Audio: class {
      async play() {}
    },
  });
  const player = new AudioPlayer(() => {});
  const receivers = /** @type {RTCRtpReceiver[]} */ ([{}, {}, {}]);
  const listTargets = () => receivers.map(({ jitterBufferTarget }) => jitterBufferTarget);
  player.setDelays([300, 200, 0]);
  player.setReceivers(receivers);
  assert.deepEqual(listTargets(), [300, 200, 0]);
  player.setDelays([]);
  assert.deepEqual(listTargets(), [0, 0, 0]);
});

const createReceivers = () => /** @type {RTCRtpReceiver[]} */ ([{}, {}, {}]);

async function startHeadsetPlayback() {
  const outputs = new FakeAudioOutputs();
  /** @type {boolean[]} */
  const canPlayEvents = [];
  const player = new AudioPlayer((canPlay) => canPlayEvents.push(canPlay));
  await player.setOutputDevice('headset');
  player.setReceivers(createReceivers());
  await runPendingTasks();
  return { outputs, player, canPlayEvents };
}

/** @type {[string, (player: AudioPlayer, outputs: FakeAudioOutputs) => unknown, string][]} */
const RECOVERY_CASES = [
  ['replaceUnpluggedDevice', (player) => player.replaceUnpluggedDevice(), 'built-in'],
  ['setOutputDevice', (player) => player.setOutputDevice('usb'), 'usb'],
  [
    'both calls at once',
    (player) => Promise.all([player.setOutputDevice('usb'), player.replaceUnpluggedDevice()]),
    'usb',
  ],
  ['its return', (_, outputs) => outputs.changeDevices(['built-in', 'headset']), 'headset'],
];

for (const trigger of ['devicechange', 'a new session']) {
  for (const [name, restoreAudio, expectedId] of RECOVERY_CASES) {
    test(`without the output device, canPlay is false from ${trigger} until ${name}`, async () => {
      const { outputs, player, canPlayEvents } = await startHeadsetPlayback();
      outputs.deviceIds = ['built-in', 'usb'];
      if (trigger === 'devicechange') outputs.dispatchEvent(new Event(trigger));
      else player.setReceivers(createReceivers());
      await runPendingTasks();
      await assert.rejects(player.setOutputDevice('unknown'));
      await player.setOutputDevice('headset');
      await runPendingTasks();
      assert.deepEqual(outputs.listAudibleDevices(), []);
      assert.deepEqual(canPlayEvents, [false]);

      await restoreAudio(player, outputs);
      await runPendingTasks();
      assert.deepEqual(outputs.listAudibleDevices(), Array(3).fill(expectedId));
      assert.deepEqual(canPlayEvents, [false, true]);
    });
  }
}

test('the output device is kept if the browser hides device IDs', async () => {
  const { outputs, player, canPlayEvents } = await startHeadsetPlayback();
  await outputs.changeDevices(['']);
  player.replaceUnpluggedDevice();
  await runPendingTasks();
  assert.deepEqual(canPlayEvents, []);
  assert.equal(player.outputDeviceId, 'headset');
});

test('a device change that finishes after close attaches no stream', async () => {
  const { outputs, player } = await startHeadsetPlayback();
  await outputs.changeDevices(['built-in']);
  player.replaceUnpluggedDevice();
  player.close();
  await runPendingTasks();
  assert.deepEqual(outputs.listAudibleDevices(), []);
});
