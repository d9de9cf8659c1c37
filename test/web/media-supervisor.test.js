/** @import { TestContext } from 'node:test' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate as runPendingTasks } from 'node:timers/promises';
import { MediaSupervisor } from '../../web/sdk/media.js';

const ANSWER_SDP = 'a=rtpmap:63 red/48000/2\r\na=rtcp-fb:111 transport-cc\r\n';
const OFFER = {
  sessionId: 1,
  generation: 1,
  epoch: 1,
  sdp: 'a=candidate:17 1 udp 17 127.0.0.1 1 typ host\r\na=candidate:9 1 tcp 9 127.0.0.1 1 typ host\r\na=candidate:33 1 udp 33 127.0.0.1 2 typ host\r\n',
  standby: { epoch: 2, sdp: 'standby', addresses: ['127.0.0.1:2'] },
};

/** A connected peer connection whose statistics and treatment of an edited answer the test chooses. */
class FakeConnection {
  static allowsEdits = true;
  /** @type {{address?: string, port: number}} */
  remote = { address: '127.0.0.1', port: 1 };
  remoteSdp = '';
  statsCount = 0;
  signalingState = 'stable';
  connectionState = 'connected';
  addEventListener() {}
  getSenders = () => Array(3).fill({ track: null });
  local = { port: 5000 };
  iceTransport = Object.assign(new EventTarget(), { getSelectedCandidatePair: () => this });
  /** @type {string[]} */
  addedCandidates = [];
  addIceCandidate = async (/** @type {{candidate: string}} */ { candidate }) => this.addedCandidates.push(candidate);
  getReceivers = () => [{ transport: this }];
  getTransceivers = () => [];
  createAnswer = async () => ({ sdp: ANSWER_SDP });
  setRemoteDescription = async (/** @type {{sdp: string}} */ { sdp }) => void (this.remoteSdp = sdp);
  close = () => (this.signalingState = 'closed');

  /** @param {{sdp: string}} description */
  async setLocalDescription({ sdp }) {
    if (sdp !== ANSWER_SDP && !FakeConnection.allowsEdits) throw new DOMException('', 'InvalidModificationError');
  }

  async getStats() {
    const pair = { type: 'candidate-pair', selected: true, remoteCandidateId: 'remote' };
    return new Map(Object.entries({ pair: { ...pair, bytesReceived: ++this.statsCount }, remote: this.remote }));
  }
}

/** @param {TestContext} context */
async function startSupervisor(context, allowsEdits = true) {
  context.mock.timers.enable({ apis: ['setTimeout'] });
  FakeConnection.allowsEdits = allowsEdits;
  Reflect.set(globalThis, 'RTCPeerConnection', FakeConnection);
  const calls = { takeoverEpochs: /** @type {number[]} */ ([]), answers: /** @type {string[]} */ ([]) };
  const ignore = () => {};
  const supervisor = new MediaSupervisor({
    send: ({ answer }) => void (answer && calls.answers.push(answer.sdp)),
    handleTakeover: (epoch) => calls.takeoverEpochs.push(epoch),
    handleError: (error) => assert.ifError(error),
    getLocalTrack: () => null,
    prepareConnection: async () => {},
    expectMessage: ignore,
    handleReceivers: ignore,
    handleSample: ignore,
    handleInterruption: ignore,
  });
  context.after(() => supervisor.close());
  supervisor.handleMessage({ offer: OFFER });
  await runPendingTasks();
  const runSample = async () => {
    context.mock.timers.tick(100);
    await runPendingTasks();
  };
  const connection = /** @type {FakeConnection} */ (/** @type {unknown} */ (supervisor.connection));
  return { supervisor, connection, calls, runSample };
}

test('only the server confirms a takeover, once for each epoch', async (context) => {
  const { supervisor, connection, calls, runSample } = await startSupervisor(context);
  connection.remote.port = 2;
  await runSample();
  assert.equal(connection.remoteSdp, 'standby');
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
    const priorities = connection.remoteSdp.match(/(?<=(udp|tcp) )\d+/g)?.map(Number);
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

test("sampling follows a worker's timer while the page's timers do not run", async (context) => {
  /** @type {{isTerminated: boolean, sendReplies: () => void}[]} */
  const workers = [];
  class FakeWorker {
    isTerminated = false;
    /** @type {unknown[]} */
    #replies = ['started'];
    onmessage = (/** @type {{data: unknown}} */ _) => {};
    constructor() {
      workers.push(this);
    }
    postMessage = (/** @type {{id: number}} */ { id }) => this.#replies.push(id);
    sendReplies = () => this.#replies.splice(0).forEach((data) => this.onmessage({ data }));
    terminate = () => (this.isTerminated = true);
  }
  Reflect.set(globalThis, 'Worker', FakeWorker);
  context.after(() => Reflect.deleteProperty(globalThis, 'Worker'));
  const { supervisor, connection } = await startSupervisor(context);
  const runWorker = async () => {
    workers[0].sendReplies();
    await runPendingTasks();
  };
  for (let index = 0; index < 4; index++) await runWorker();
  assert.equal(connection.statsCount, 4);
  supervisor.close();
  await runWorker();
  assert.ok(workers[0].isTerminated);
});
