/** @import { TestContext } from 'node:test' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Membership } from '../../web/sdk/membership.js';

/** The client's end of a connection to a gateway that the test plays. */
class FakeSocket {
  /** @type {Record<string, any>[]} */
  sent = [];
  onopen = () => {};
  /** @type {(event: {data: string}) => void} */
  onmessage = () => {};
  /** @param {string} text */
  send = (text) => this.sent.push(JSON.parse(text));
  /** @param {object} message */
  receive = (message) => this.onmessage({ data: JSON.stringify(message) });
  close() {}
}

/**
 * Starts a join in virtual time, on a connection that has just opened.
 * @param {TestContext} context
 */
function startJoin(context) {
  context.mock.timers.enable({ apis: ['setTimeout', 'setInterval', 'Date'] });
  context.mock.method(performance, 'now', () => Date.now());
  /** @type {FakeSocket[]} */
  const sockets = [];
  /** @type {string[]} */
  const events = [];
  /** @type {(number | undefined)[]} */
  const dataIndexes = [];
  Reflect.set(globalThis, 'WebSocket', function () {
    return sockets[sockets.push(new FakeSocket()) - 1];
  });
  const ignore = () => {};
  const membership = new Membership(
    ['http://127.0.0.1'],
    { token: 'token' },
    {
      getPublishing: () => ({ microphone: false, camera: false, screen: false }),
      getSessionState: () => ({ sessionId: 0, mediaSilent: false }),
      handleJoined: ({ members }) => events.push(members ? 'snapshot' : 'joined'),
      handleRosterChange: ({ version }) => events.push(`change ${version}`),
      handleEnd: (reason) => events.push(`end ${reason}`),
      handleServerUpdate: ignore,
      handleData: ({ index }) => dataIndexes.push(index),
      handleMessage: ignore,
      handleInterruption: ignore,
    },
  );
  membership.signalling.open();
  sockets[0].onopen();
  return { membership, sockets, events, dataIndexes };
}

const JOINED = { joined: { memberId: 1, resumeToken: 'resume', rosterVersion: 1, members: [{ id: 1 }] } };

test('a repeated Joined with an older roster repeats no change', (context) => {
  const { sockets, events } = startJoin(context);
  const change = { roster: { changes: [{ version: 2, kind: 'join', member: { id: 2 } }] } };
  [JOINED, change, JOINED, change].forEach(sockets[0].receive);
  assert.deepEqual(events, ['snapshot', 'change 2', 'joined']);
});

test('a leave during the join removes the roster entry', (context) => {
  const { membership, sockets, events } = startJoin(context);
  assert.ok(membership.mayHaveJoined);
  membership.requestLeave();
  sockets[0].receive(JOINED);
  assert.deepEqual(sockets[0].sent.at(-1), { leave: {} });
  sockets[0].receive({ ack: { left: true, rosterVersion: 2 } });
  assert.deepEqual(events, ['end requested']);
});

test('a leave waits for the result of an end', async (context) => {
  const { membership, sockets } = startJoin(context);
  sockets[0].receive(JOINED);
  const result = membership.commands.sendCommand({ action: 'end' });
  membership.requestLeave();
  assert.deepEqual(sockets[0].sent.at(-1), { command: { sequence: 1, action: 'end' } });
  sockets[0].receive({ commandResult: { sequence: 1, error: { code: 'forbidden', message: '' } } });
  assert.deepEqual(sockets[0].sent.at(-1), { leave: {} });
  await assert.rejects(result, { code: 'forbidden' });
});

test('a leave waits for the result of every command', (context) => {
  const { membership, sockets } = startJoin(context);
  sockets[0].receive(JOINED);
  void membership.commands.sendCommand({ action: 'remove', identity: 'bob' });
  membership.requestLeave();
  assert.ok(sockets[0].sent.at(-1)?.command);
  sockets[0].receive({ commandResult: { sequence: 1, enforced: true } });
  assert.deepEqual(sockets[0].sent.at(-1), { leave: {} });
});

/**
 * Returns the list to which each later beacon is added.
 * @param {TestContext} context
 */
function recordBeacons(context) {
  /** @type {{url: string, leave: Record<string, any>}[]} */
  const beacons = [];
  const descriptor = Object.getOwnPropertyDescriptor(globalThis, 'navigator') ?? { value: undefined };
  const sendBeacon = (/** @type {string} */ url, /** @type {string} */ text) =>
    beacons.push({ url, ...JSON.parse(text) });
  Object.defineProperty(globalThis, 'navigator', { value: { sendBeacon }, configurable: true });
  context.after(() => Object.defineProperty(globalThis, 'navigator', descriptor));
  return beacons;
}

