/** @import { TestContext } from 'node:test' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate as runPendingTasks } from 'node:timers/promises';
import { MediaSession } from '../../web/sdk/session.js';
import { FakeConnection } from './fake-peer-connection.js';

/**
 * Starts a session whose owner and standbys have the epochs 1 to 3, each on the port of that number.
 * @param {TestContext} context
 */
async function startSession(context) {
  context.mock.timers.enable({ apis: ['setTimeout'] });
  Reflect.set(globalThis, 'RTCPeerConnection', FakeConnection);
  const ignore = () => {};
  const session = new MediaSession(1, 'vp8', {
    getLocalTrack: () => null,
    handleAnswer: ignore,
    handleReceivers: ignore,
    handleBeaconReceiver: ignore,
    handleFailure: (error) => assert.ifError(error),
  });
  session.handleOffer({
    sessionId: 1,
    generation: 0,
    epoch: 1,
    sdp: 'o=- 1 1',
    standby: { epoch: 2, addresses: ['127.0.0.1:2'] },
    secondStandby: { epoch: 3, addresses: ['127.0.0.1:3'] },
  });
  await runPendingTasks();
  /** @type {(port: number, durationMs: number) => Promise<void>} */
  const selectPort = async (port, durationMs) => {
    session.handleSelectedAddress('127.0.0.1', port);
    context.mock.timers.tick(durationMs);
    await runPendingTasks();
  };
  const { remoteSdps } = /** @type {FakeConnection} */ (/** @type {unknown} */ (session.connection));
  // In generation 0, the session version is the epoch.
  return { session, selectPort, listAppliedEpochs: () => remoteSdps.map((sdp) => Number(sdp.split(' ')[2])) };
}

test('a brief selection of the second standby applies only the offer of the first', async (context) => {
  const { selectPort, listAppliedEpochs } = await startSession(context);
  await selectPort(3, 50);
  await selectPort(2, 1000);
  assert.deepEqual(listAppliedEpochs(), [1, 2]);
});

test('a lasting selection of the second standby is followed, and so is the return from it', async (context) => {
  const { selectPort, listAppliedEpochs } = await startSession(context);
  await selectPort(3, 1000);
  await selectPort(1, 1000);
  assert.deepEqual(listAppliedEpochs(), [1, 3, 1]);
});

test("a failed owner's late offer does not undo the move to its standby", async (context) => {
  const { session, selectPort, listAppliedEpochs } = await startSession(context);
  await selectPort(2, 1000);
  const standby = { epoch: 2, addresses: ['127.0.0.1:2'] };
  session.handleOffer({ sessionId: 1, generation: 10, epoch: 1, sdp: 'o=- 1 11', standby });
  await runPendingTasks();
  // The session version is the generation plus the epoch.
  assert.deepEqual(listAppliedEpochs(), [1, 2, 11, 12]);
});

for (const hasLocalCandidate of [false, true]) {
  test(`remote candidates are repeated after gathering only without a local one: ${hasLocalCandidate}`, async (context) => {
    const { session } = await startSession(context);
    const connection = /** @type {FakeConnection} */ (/** @type {unknown} */ (session.connection));
    const candidate = 'candidate:31 1 udp 31 127.0.0.1 1 typ host';
    session.handleOffer({ sessionId: 1, generation: 1, epoch: 1, sdp: `o=- 1 2\r\na=${candidate}\r\n` });
    await runPendingTasks();
    const sdp = hasLocalCandidate ? 'a=candidate:0 1 udp 1 127.0.0.1 5000 typ host\r\n' : 'a=end-of-candidates\r\n';
    for (const iceGatheringState of ['gathering', 'complete']) {
      Object.assign(connection, { iceGatheringState, localDescription: { sdp } });
      connection.dispatchEvent(new Event('icegatheringstatechange'));
      await runPendingTasks();
    }
    assert.deepEqual(connection.addedCandidates, hasLocalCandidate ? [] : [candidate]);
  });
}

test(
  "the connection accepts the standby's audio while a dialog blocks the page's thread",
  { todo: "only the page's thread can apply the standby's SSRCs" },
  async (context) => {
    const { session } = await startSession(context);
    const standby = { epoch: 2, addresses: ['127.0.0.1:2'] };
    session.handleOffer({ sessionId: 1, generation: 1, epoch: 1, sdp: 'o=- 1 2\r\na=ssrc:1000 cname:a\r\n', standby });
    await runPendingTasks();
    // A blocked page runs no handler, so this description stays in effect. Each epoch adds 128 to an SSRC.
    const { remoteSdps } = /** @type {FakeConnection} */ (/** @type {unknown} */ (session.connection));
    assert.match(remoteSdps.at(-1) ?? '', /a=ssrc:1128 /);
  },
);
