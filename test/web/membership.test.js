/** @import { TestContext } from 'node:test' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Membership } from '../../web/sdk/membership.js';

/** The client's end of a connection to a gateway that the test plays. */
class FakeSocket {
  /** @type {Record<string, any>[]} */
  sent = [];
  readyState = 0;
  protocol = '';
  /** @type {string[]} */
  subprotocols = [];
  onopen = () => {};
  onclose = () => {};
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
 * @param {string} protocol The subprotocol that the first gateway selects.
 */
function startJoin(context, protocol = '') {
  context.mock.timers.enable({ apis: ['setTimeout', 'setInterval', 'Date'] });
  context.mock.method(performance, 'now', () => Date.now());
  /** @type {FakeSocket[]} */
  const sockets = [];
  /** @type {string[]} */
  const events = [];
  Reflect.set(globalThis, 'WebSocket', function (_url = '', subprotocols = ['']) {
    return sockets[sockets.push(Object.assign(new FakeSocket(), { subprotocols })) - 1];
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
      handleOwnUpdate: ignore,
      handleData: ({ text }) => events.push(text),
      handleError: ({ code }) => events.push(code),
      handleMessage: ignore,
      handleInterruption: ignore,
    },
  );
  membership.signalling.open();
  sockets[0].protocol = protocol;
  sockets[0].onopen();
  return { membership, sockets, events };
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

test("the member's own message is reported once, in the order of the room", (context) => {
  const { membership, sockets, events } = startJoin(context);
  sockets[0].receive(JOINED);
  void membership.data.sendData({ text: 'own' });
  const echo = { data: { from: 1, sequence: 1, index: 2, text: 'own' } };
  const other = { data: { from: 2, sequence: 1, index: 1, text: 'other' } };
  const refusal = { error: { code: 'unavailable', fatal: true } };
  [other, echo, echo, { dataGap: { index: 9 } }, refusal].forEach(sockets[0].receive);
  assert.deepEqual(events, ['snapshot', 'other', 'own']);
  context.mock.timers.tick(100);
  sockets[1].onopen();
  assert.equal(sockets[1].sent[0].resume.dataIndex, 9);
});

test('only unanswered commands and messages are repeated', async (context) => {
  const { membership, sockets, events } = startJoin(context);
  sockets[0].receive(JOINED);
  const [committed, , refused] = ['a', 'b', 'c'].map((action) => membership.sendCommand({ action }));
  const refusedData = membership.data.sendData({ text: 'text' });
  sockets[0].sent.length = 0;
  sockets[0].receive({ error: { code: 'not-found', commandSequence: 3 } });
  sockets[0].receive({ error: { code: 'forbidden', dataSequence: 1 } });
  sockets[0].receive({ ack: { commandSequence: 1 } });
  sockets[0].receive(JOINED);
  assert.deepEqual(sockets[0].sent, [{ command: { action: 'b', sequence: 2 } }]);
  assert.deepEqual(events, ['snapshot', 'joined']);
  await committed;
  await assert.rejects(refused, { code: 'not-found' });
  await assert.rejects(refusedData, { code: 'forbidden' });
});

test('a rejoining member dials further gateways, and keeps its connections until a later one joins', (context) => {
  const { membership, sockets } = startJoin(context);
  const { signalling } = membership;
  sockets[0].receive(JOINED);
  for (let elapsedMs = 0; elapsedMs < 2500; elapsedMs += 100) {
    context.mock.timers.tick(100);
    signalling.probeGateway(true, true);
    sockets[0].receive({ heartbeat: { rosterVersion: 1, ownerAlive: false } });
  }
  const listOpenStates = () => sockets.map(({ onmessage }) => onmessage !== null);
  assert.deepEqual(listOpenStates(), [true, true, true]);
  assert.deepEqual([signalling.isJoined, signalling.reachesOwner], [true, false]);

  sockets[1].onopen();
  assert.equal(sockets[1].sent[0].resume.attempt, 2);
  sockets[1].receive(JOINED);
  assert.deepEqual(listOpenStates(), [false, true, true]);
  sockets[2].receive({ error: { code: 'unavailable', fatal: true } });
  assert.deepEqual(listOpenStates(), [false, true, false]);
  assert.ok(signalling.reachesOwner);
});

test('a rejoining member dials after the back-off when a dial fails, but not after an error message', (context) => {
  const { membership, sockets } = startJoin(context);
  const probeAfterDelay = (/** @type {number} */ delayMs) => {
    context.mock.timers.tick(delayMs);
    membership.signalling.probeGateway(true, true);
  };
  probeAfterDelay(1000);
  sockets[1].onclose();
  probeAfterDelay(10);
  assert.equal(sockets.length, 2);
  probeAfterDelay(40);
  assert.equal(sockets.length, 3);
  sockets[2].receive({ error: { code: 'unavailable', fatal: true } });
  probeAfterDelay(900);
  assert.equal(sockets.length, 3);
});

test('only the first upgrade request carries the Join', (context) => {
  const { sockets } = startJoin(context, 'steadycall.early-join');
  const { join } = JSON.parse(Buffer.from(sockets[0].subprotocols[2], 'base64url').toString());
  assert.equal(join.token, 'token');
  assert.deepEqual(sockets[0].sent, []);
  sockets[0].onclose();
  context.mock.timers.tick(100);
  sockets[1].onopen();
  assert.deepEqual(sockets[1].subprotocols, []);
  assert.deepEqual(sockets[1].sent, [{ join: { ...join, attempt: 2 } }]);
});