for (const isOpen of [true, false]) {
  test(`the leave of a page that unloads carries a held end ${isOpen ? 'on' : 'without'} its connection`, (context) => {
    const beacons = recordBeacons(context);
    const { membership, sockets } = startJoin(context);
    sockets[0].receive({ joined: { ...JOINED.joined, rights: { data: true } } });
    void membership.data.sendData({ text: 'farewell' });
    void membership.commands.sendCommand({ action: 'end' });
    if (!isOpen) Reflect.set(sockets[0], 'readyState', 3);
    membership.requestLeave();
    membership.setUnloading(true);
    const leave = { resumeToken: 'resume', commands: [{ sequence: 1, action: 'end' }] };
    assert.deepEqual(beacons, isOpen ? [] : [{ url: 'http://127.0.0.1/v1/signal', leave }]);
    assert.deepEqual(sockets[0].sent.at(-1)?.leave, isOpen ? leave : undefined);
  });
}

test('a page that unloads before its first connection opens cancels the early join', (context) => {
  const beacons = recordBeacons(context);
  const { membership, sockets } = startJoin(context);
  Reflect.set(sockets[0], 'readyState', 0);
  membership.setUnloading(true);
  membership.requestLeave();
  const { token, requestId } = sockets[0].sent[0].join;
  assert.deepEqual(beacons, [{ url: 'http://127.0.0.1/v1/signal', leave: { token, requestId } }]);
});

for (const { isMember, error, expectedEvents } of [
  { isMember: false, error: { code: 'bad-request' }, expectedEvents: ['end bad-request'] },
  { isMember: true, error: { code: 'bad-request' }, expectedEvents: [] },
  { isMember: true, error: { code: 'invalid-token' }, expectedEvents: ['end invalid-token'] },
  { isMember: false, error: { code: 'unknown', retryAfterMs: 10 }, expectedEvents: [] },
]) {
  const willRetry = expectedEvents.length === 0;
  test(`fatal ${error.code} ${isMember ? 'after' : 'before'} Joined is ${willRetry ? 'retried' : 'final'}`, (context) => {
    const { sockets, events } = startJoin(context);
    if (isMember) sockets[0].receive(JOINED);
    events.length = 0;
    sockets[0].receive({ error: { ...error, fatal: true } });
    context.mock.timers.tick(100);
    assert.deepEqual(events, expectedEvents);
    assert.equal(sockets.length, willRetry ? 2 : 1);
  });
}

test('a connection that has heartbeats but no Joined is replaced after 10 s', (context) => {
  const { sockets } = startJoin(context);
  for (let second = 1; second <= 10; second++) {
    context.mock.timers.tick(1000);
    assert.equal(sockets.length, 1);
    sockets[0].receive({ heartbeat: {} });
  }
  context.mock.timers.tick(100);
  assert.equal(sockets.length, 2);
});

test('a reset replaces a later roster, and repeats what the member publishes', (context) => {
  const { membership, sockets, events } = startJoin(context);
  const change = { roster: { changes: [{ version: 2, kind: 'join', member: { id: 2 } }] } };
  const members = [{ id: 1, publishing: { camera: true } }];
  [JOINED, change, { data: { from: 2, sequence: 1 } }].forEach(sockets[0].receive);
  [{ joined: { ...JOINED.joined, members, reset: true } }, change].forEach(sockets[0].receive);
  assert.deepEqual(events, ['snapshot', 'change 2', 'snapshot', 'change 2']);
  assert.equal(sockets[0].sent.at(-1)?.update.publishing.camera, false);
  assert.ok(membership.data.acceptDelivery(2, 1));
});

test('Applied follows a Joined, a change of the own entry and the leave', (context) => {
  const { sockets, events } = startJoin(context);
  const member = { id: 1, publishing: {} };
  [
    { joined: { ...JOINED.joined, members: [member] } },
    { roster: { changes: [{ version: 2, kind: 'join', member: { id: 2 } }] } },
    { roster: { changes: [{ version: 3, kind: 'update', member }] } },
    { error: { code: 'left', fatal: true, leaveReason: 'removed', rosterVersion: 4 } },
  ].forEach(sockets[0].receive);
  assert.deepEqual(
    sockets[0].sent.flatMap(({ applied }) => applied ?? []),
    [
      { rosterVersion: 1, confirmed: true },
      { rosterVersion: 3, confirmed: true },
      { rosterVersion: 4, left: true },
    ],
  );
  assert.equal(events.at(-1), 'end removed');
});

