/** @import { TestContext } from 'node:test' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate as runPendingTasks } from 'node:timers/promises';
import { Room } from '../../web/sdk/room.js';
import { ALL_OFF, FakeBrowser, OWN_ID } from './fake-browser.js';

const OTHER_ID = 2;

/**
 * Starts a join in virtual time.
 * @param {TestContext} context
 */
function startJoin(context) {
  context.mock.timers.enable({ apis: ['setTimeout', 'setInterval', 'Date'] });
  context.mock.method(performance, 'now', () => Date.now());
  const browser = new FakeBrowser();
  const pageEvents = new EventTarget();
  Reflect.set(globalThis, 'addEventListener', pageEvents.addEventListener.bind(pageEvents));
  const room = new Room();
  void room.connect('http://127.0.0.1', 'token');
  browser.socket.onopen();
  const members = [OWN_ID, OTHER_ID].map((id) => ({ id, identity: `user-${id}`, publishing: ALL_OFF }));
  return {
    browser,
    room,
    pageEvents,
    receiveJoined: (rights = { data: true }) =>
      browser.receive({ joined: { memberId: OWN_ID, resumeToken: 'resume', rights, rosterVersion: 2, members } }),
    receiveEcho: (/** @type {number} */ sequence) => browser.receive({ data: { from: OWN_ID, sequence } }),
    listSentData: () => browser.sent.flatMap(({ data }) => data ?? []),
    countLeaves: () => browser.sent.filter(({ leave }) => leave).length,
  };
}

/** @param {TestContext} context */
function joinRoom(context) {
  const fixture = startJoin(context);
  fixture.receiveJoined();
  return fixture;
}

test('each transmission names the first pending sequence', (context) => {
  const { room, receiveEcho, receiveJoined, listSentData } = joinRoom(context);
  void room.sendData('a');
  void room.sendData('b');
  receiveEcho(1);
  void room.sendData('c');
  receiveJoined();
  const actual = listSentData().map(({ sequence, firstPending }) => `${sequence}/${firstPending}`);
  assert.deepEqual(actual, ['1/1', '2/1', '3/2', '2/2', '3/2']);
});

test('a refusal rejects only a message that was sent once', async (context) => {
  const { browser, room, receiveEcho, receiveJoined, listSentData } = joinRoom(context);
  const error = { code: 'rate-limited', message: 'the limit' };
  const [first, second] = [room.sendData('a'), room.sendData('b')];
  browser.receive({ dataRefusal: { sequence: 1, error } });
  await assert.rejects(first, error);
  receiveEcho(2);
  const third = room.sendData('c');
  receiveJoined();
  browser.receive({ dataRefusal: { sequence: 3, error } });
  receiveEcho(3);
  await Promise.all([second, third]);
  const actual = listSentData().map((data) => `${data.sequence}/${data.firstPending}/${Boolean(data.acceptsRefusal)}`);
  assert.deepEqual(actual, ['1/1/true', '2/1/false', '2/2/false', '3/3/true', '3/3/false']);
});

test('disconnect sends the whole queue, and leaves after the last echo', async (context) => {
  const { browser, room, receiveEcho, listSentData, countLeaves } = joinRoom(context);
  const messageCount = 300;
  const sends = Array.from({ length: messageCount }, () => room.sendData('text'));
  const disconnection = room.disconnect();
  await assert.rejects(room.sendData('late'), { code: 'disconnected' });
  for (let sequence = 1; sequence <= messageCount; sequence++) {
    context.mock.timers.tick(40);
    assert.deepEqual([listSentData()[sequence - 1]?.sequence, countLeaves()], [sequence, 0]);
    receiveEcho(sequence);
  }
  assert.equal(countLeaves(), 1);
  browser.receive({ ack: { left: true, rosterVersion: 3 } });
  await Promise.all([disconnection, ...sends]);
});

test('disconnect rejects a message without an echo after 3 s, and still sends the leave', async (context) => {
  const { browser, room, countLeaves } = joinRoom(context);
  const sending = room.sendData('text');
  void room.disconnect();
  for (let second = 0; second < 3; second++) {
    assert.equal(countLeaves(), 0);
    browser.receive({ heartbeat: {} });
    context.mock.timers.tick(1000);
  }
  await assert.rejects(sending, { code: 'disconnected' });
  assert.equal(countLeaves(), 1);
});

test('the leave does not wait for an echo while the page unloads', (context) => {
  const { room, pageEvents, countLeaves } = joinRoom(context);
  void room.sendData('text');
  void room.disconnect();
  assert.equal(countLeaves(), 0);
  pageEvents.dispatchEvent(new Event('pagehide'));
  assert.equal(countLeaves(), 1);
});

test('a message from before the join is rejected if the token lacks the right', async (context) => {
  const { room, receiveJoined, listSentData } = startJoin(context);
  const outcomes = /** @type {string[]} */ ([]);
  room.sendData('text').catch(({ code }) => outcomes.push(code));
  receiveJoined({ data: false });
  await runPendingTasks();
  assert.deepEqual([outcomes, listSentData()], [['forbidden'], []]);
});

