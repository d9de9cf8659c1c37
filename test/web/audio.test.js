import assert from 'node:assert/strict';
import { test } from 'node:test';
import { AudioPlayer } from '../../web/sdk/audio.js';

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