test('a reset forgets only the senders whose IDs may be reused', (context) => {
  const { membership, sockets } = startJoin(context);
  const members = [{ id: 1, publishing: {} }];
  sockets[0].receive(JOINED);
  for (const expected of [[2, 3], [3], []]) {
    const actual = [2, 3].filter((senderId) => membership.data.acceptDelivery(senderId, 1));
    assert.deepEqual(actual, expected);
    sockets[0].receive({ joined: { ...JOINED.joined, members, reset: true, generation: 'second', commonMemberId: 2 } });
  }
});

test('a replayed message of the server API is delivered once', (context) => {
  const { sockets, dataIndexes } = startJoin(context);
  const receiveMessages = (/** @type {number[]} */ ...indexes) =>
    indexes.forEach((index) => sockets[0].receive({ data: { sequence: 1, index, text: 'a' } }));
  sockets[0].receive(JOINED);
  receiveMessages(8, 9);
  // This answers a resume that was sent before those two arrived on the earlier connection.
  sockets[0].receive(JOINED);
  receiveMessages(8, 9, 10);
  sockets[0].receive({ dataGap: { index: 4 } });
  receiveMessages(5);
  sockets[0].receive({ joined: { ...JOINED.joined, members: [{ id: 1, publishing: {} }], reset: true } });
  receiveMessages(2);
  assert.deepEqual(dataIndexes, [8, 9, 10, 5, 2]);
});

test('a message of the server API under a second index is delivered once', (context) => {
  const { sockets, dataIndexes } = startJoin(context);
  sockets[0].receive(JOINED);
  sockets[0].receive({ data: { sequence: 1, index: 8, text: 'a', requestId: 'first' } });
  sockets[0].receive({ dataGap: { index: 4 } });
  sockets[0].receive({ data: { sequence: 1, index: 20, text: 'a', requestId: 'first' } });
  sockets[0].receive({ data: { sequence: 2, index: 21, text: 'b', requestId: 'second' } });
  // Its idempotency key has expired.
  sockets[0].receive({ data: { sequence: 3, index: 22, text: 'b', requestId: 'second' } });
  assert.deepEqual(dataIndexes, [8, 21, 22]);
});

const JOINED_AS_SENDER = { joined: { ...JOINED.joined, rights: { data: true } } };

/** @param {FakeSocket} socket */
const listSentData = (socket) => socket.sent.flatMap(({ data }) => data ?? []);

test('a backlog waits for echoes, so that other requests pass it', (context) => {
  const { membership, sockets } = startJoin(context);
  sockets[0].receive(JOINED_AS_SENDER);
  for (let count = 0; count < 4; count++) void membership.data.sendData({ text: 'x'.repeat(15_000) });
  assert.equal(listSentData(sockets[0]).length, 2);
  sockets[0].receive({ data: { from: 1, sequence: 1, index: 5, text: '' } });
  assert.equal(listSentData(sockets[0]).length, 3);
});

test('after a demotion, a stored message resolves and only the others are forbidden', async (context) => {
  const { membership, sockets } = startJoin(context);
  sockets[0].receive(JOINED_AS_SENDER);
  const outcomes = ['stored', 'x'.repeat(30_000), 'never sent'].map((text) =>
    membership.data.sendData({ text }).then(
      () => 'resolved',
      ({ code }) => code,
    ),
  );
  sockets[0].receive({ joined: { ...JOINED.joined, rights: {} } });
  assert.deepEqual(listSentData(sockets[0]).slice(2), [{ sequence: 2, text: '', query: true }]);
  sockets[0].receive({ dataRefusal: { sequence: 2, error: { code: 'forbidden', message: 'no right' } } });
  assert.deepEqual(await Promise.all(outcomes), ['resolved', 'forbidden', 'forbidden']);
});

test('the client dials again only if its message has not reached the gateway', (context) => {
  const { membership, sockets } = startJoin(context);
  sockets[0].receive(JOINED_AS_SENDER);
  void membership.data.sendData({ text: 'a' });
  context.mock.timers.tick(2500);
  sockets[0].receive({ heartbeat: { rosterVersion: 1, inputAgeMs: 2400 } });
  assert.equal(sockets.length, 1);
  Reflect.set(sockets[0], 'readyState', 1);
  sockets[0].receive({ heartbeat: { rosterVersion: 1, inputAgeMs: 2600 } });
  assert.equal(sockets.length, 2);
});
