/** @import { TestContext } from 'node:test' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate as runPendingTasks } from 'node:timers/promises';
import { MediaSession } from '../../web/sdk/session.js';

/** A peer connection that accepts every description. */
class FakeConnection {
  signalingState = 'stable';
  getSenders = () => Array(3).fill({ track: null });
  getReceivers = () => [{}];
  getTransceivers = () => this.getSenders().map((sender, mid) => ({ sender, mid }));
  createAnswer = async () => this.localDescription;
  /** @type {number[]} */
  appliedEpochs = [];
  sdp = '';
  get localDescription() {
    return { sdp: this.sdp };
  }
  addEventListener() {}
  /** @param {{sdp: string}} description */
  async setRemoteDescription({ sdp }) {
    this.sdp = sdp;
    this.appliedEpochs.push(Number(sdp.match(/\d+/)) / 128);
  }
  async setLocalDescription() {}
}

/**
 * Starts a session whose owner and standbys have the epochs 1 to 3, each on the port of that number.
 * @param {TestContext} context
 * @param {object} offerFields
 */
async function startSession(context, offerFields = {}) {
  context.mock.timers.enable({ apis: ['setTimeout', 'setInterval'] });
  Reflect.set(globalThis, 'RTCPeerConnection', FakeConnection);
  const ignore = () => {};
  /** @type {string[]} */
  const answers = [];
  const session = new MediaSession(1, 'vp8', {
    getLocalTrack: () => null,
    handleBeaconReceiver: ignore,
    handleAnswer: ({ sdp }) => answers.push(sdp),
    countRemoteVideos: () => 0,
    handleVideoReceiver: ignore,
    prepareReceivers: async () => {},
    handleReceivers: ignore,
    handleTakeover: ignore,
    handleFailure: (error) => assert.ifError(error),
  });
  session.handleOffer({
    sessionId: 1,
    generation: 1,
    epoch: 1,
    sdp: 'a=ssrc:128',
    standby: { epoch: 2, sdp: '', addresses: ['127.0.0.1:2'] },
    secondStandby: { epoch: 3, ssrcOffset: 256, addresses: ['127.0.0.1:3'] },
    ...offerFields,
  });
  await runPendingTasks();
  /** @type {(port: number, durationMs: number) => Promise<void>} */
  const selectPort = async (port, durationMs) => {
    session.handleSelectedAddress('127.0.0.1', port);
    context.mock.timers.tick(durationMs);
    await runPendingTasks();
  };
  return { session, answers, selectPort, ownerEpochs: Reflect.get(session.connection, 'appliedEpochs') };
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

test('an offer that is superseded while it waits is not applied', async (context) => {
  const { session, ownerEpochs } = await startSession(context);
  for (const epoch of [4, 5, 6])
    session.handleOffer({ sessionId: 1, generation: epoch, epoch, sdp: `a=ssrc:${128 * epoch}` });
  await runPendingTasks();
  assert.deepEqual(ownerEpochs, [1, 6]);
});

test('a partial answer precedes the whole one only if the offer allows it', async (context) => {
  const sdp = 'v=0\r\nm=audio\r\nm=video\r\n';
  assert.deepEqual((await startSession(context, { sdp, allowsPartial: true })).answers, ['v=0\r\nm=audio\r\n', sdp]);
  context.mock.timers.reset();
  assert.deepEqual((await startSession(context, { sdp })).answers, [sdp]);
});
