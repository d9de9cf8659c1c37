/** @import { TestContext } from 'node:test' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Membership } from '../../web/sdk/membership.js';

/** A WebSocket that records the names of the messages sent on it. */
class RecordingSocket {
  static OPEN = 1;
  /** @type {RecordingSocket[]} */
  static instances = [];
  readyState = 0;
  /** @type {string[]} */
  messageNames = [];
  /** @type {Record<string, any>[]} */
  messages = [];
  onopen = () => {};
  onclose = () => {};
  /** @param {string} _url */
  constructor(_url, /** @type {string[]} */ subprotocols = []) {
    this.subprotocols = subprotocols;
    RecordingSocket.instances.push(this);
  }
  /** @param {string} text */
  send(text) {
    assert.equal(this.readyState, RecordingSocket.OPEN);
    this.messages.push(JSON.parse(text));
    this.messageNames.push(...Object.keys(JSON.parse(text)));
  }
  finishHandshake() {
    this.readyState = RecordingSocket.OPEN;
    this.onopen();
  }
  close() {
    this.readyState = 3;
  }
}

/** @param {TestContext} context */
function startJoin(context) {
  context.mock.timers.enable({ apis: ['setTimeout', 'setInterval'] });
  RecordingSocket.instances = [];
  Reflect.set(globalThis, 'WebSocket', RecordingSocket);
  const ignore = () => {};
  const membership = new Membership(
    ['http://127.0.0.1'],
    { token: 'token' },
    {
      getPublishing: () => ({ microphone: false, camera: false, screen: false }),
      getSessionState: () => ({ sessionId: 0, mediaSilent: false }),
      handleJoined: ignore,
      handleRosterChange: ignore,
      handleEnd: ignore,
      handleServerUpdate: ignore,
      handleData: ignore,
      handleMessage: ignore,
      handleInterruption: ignore,
    },
  );
  membership.signalling.open();
  return { membership, sockets: RecordingSocket.instances };
}

/** @param {RecordingSocket[]} sockets The first has sent a Join. */
function assertOnlyCancellation([first, second]) {
  assert.deepEqual(second.messages, [{ leave: { token: 'token', requestId: first.messages[0].join.requestId } }]);
}

test('a join that times out is followed by a leave', (context) => {
  const { membership, sockets } = startJoin(context);
  sockets[0].finishHandshake();
  membership.close();
  assert.deepEqual(sockets[0].messageNames, ['join', 'leave']);
});

test('a socket that has not opened is sent no leave', (context) => {
  const { membership, sockets } = startJoin(context);
  membership.close();
  assert.deepEqual(sockets[0].messageNames, []);
});

test('only the first upgrade request carries the join, which its socket repeats', (context) => {
  const { sockets } = startJoin(context);
  sockets[0].finishHandshake();
  const [selectable, encoded] = sockets[0].subprotocols;
  const early = JSON.parse(Buffer.from(encoded.replace('steadycall.join.', ''), 'base64url').toString());
  assert.deepEqual([selectable, early], ['steadycall', { join: { ...sockets[0].messages[0].join, early: true } }]);
  sockets[0].onclose();
  context.mock.timers.tick(100);
  assert.deepEqual(sockets[1].subprotocols, []);
});

test('a join in an unanswered upgrade request is cancelled on one more connection', (context) => {
  const { membership, sockets } = startJoin(context);
  membership.close();
  sockets[1].finishHandshake();
  assert.deepEqual([sockets[1].subprotocols, sockets[1].messageNames], [[], ['leave']]);
});

test('a page that unloads cancels its join at once', (context) => {
  const { membership, sockets } = startJoin(context);
  sockets[0].finishHandshake();
  membership.requestLeave();
  membership.setUnloading(true);
  assert.deepEqual(sockets[0].messageNames, ['join', 'leave']);
});

test('a client that leaves while it joins cancels the join on its next connection', (context) => {
  const { membership, sockets } = startJoin(context);
  sockets[0].finishHandshake();
  membership.requestLeave();
  sockets[0].onclose();
  context.mock.timers.tick(100);
  sockets[1].finishHandshake();
  assertOnlyCancellation(sockets);
});

test('a join that times out between two attempts is cancelled on one more connection', (context) => {
  const { membership, sockets } = startJoin(context);
  sockets[0].finishHandshake();
  sockets[0].onclose();
  membership.close();
  membership.close();
  sockets[1].finishHandshake();
  context.mock.timers.tick(60_000);
  assertOnlyCancellation(sockets);
  assert.equal(sockets.length, 2);
  assert.notEqual(sockets[1].readyState, RecordingSocket.OPEN);
});
