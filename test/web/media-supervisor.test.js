/** @import { TestContext } from 'node:test' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate as runPendingTasks } from 'node:timers/promises';
import { MediaSupervisor } from '../../web/sdk/media.js';
import { ANSWER_SDP, FakeConnection } from './fake-peer-connection.js';

const OFFER = {
  sessionId: 1,
  generation: 1,
  epoch: 1,
  sdp: 'o=- 1 2 IN\r\na=candidate:17 1 udp 17 127.0.0.1 1 typ host\r\na=candidate:9 1 tcp 9 127.0.0.1 1 typ host\r\na=candidate:33 1 udp 33 127.0.0.1 2 typ host\r\n',
  standby: { epoch: 2, addresses: ['127.0.0.1:2'] },
};

/** @param {TestContext} context */
async function startSupervisor(context, allowsEdits = true) {
  context.mock.timers.enable({ apis: ['setTimeout'] });
  FakeConnection.allowsEdits = allowsEdits;
  Reflect.set(globalThis, 'RTCPeerConnection', FakeConnection);
  const calls = { takeoverEpochs: /** @type {number[]} */ ([]), answers: /** @type {string[]} */ ([]) };
  const ignore = () => {};
  /** @type {boolean[]} */
  const silenceReports = [];
  const supervisor = new MediaSupervisor({
    send: ({ answer }) => void (answer && calls.answers.push(answer.sdp)),
    handleTakeover: (epoch) => calls.takeoverEpochs.push(epoch),
    handleError: (error) => assert.ifError(error),
    getLocalTrack: () => null,
    prepareConnection: async () => {},
    getSignalling: () => ({
      reachesOwner: false,
      probeGateway: (mediaSilent) => void silenceReports.push(mediaSilent),
      sendRejoin: ignore,
      redialIfStalled: ignore,
      dialIfGatewayIsSilent: ignore,
      expectMessage: ignore,
    }),
    handleReceivers: ignore,
    handleSample: ignore,
    handleRejoinStart: ignore,
    handleRejoinEnd: ignore,
  });
  context.after(() => supervisor.close());
  supervisor.handleMessage({ offer: OFFER });
  await runPendingTasks();
  const runSample = async () => {
    context.mock.timers.tick(100);
    await runPendingTasks();
  };
  const connection = /** @type {FakeConnection} */ (/** @type {unknown} */ (supervisor.connection));
  return { supervisor, connection, calls, runSample, silenceReports };
}

test('only the server confirms a takeover, once for each epoch', async (context) => {
  const { supervisor, connection, calls, runSample } = await startSupervisor(context);
  connection.remote.port = 2;
  await runSample();
  assert.equal(connection.remoteSdps.at(-1), OFFER.sdp.replace('o=- 1 2', 'o=- 1 3'));
  assert.deepEqual(calls.takeoverEpochs, []);
  supervisor.handleMessage({ takeover: { epoch: 2 } });
  supervisor.handleMessage({ offer: { ...OFFER, generation: 2, epoch: 2 } });
  supervisor.handleMessage({ offer: { ...OFFER, generation: 3, epoch: 3 } });
  await runSample();
  assert.deepEqual(calls.takeoverEpochs, [2, 3]);
});

for (const [name, localPort, isAnnounced, expected] of /** @type {const} */ ([
  ['on another network gives the owner a new pair', 5001, false, ['candidate:17r1 1 udp 34 127.0.0.1 1 typ host']],
  ['on the same network adds no candidate', 5000, false, []],
  ['that has taken over adds no candidate', 5001, true, []],
])) {
  test(`the selection of a standby ${name}`, async (context) => {
    const { supervisor, connection, runSample } = await startSupervisor(context);
    for (const ports of [
      [5000, 1],
      [localPort, 2],
    ]) {
      [connection.local.port, connection.remote.port] = ports;
      connection.iceTransport.dispatchEvent(new Event('selectedcandidatepairchange'));
      if (isAnnounced && connection.remote.port === 2) supervisor.handleMessage({ takeover: { epoch: 2 } });
      for (let index = 0; index < 6; index++) await runSample();
    }
    assert.deepEqual(connection.addedCandidates, expected);

    // The pairs of a later ICE restart must not rank below the restored pair, which would prune them.
    supervisor.handleMessage({ offer: { ...OFFER, generation: 2 } });
    await runSample();
    const priorities = connection.remoteSdps
      .at(-1)
      ?.match(/(?<=(udp|tcp) )\d+/g)
      ?.map(Number);
    if (!isAnnounced) assert.deepEqual(priorities, expected.length > 0 ? [42, 34, 58] : [17, 9, 33]);
  });
}

test('sampling continues if the remote candidate has no address', async (context) => {
  const { connection, runSample } = await startSupervisor(context);
  delete connection.remote.address;
  for (let index = 0; index < 3; index++) await runSample();
  assert.equal(connection.statsCount, 4);
});

for (const allowsEdits of [true, false]) {
  test(`the answer has audio NACK only if the browser allows the edit: ${allowsEdits}`, async (context) => {
    const { calls } = await startSupervisor(context, allowsEdits);
    assert.deepEqual(calls.answers, [allowsEdits ? `${ANSWER_SDP}a=rtcp-fb:111 nack\r\n` : ANSWER_SDP]);
  });
}

test('a session reports silence only after its first packet', async (context) => {
  let now = 0;
  context.mock.method(performance, 'now', () => now);
  const { connection, runSample, silenceReports } = await startSupervisor(context);
  const runSamples = async (/** @type {number} */ count) => {
    for (let index = 0; index < count; index++) {
      now += 100;
      await runSample();
    }
  };
  await runSamples(5);
  assert.deepEqual(new Set(silenceReports), new Set([false]));
  connection.bytesReceived += 100;
  await runSamples(5);
  assert.equal(silenceReports.at(-1), true);
});
