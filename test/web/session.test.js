/** @import { TestContext } from 'node:test' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate as runPendingTasks } from 'node:timers/promises';
import { MediaSession } from '../../web/sdk/session.js';
import { Recovery } from '../../web/sdk/recovery.js';
import { Watchdog } from '../../web/sdk/watchdog.js';

/** A peer connection that accepts every description. */
class FakeConnection {
  signalingState = 'stable';
  getSenders = () => Array(3).fill({ track: null });
  getReceivers = () => [{}];
  getTransceivers = () => [];
  createAnswer = async () => ({ sdp: '' });
  async setRemoteDescription() {}
  async setLocalDescription() {}
}

/**
 * Starts a session whose owner and standbys have the epochs 1 to 3, each on the port of that number.
 * @param {TestContext} context
 */
async function startSession(context) {
  context.mock.timers.enable({ apis: ['setTimeout'] });
  Reflect.set(globalThis, 'RTCPeerConnection', FakeConnection);
  /** @type {number[]} */
  const ownerEpochs = [];
  const ignore = () => {};
  const session = new MediaSession(1, 'vp8', {
    getLocalTrack: () => null,
    handleOwnerEpoch: (epoch) => ownerEpochs.push(epoch),
    handleAnswer: ignore,
    handleReceivers: ignore,
    handleTakeover: ignore,
    handleFailure: (error) => assert.ifError(error),
  });
  session.handleOffer({
    sessionId: 1,
    generation: 1,
    epoch: 1,
    sdp: '',
    standby: { epoch: 2, sdp: '', addresses: ['127.0.0.1:2'] },
    secondStandby: { epoch: 3, ssrcOffset: 256, addresses: ['127.0.0.1:3'] },
  });
  await runPendingTasks();
  /** @type {(port: number, durationMs: number) => Promise<void>} */
  const selectPort = async (port, durationMs) => {
    session.handleSelectedAddress('127.0.0.1', port);
    context.mock.timers.tick(durationMs);
    await runPendingTasks();
  };
  return { selectPort, ownerEpochs };
}

test('a brief selection of the second standby applies only the offer of the first', async (context) => {
  const { selectPort, ownerEpochs } = await startSession(context);
  await selectPort(3, 50);
  await selectPort(2, 1000);
  assert.deepEqual(ownerEpochs, [1, 2]);
});

test('a lasting selection of the second standby is followed, and so is the return from it', async (context) => {
  const { selectPort, ownerEpochs } = await startSession(context);
  await selectPort(3, 1000);
  await selectPort(1, 1000);
  assert.deepEqual(ownerEpochs, [1, 3, 1]);
});

test('a takeover by a standby from which the browser had returned is new to the watchdog', () => {
  const watchdog = new Watchdog(0, () => {}, new Recovery());
  watchdog.handleTakeover(1000, 3);
  watchdog.limitTakeoverEpoch(2);
  assert.ok(watchdog.handleTakeover(9000, 3));
});
