/** @import { TestContext } from 'node:test' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate as runPendingTasks } from 'node:timers/promises';
import { MediaSupervisor } from '../../web/sdk/media.js';
import { GAP_REPORT_INTERVAL_MS } from '../../web/sdk/silence-report.js';
import { ANSWER_SDP, FakeConnection } from './fake-peer-connection.js';

const OFFER = { sessionId: 1, generation: 1, epoch: 1, sdp: 'o=- 1 2 IN\r\na=ice-ufrag:node\r\na=ice-pwd:secret\r\n' };
const STEP_MS = 10;

/**
 * @param {TestContext} context
 * @param {string[]} silenceAddresses
 */
async function startCall(context, silenceAddresses) {
  context.mock.timers.enable({ apis: ['setTimeout', 'Date'] });
  context.mock.method(performance, 'now', () => Date.now());
  /** @type {FakeConnection[]} */
  const connections = [];
  class RecordedConnection extends FakeConnection {
    index = connections.push(this);
    createDataChannel = () => {};
    /** @override */
    setLocalDescription = (description = { sdp: ANSWER_SDP }) => super.setLocalDescription(description);
  }
  Reflect.set(globalThis, 'RTCPeerConnection', RecordedConnection);
  const ignore = () => {};
  const supervisor = new MediaSupervisor({
    send: ignore,
    handleTakeover: ignore,
    handleError: (error) => assert.ifError(error),
    getLocalTrack: () => null,
    prepareConnection: async () => {},
    getSignalling: () => undefined,
    handleReceivers: ignore,
    handleSample: ignore,
    handleRejoinStart: ignore,
    handleRejoinEnd: ignore,
  });
  context.after(() => supervisor.close());
  supervisor.handleMessage({ offer: { ...OFFER, silenceAddresses } });
  const runFor = async (/** @type {number} */ durationMs, /** @type {boolean} */ isReceiving) => {
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
      if (isReceiving) connections[0].bytesReceived++;
      context.mock.timers.tick(STEP_MS);
      await runPendingTasks();
    }
  };
  await runFor(500, true);
  const listReports = () =>
    connections.slice(1).flatMap(({ remoteSdps }) => remoteSdps.map((sdp) => sdp.match(/ice-ufrag:(.*)/)?.[1]));
  return { supervisor, connections, runFor, listReports };
}

test('a gap is reported before a silence, and only once in GAP_REPORT_INTERVAL_MS', async (context) => {
  const { supervisor, connections, runFor, listReports } = await startCall(context, ['127.0.0.1:3']);
  assert.deepEqual(listReports(), []);
  for (const mediaMs of [1000, GAP_REPORT_INTERVAL_MS]) {
    await runFor(260, false);
    assert.deepEqual(listReports(), ['node+gap']);
    await runFor(mediaMs, true);
  }
  await runFor(450, false);
  assert.deepEqual(listReports(), ['node+gap', 'node+gap', 'node+silent']);
  supervisor.close();
  await runFor(GAP_REPORT_INTERVAL_MS, false);
  assert.deepEqual(new Set(connections.map(({ signalingState }) => signalingState)), new Set(['closed']));
});

test('a session without a standby in another region has one peer connection', async (context) => {
  const { connections, runFor } = await startCall(context, []);
  await runFor(450, false);
  assert.equal(connections.length, 1);
});
