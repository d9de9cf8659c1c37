/** @import { TestContext } from 'node:test' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Signalling } from '../../web/sdk/signalling.js';

const REJOIN = { sessionId: 1, reason: 'media-silence', keepSession: true };

class FakeSocket {
  static CONNECTING = 0;
  static OPEN = 1;
  static CLOSED = 3;
  /** @type {FakeSocket[]} */
  static instances = [];
  readyState = FakeSocket.CONNECTING;
  /** @type {string[]} */
  messageNames = [];
  onopen = () => {};
  onclose = () => {};
  onmessage = (/** @type {{data: string}} */ _) => {};
  /** @param {string} url */
  constructor(url) {
    this.url = url;
    FakeSocket.instances.push(this);
  }
  send = (/** @type {string} */ text) => this.messageNames.push(...Object.keys(JSON.parse(text)));
  receive = (/** @type {object} */ message) => this.onmessage({ data: JSON.stringify(message) });
  close = () => (this.readyState = FakeSocket.CLOSED);
  finishHandshake() {
    this.readyState = FakeSocket.OPEN;
    this.onopen();
  }
}

/**
 * Joins through the first of `gatewayCount` gateways. The page's timers never fire, as in a hidden tab.
 * @param {TestContext} context
 */
function joinRoom(context, gatewayCount = 2) {
  context.mock.timers.enable({ apis: ['setTimeout', 'setInterval'] });
  let now = 0;
  context.mock.method(performance, 'now', () => now);
  const sockets = (FakeSocket.instances = /** @type {FakeSocket[]} */ ([]));
  Reflect.set(globalThis, 'WebSocket', FakeSocket);
  const urls = Array.from({ length: gatewayCount }, (_, index) => `http://127.0.0.1:${index + 1}`);
  const signalling = new Signalling(urls, {
    createFirstMessage: () => /** @type {any} */ ({ resume: {} }),
    handleMessage: () => {},
    handleInterruption: () => {},
    handleRefusal: () => assert.fail('the client was refused'),
  });
  signalling.open();
  sockets[0].finishHandshake();
  sockets[0].receive({ joined: {} });
  now += 10_000;
  const probeFor = (/** @type {number} */ durationMs, hasMedia = false) => {
    for (const endTime = now + durationMs; now < endTime; now += 50) signalling.probeGateway(!hasMedia, true, hasMedia);
  };
  const runTimersFor = (/** @type {number} */ durationMs) => {
    for (const endTime = now + durationMs; now < endTime; now += 50) context.mock.timers.tick(50);
  };
  return { signalling, sockets, probeFor, runTimersFor };
}

test('a rejoin request ends the back-off, and follows the resume until an offer arrives', (context) => {
  const { signalling, sockets } = joinRoom(context);
  sockets[0].onclose();
  signalling.sendRejoin(REJOIN);
  sockets[1].finishHandshake();
  assert.deepEqual(sockets[1].messageNames, ['resume', 'rejoin']);
  sockets[1].receive({ joined: {} });
  sockets[1].receive({ offer: {} });
  signalling.open();
  sockets[2].finishHandshake();
  assert.deepEqual(sockets[2].messageNames, ['resume']);
});

test('a silent gateway is kept until a further one has joined', (context) => {
  const { signalling, sockets, probeFor } = joinRoom(context);
  probeFor(750);
  sockets[1].finishHandshake();
  signalling.send({ sync: { rosterVersion: 1 } });
  assert.equal(sockets[0].messageNames.at(-1), 'sync');
  sockets[1].receive({ joined: {} });
  assert.equal(sockets[0].readyState, FakeSocket.CLOSED);
  assert.ok(signalling.reachesOwner);
});

test('a further gateway is dialled after 500 ms without media, and after 700 ms with it', (context) => {
  for (const [hasMedia, timeoutMs] of /** @type {const} */ ([
    [false, 500],
    [true, 700],
  ])) {
    const { sockets, probeFor } = joinRoom(context);
    probeFor(timeoutMs, hasMedia);
    assert.equal(sockets.length, 1);
    probeFor(50, hasMedia);
    assert.equal(sockets.length, 2);
    context.mock.timers.reset();
  }
});

for (const flag of ['ownerAlive', 'ownerNew']) {
  test(`a gateway that reports ${flag} is the only one dialled`, (context) => {
    const { sockets, probeFor } = joinRoom(context);
    for (let index = 0; index < 10; index++) {
      probeFor(500);
      sockets[0].receive({ heartbeat: { [flag]: true } });
    }
    assert.equal(sockets.length, 1);
  });
}

test('a gateway is not doubted until 3 s after a fragment of a large message', (context) => {
  const { sockets, probeFor } = joinRoom(context);
  sockets[0].receive({ fragment: { text: '{' } });
  probeFor(3000);
  assert.equal(sockets.length, 1);
  probeFor(50);
  assert.equal(sockets.length, 2);
});

test('a gateway has one handshake at a time, which is replaced when packets return', (context) => {
  const { signalling, sockets, probeFor } = joinRoom(context, 1);
  sockets[0].onclose();
  probeFor(2500);
  assert.equal(sockets.length, 2);
  signalling.redialIfStalled();
  assert.deepEqual(
    sockets.slice(1).map(({ readyState }) => readyState),
    [FakeSocket.CLOSED, FakeSocket.CONNECTING],
  );
});

const UNMUTE = {
  update: { sequence: 1, publishing: { microphone: true, camera: false, screen: false }, requestVersions: {} },
};

test('a source that is turned on does not wait for a hung gateway', (context) => {
  const { signalling, sockets, runTimersFor } = joinRoom(context);
  signalling.send(UNMUTE);
  runTimersFor(400);
  assert.equal(sockets.length, 2);
});

