/** @import { TestContext } from 'node:test' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { computeEncodings } from '../../web/sdk/encodings.js';
import { Room } from '../../web/sdk/room.js';
import { getCaptureHeight } from '../../web/sdk/senders.js';
import { ALL_OFF, FakeBrowser, OWN_ID } from './fake-browser.js';

const OTHER = { id: 2, identity: 'other', name: '  ', publishing: { ...ALL_OFF, camera: true } };

/**
 * Joins a room with one other member, in virtual time.
 * @param {TestContext} context
 * @param {number} [timeoutMs]
 */
async function joinRoom(context, timeoutMs) {
  context.mock.timers.enable({ apis: ['setTimeout', 'setInterval'] });
  const browser = new FakeBrowser();
  const room = new Room();
  const connected = room.connect('http://127.0.0.1', 'token', { timeoutMs });
  browser.socket.onopen();
  context.mock.timers.tick(10);
  const members = [{ id: OWN_ID, publishing: ALL_OFF }, OTHER];
  browser.receive({ joined: { memberId: OWN_ID, rights: {}, rosterVersion: 1, members } });
  await connected;
  return { browser, room };
}

for (const timeoutMs of [Infinity, 2 ** 31]) {
  test(`timeoutMs ${timeoutMs} does not expire at once`, async (context) => {
    assert.equal((await joinRoom(context, timeoutMs)).room.state, 'connected');
  });
}

test('a timeoutMs of NaN is refused', async () => {
  new FakeBrowser();
  await assert.rejects(new Room().connect('http://127.0.0.1', 'token', { timeoutMs: NaN }), { code: 'bad-request' });
});

test('the speakers follow the roster', async (context) => {
  const { browser, room } = await joinRoom(context);
  const getSpeakerIds = () => [room.dominantSpeaker?.id, room.activeSpeakers.map(({ id }) => id)];
  browser.receive({ speakers: { dominant: 2, active: [2, 3] } });
  assert.deepEqual(getSpeakerIds(), [2, [2]]);
  browser.receive({ roster: { changes: [{ version: 2, kind: 'join', member: { id: 3, publishing: ALL_OFF } }] } });
  browser.receive({ roster: { changes: [{ version: 3, kind: 'leave', member: OTHER }] } });
  assert.deepEqual(getSpeakerIds(), [undefined, [3]]);
});

test('without media the quality is poor and nobody speaks', async (context) => {
  const { browser, room } = await joinRoom(context);
  for (let seconds = 0; seconds < 6; seconds++) {
    browser.receive({ speakers: { dominant: 2, active: [2] } });
    context.mock.timers.tick(1000);
  }
  assert.deepEqual([room.connectionQuality, room.activeSpeakers], ['poor', []]);
  assert.equal(room.remoteParticipants.get(2)?.isSpeaking, false);
});

test('the end of the call unpublishes every track', async (context) => {
  const { browser, room } = await joinRoom(context);
  /** @type {number[]} */
  const memberIds = [];
  room.on('trackUnpublished', ({ memberId }) => memberIds.push(memberId));
  browser.receive({ roster: { changes: [{ version: 2, kind: 'leave', member: { id: OWN_ID }, reason: 'removed' }] } });
  assert.deepEqual([room.state, memberIds], ['disconnected', [2]]);
});

test('the identity replaces a name of spaces', async (context) => {
  assert.equal((await joinRoom(context)).room.remoteParticipants.get(2)?.name, 'other');
});

for (const [width, height, expectedCount] of [
  [1280, 720, 3],
  [540, 960, 3],
  [800, 600, 2],
  [352, 288, 1],
]) {
  test(`a ${width}x${height} camera has the ${expectedCount} layers that Chromium encodes`, () => {
    const captureHeight = getCaptureHeight(/** @type {any} */ ({ getSettings: () => ({ width, height }) }));
    const layers = computeEncodings('camera', captureHeight, []).filter(({ active }) => active);
    assert.deepEqual([layers.length, layers.at(-1)?.scaleResolutionDownBy], [expectedCount, 1]);
  });
}

/**
 * Joins a room, and fires its timers of the next 5 s late, as after a blocked page.
 * @param {TestContext} context
 */
async function joinAndBlockPage(context) {
  let now = performance.now();
  context.mock.method(performance, 'now', () => now);
  const { browser, room } = await joinRoom(context);
  now += 6000;
  context.mock.timers.tick(5000);
  return { browser, room };
}

test('a page that was blocked handles its queued messages before it reports silence', async (context) => {
  const { browser, room } = await joinAndBlockPage(context);
  assert.deepEqual([room.state, room.connectionQuality], ['connected', 'good']);
  browser.receive({ heartbeat: { ownerAlive: true } });
  context.mock.timers.tick(1000);
  assert.equal(room.state, 'connected');
});

test('a page that was blocked reports silence if nothing has queued', async (context) => {
  const { room } = await joinAndBlockPage(context);
  context.mock.timers.tick(250);
  assert.deepEqual([room.state, room.connectionQuality], ['reconnecting', 'poor']);
});

test('disconnect() in the first participantConnected never leads to the state connected', async (context) => {
  context.mock.timers.enable({ apis: ['setTimeout', 'setInterval'] });
  const browser = new FakeBrowser();
  const room = new Room();
  /** @type {string[]} */
  const states = [];
  room.on('connectionStateChanged', (state) => states.push(state)).on('participantConnected', () => room.disconnect());
  const connected = room.connect('http://127.0.0.1', 'token');
  browser.socket.onopen();
  const members = [{ id: OWN_ID, publishing: ALL_OFF }, OTHER];
  browser.receive({ joined: { memberId: OWN_ID, rights: {}, rosterVersion: 1, members } });
  await assert.rejects(connected, { code: 'disconnected' });
  assert.ok(browser.sent.some(({ leave }) => leave));
  context.mock.timers.tick(3000);
  assert.deepEqual(states, ['connecting', 'disconnected']);
});
