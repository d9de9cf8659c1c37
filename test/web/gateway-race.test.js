import assert from 'node:assert/strict';
import { test } from 'node:test';
import { HEAD_START_MS } from '../../web/sdk/gateway-race.js';
import { Signalling } from '../../web/sdk/signalling.js';

/** @param {import('node:test').TestContext} t */
function startSignalling(t) {
  t.mock.timers.enable({ apis: ['setTimeout', 'setInterval'] });
  /** @type {FakeSocket[]} */
  const sockets = [];
  class FakeSocket {
    static CONNECTING = 0;
    static OPEN = 1;
    readyState = 0;
    /** @type {any[]} */
    sent = [];
    /** @type {(() => void) | null} */
    onopen = null;
    /** @type {(() => void) | null} */
    onclose = null;
    constructor(/** @type {string} */ url) {
      this.host = new URL(url).host;
      sockets.push(this);
    }
    send = (/** @type {string} */ text) => this.sent.push(JSON.parse(text));
    close = () => (this.readyState = 3);
    finishHandshake() {
      this.readyState = 1;
      this.onopen?.();
    }
  }
  Reflect.set(globalThis, 'WebSocket', FakeSocket);
  const handler = { createFirstMessage: (/** @type {number} */ attempt) => ({ attempt }), handleInterruption() {} };
  const urls = ['far', 'silent', 'second', 'nearest'].map((host) => `https://${host}`);
  const signalling = new Signalling(urls, /** @type {any} */ (handler));
  signalling.open();
  /** Fails the connection of `socket`, and returns that of the next attempt. */
  const failSocket = (/** @type {FakeSocket} */ socket) => {
    socket.onclose?.();
    t.mock.timers.tick(1000);
    return sockets[sockets.length - 1];
  };
  return { signalling, sockets, failSocket };
}

test('a first gateway that opens within its head start is the only one dialled', (t) => {
  const { sockets } = startSignalling(t);
  t.mock.timers.tick(HEAD_START_MS - 1);
  sockets[0].finishHandshake();
  t.mock.timers.tick(1000);
  assert.deepEqual(
    sockets.map(({ sent }) => sent),
    [[{ attempt: 1 }]],
  );
});

test('the join goes only to the gateway that opens first, and later attempts follow the order of the answers', (t) => {
  const { sockets, failSocket } = startSignalling(t);
  t.mock.timers.tick(HEAD_START_MS);
  const [far, , second, nearest] = sockets;
  nearest.finishHandshake();
  second.finishHandshake();
  assert.deepEqual([far.sent, second.sent, nearest.sent], [[], [], [{ attempt: 1 }]]);
  assert.deepEqual([far.readyState, second.readyState, nearest.readyState], [3, 3, 1]);
  const next = failSocket(nearest);
  next.finishHandshake();
  assert.deepEqual([next.host, next.sent], ['second', [{ attempt: 2 }]]);
});

test('a first gateway that wins the race keeps the join, and the runner-up is next', (t) => {
  const { sockets, failSocket } = startSignalling(t);
  t.mock.timers.tick(HEAD_START_MS);
  const [first, , , nearest] = sockets;
  first.finishHandshake();
  nearest.finishHandshake();
  assert.deepEqual([first.sent, nearest.sent, nearest.readyState], [[{ attempt: 1 }], [], 3]);
  assert.equal(failSocket(first).host, 'nearest');
});

test('a redial beside an open connection races the next two gateways', (t) => {
  const { signalling, sockets } = startSignalling(t);
  sockets[0].finishHandshake();
  signalling.open();
  t.mock.timers.tick(HEAD_START_MS);
  sockets[3].finishHandshake();
  assert.deepEqual(
    sockets.map(({ host, sent, readyState }) => [host, sent, readyState]),
    [
      ['far', [{ attempt: 1 }], 1],
      ['silent', [], 3],
      ['second', [], 0],
      ['nearest', [{ attempt: 2 }], 1],
    ],
  );
});

test('a redial after a silent gateway races the next two gateways', (t) => {
  const { sockets } = startSignalling(t);
  sockets[0].finishHandshake();
  // The silence timeout, the back-off and the head start.
  for (const delayMs of [3000, 50, HEAD_START_MS]) t.mock.timers.tick(delayMs);
  assert.deepEqual(
    sockets.map(({ host, readyState }) => [host, readyState]),
    [
      ['far', 3],
      ['silent', 0],
      ['second', 0],
      ['nearest', 0],
    ],
  );
});

test('close ends every handshake of the race', (t) => {
  const { signalling, sockets } = startSignalling(t);
  t.mock.timers.tick(HEAD_START_MS);
  signalling.close();
  assert.deepEqual(
    sockets.map(({ readyState }) => readyState),
    [3, 3, 3, 3],
  );
});

test('a join waits 10 s for the first message of its third silent attempt', (t) => {
  const { sockets } = startSignalling(t);
  /** Returns how long the latest socket stays open without a message, and runs until the next dial. */
  const measureTimeoutMs = () => {
    const socket = sockets[sockets.length - 1];
    const socketCount = sockets.length;
    socket.finishHandshake();
    let elapsedMs = 0;
    for (; socket.readyState !== 3; elapsedMs++) t.mock.timers.tick(1);
    while (sockets.length === socketCount) t.mock.timers.tick(1);
    return elapsedMs;
  };
  assert.deepEqual([measureTimeoutMs(), measureTimeoutMs(), measureTimeoutMs()], [3000, 3000, 10_000]);
});