test('an update that waits for the store keeps its gateway', (context) => {
  const { signalling, sockets, runTimersFor } = joinRoom(context);
  signalling.send(UNMUTE);
  for (let index = 0; index < 30; index++) {
    runTimersFor(200);
    sockets[0].receive({ heartbeat: { ownerAlive: true } });
  }
  assert.equal(sockets.length, 1);
});

test('a repeated update does not restart the probes of its gateway', (context) => {
  const { signalling, sockets, runTimersFor } = joinRoom(context);
  signalling.send(UNMUTE);
  for (let index = 0; index < 10; index++) {
    runTimersFor(1200);
    const socket = sockets[sockets.length - 1];
    if (socket.readyState === FakeSocket.CONNECTING) {
      socket.finishHandshake();
      socket.receive({ joined: {} });
      signalling.send(UNMUTE);
    } else socket.receive({ heartbeat: { ownerAlive: true } });
  }
  assert.ok(sockets.length <= 4, `connection count: expected at most 4, actual ${sockets.length}`);
});

const BULK_DATA = { data: { sequence: 1, firstPending: 1, text: 'x'.repeat(32_000) } };

test('an upload keeps its gateway until 3 s after its latest progress', (context) => {
  const { signalling, sockets, probeFor } = joinRoom(context);
  signalling.send(BULK_DATA);
  probeFor(2000, true);
  signalling.recordDataProgress(32_000);
  probeFor(3000, true);
  assert.equal(sockets.length, 1);
  probeFor(50, true);
  assert.equal(sockets.length, 2);
});

test('an upload does not delay the next dial while no media arrives', (context) => {
  const { signalling, sockets, probeFor } = joinRoom(context);
  signalling.send(BULK_DATA);
  probeFor(750);
  assert.equal(sockets.length, 2);
});

test('a short message does not delay the next dial', (context) => {
  const { signalling, sockets, probeFor } = joinRoom(context);
  signalling.recordDataProgress(200);
  probeFor(750, true);
  assert.equal(sockets.length, 2);
});

for (const [joined, isRepeated] of /** @type {const} */ ([
  [{}, false],
  [{ provisional: true }, true],
  [{ generation: 'second' }, true],
])) {
  test(`a resume that precedes an echo is repeated after ${JSON.stringify(joined)}: ${isRepeated}`, (context) => {
    const { signalling, sockets, runTimersFor } = joinRoom(context);
    sockets[0].receive({ joined: { memberId: 2 } });
    signalling.open();
    sockets[1].finishHandshake();
    sockets[0].receive({ data: { from: 2, sequence: 1, index: 101 } });
    sockets[1].receive({ joined: { memberId: 2, ...joined } });
    assert.equal(signalling.isJoined, !isRepeated);
    runTimersFor(100);
    assert.equal(sockets.length, isRepeated ? 3 : 2);
  });
}

test('a new session dials after 200 ms, unless its gateway has sent any message', (context) => {
  for (const isAnswering of [false, true]) {
    const { signalling, sockets, probeFor } = joinRoom(context);
    probeFor(150);
    signalling.dialIfGatewayIsSilent();
    assert.equal(sockets.length, 1);
    if (isAnswering) sockets[0].receive({ heartbeat: {} });
    probeFor(50);
    signalling.dialIfGatewayIsSilent();
    assert.equal(sockets.length, isAnswering ? 1 : 2);
    context.mock.timers.reset();
  }
});

test('an expected message leaves only a gateway that answers no ping', (context) => {
  for (const isAnswering of [false, true]) {
    const { signalling, sockets, runTimersFor } = joinRoom(context);
    signalling.expectMessage();
    runTimersFor(950);
    assert.deepEqual(sockets[0].messageNames, ['resume', 'ping']);
    assert.equal(sockets.length, 1);
    if (isAnswering) sockets[0].receive({ heartbeat: {} });
    runTimersFor(100);
    assert.equal(sockets.length, isAnswering ? 1 : 2);
    context.mock.timers.reset();
  }
});

test('slow gateways get one dial for all expected messages', (context) => {
  const { signalling, sockets, runTimersFor } = joinRoom(context);
  for (let index = 0; index < 10; index++) {
    signalling.expectMessage();
    runTimersFor(2000);
    const socket = sockets[sockets.length - 1];
    if (socket.readyState === FakeSocket.CONNECTING) {
      socket.finishHandshake();
      socket.receive({ joined: {} });
    } else socket.receive({ heartbeat: { ownerAlive: true } });
  }
  assert.equal(sockets.length, 2);
});

test('an unmute on a slow link bypasses a hung gateway within 1 s', (context) => {
  const attachDurationMs = 600;
  const { signalling, sockets, runTimersFor } = joinRoom(context);
  signalling.open();
  runTimersFor(attachDurationMs);
  const socket = sockets[1];
  socket.finishHandshake();
  socket.receive({ joined: {} });
  runTimersFor(1000);
  const socketCount = sockets.length;
  signalling.send(UNMUTE);
  runTimersFor(1000 - attachDurationMs);
  assert.equal(sockets.length, socketCount + 1);
});

test('refusals of a cut-off region lead half a cycle on, and still reach every gateway', (context) => {
  const { sockets, runTimersFor } = joinRoom(context, 6);
  while (sockets.length < 6) {
    const socketCount = sockets.length;
    sockets[socketCount - 1].receive({ error: { code: 'unavailable', fatal: true, cutOff: true } });
    while (sockets.length === socketCount) runTimersFor(50);
  }
  assert.deepEqual(
    sockets.map(({ url }) => Number(new URL(url).port)),
    [1, 4, 5, 2, 3, 6],
  );
});