test('input that cannot arrive intact is refused, and uses no sequence number', async (context) => {
  const { room, listSentData } = joinRoom(context);
  for (const [text, options, message] of /** @type {[any, any, RegExp][]} */ ([
    ['text', { to: [OTHER_ID] }, /to\[0\] is not a participant/],
    ['text', { to: ['user-2'] }, /to\[0\] is not a participant/],
    ['text', { to: [room.remoteParticipants.get(OTHER_ID), undefined] }, /to\[1\] is not a participant/],
    ['text', { to: '' }, /to is not an array/],
    ['text', { topic: 7 }, /topic is of type number/],
    [7, {}, /text is of type number/],
    ['😀'.slice(0, 1), {}, /half of a surrogate pair/],
  ])) {
    const rejection = assert.rejects(room.sendData(text, options), { code: 'bad-request', message });
    assert.deepEqual(listSentData(), []);
    await rejection;
  }
  void room.sendData('text', { to: [...room.remoteParticipants.values()] });
  assert.deepEqual(listSentData(), [
    { text: 'text', to: [OTHER_ID], sequence: 1, firstPending: 1, acceptsRefusal: true },
  ]);
});

test('a message names a sender who has left, and a gap is reported in its position', (context) => {
  const { browser, room } = joinRoom(context);
  const events = /** @type {string[]} */ ([]);
  room.on('dataReceived', ({ participant }) => events.push(`${participant?.identity} ${participant?.name}`));
  room.on('dataLost', () => events.push('lost'));
  browser.receive({ data: { from: 9, fromIdentity: 'visitor', fromName: 'Ada', index: 90, sequence: 1, text: '' } });
  browser.receive({ dataGap: { index: 95 } });
  assert.deepEqual(events, ['visitor Ada', 'lost']);
  context.mock.timers.tick(3000);
  context.mock.timers.tick(100);
  browser.socket.onopen();
  assert.equal(browser.sent.at(-1)?.resume.dataIndex, 95);
});

test('fragments form one message, and keep a slow connection alive', (context) => {
  const { browser, room } = joinRoom(context);
  const events = /** @type {string[]} */ ([]);
  room.on('dataReceived', ({ text }) => events.push(text)).on('reconnecting', (reason) => events.push(reason));
  const message = JSON.stringify({ data: { from: OTHER_ID, sequence: 1, text: 'complete' } });
  for (let start = 0; start < message.length; start += 16) {
    context.mock.timers.tick(2000);
    browser.receive({ fragment: { text: message.slice(start, start + 16), last: start + 16 >= message.length } });
  }
  assert.deepEqual(events, ['complete']);
});

test('a Joined may take longer than the attach timeout while its fragments arrive', async (context) => {
  context.mock.timers.enable({ apis: ['setTimeout', 'setInterval', 'Date'] });
  context.mock.method(performance, 'now', () => Date.now());
  const browser = new FakeBrowser();
  const room = new Room();
  const connected = room.connect('http://127.0.0.1', 'token');
  const { socket } = browser;
  socket.onopen();
  const members = [{ id: 1, identity: 'own', publishing: {} }];
  const message = JSON.stringify({
    joined: { memberId: 1, rosterVersion: 1, resumeToken: 'resume', rights: {}, members },
  });
  const size = Math.ceil(message.length / 8);
  for (let start = 0; start < message.length; start += size) {
    context.mock.timers.tick(2000);
    browser.receive({ fragment: { text: message.slice(start, start + size), last: start + size >= message.length } });
  }
  assert.equal(browser.socket, socket);
  await connected;
});

test('a second disconnect does not time out while echoes arrive', async (context) => {
  const { browser, room, receiveEcho } = joinRoom(context);
  const sends = Array.from({ length: 10 }, () => room.sendData('text'));
  const disconnections = [room.disconnect(), room.disconnect()];
  for (let sequence = 1; sequence <= sends.length; sequence++) {
    context.mock.timers.tick(1000);
    receiveEcho(sequence);
  }
  browser.receive({ ack: { left: true, rosterVersion: 3 } });
  assert.deepEqual(
    (await Promise.allSettled([...sends, ...disconnections])).filter(({ status }) => status === 'rejected'),
    [],
  );
});

test('an unreliable message is never repeated, and leaves half of the burst', async (context) => {
  const { room, receiveJoined, listSentData } = joinRoom(context);
  for (let index = 0; index < 200; index++) await room.sendData('1,2', { topic: 'cursor', reliable: false });
  const sentCount = listSentData().length;
  assert.ok(sentCount >= 49 && sentCount <= 51, `${sentCount} messages were sent, expected about 50`);
  assert.deepEqual(listSentData()[0], { text: '1,2', topic: 'cursor', sequence: 0, reliable: false });
  receiveJoined();
  void room.sendData('reliable');
  assert.deepEqual(listSentData().slice(sentCount), [
    { text: 'reliable', sequence: 1, firstPending: 1, acceptsRefusal: true },
  ]);
  await assert.rejects(room.sendData('x'.repeat(4097), { reliable: false }), { code: 'too-large' });
  await assert.rejects(room.sendData('x', { reliable: /** @type {any} */ ('no') }), { code: 'bad-request' });
});

test('unreliable messages are delivered without a sequence', (context) => {
  const { room, browser } = joinRoom(context);
  /** @type {boolean[]} */
  const actual = [];
  room.on('dataReceived', ({ reliable }) => actual.push(reliable));
  browser.receive({ data: { from: OTHER_ID, sequence: 5, index: 9, text: '' } });
  for (const text of ['a', 'b']) browser.receive({ data: { from: OTHER_ID, sequence: 0, reliable: false, text } });
  assert.deepEqual(actual, [true, false, false]);
});

test('the error left reports the messages that the member has missed', (context) => {
  const { browser, room } = joinRoom(context);
  /** @type {string[]} */
  const events = [];
  room.on('dataLost', () => events.push('dataLost'));
  room.on('disconnected', () => events.push('disconnected'));
  browser.receive({ error: { code: 'left', message: 'left', leaveReason: 'room-ended', fatal: true, dataGap: true } });
  assert.deepEqual(events, ['dataLost', 'disconnected']);
});
