/** @import { TestContext } from 'node:test' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { watchRosterDelay } from '../../web/meeting/roster-delay.js';
import { Room } from '../../web/sdk/room.js';
import { ALL_OFF, FakeBrowser, OWN_ID } from './fake-browser.js';

const JOINED = { memberId: OWN_ID, rights: { publish: true }, rosterVersion: 1, resumeToken: 'first' };

/**
 * Joins a room in virtual time. `notice.text` is what the meeting page would show.
 * @param {TestContext} context
 */
async function joinRoom(context) {
  context.mock.timers.enable({ apis: ['setTimeout', 'setInterval'] });
  const browser = new FakeBrowser();
  const room = new Room();
  const connected = room.connect('http://127.0.0.1', 'token');
  browser.socket.onopen();
  browser.receive({ joined: { ...JOINED, members: [{ id: OWN_ID, publishing: ALL_OFF }] } });
  await connected;
  const notice = { text: '' };
  watchRosterDelay(room, (text) => (notice.text = text));
  return { browser, room, notice };
}

test('a provisional Joined is reported, and its token is not kept', async (context) => {
  const { browser, room, notice } = await joinRoom(context);
  const reconnect = () => {
    Reflect.get(browser.socket, 'onclose')();
    context.mock.timers.tick(100);
    browser.socket.onopen();
    return browser.sent.findLast(({ resume }) => resume)?.resume.resumeToken;
  };
  const provisional = { joined: { ...JOINED, resumeToken: 'earlier', provisional: true } };
  browser.receive(provisional);
  assert.equal(room.rosterStatus.isMembershipConfirmed, false);
  assert.equal(reconnect(), 'first');
  browser.receive(provisional);
  browser.receive({ joined: { ...JOINED, resumeToken: 'later', confirmation: true } });
  assert.deepEqual(browser.sent.at(-1), { applied: { rosterVersion: 1, confirmed: true } });
  assert.equal(room.rosterStatus.isMembershipConfirmed, true);
  assert.equal(reconnect(), 'later');
  context.mock.timers.tick(2500);
  assert.equal(notice.text, '');
});

test('a store outage and a camera that waits for it get a notice after 2 s', async (context) => {
  const { browser, room, notice } = await joinRoom(context);
  browser.receive({ heartbeat: { rosterVersion: 1, ownerAlive: true, storeDown: true } });
  context.mock.timers.tick(1900);
  assert.equal(notice.text, '');
  context.mock.timers.tick(100);
  assert.match(notice.text, /^Updates are delayed/);
  await Promise.all([room.localParticipant.setCameraEnabled(true), browser.finishCaptures()]);
  assert.deepEqual(room.rosterStatus, {
    isMembershipConfirmed: true,
    isStoreAvailable: false,
    pendingSources: ['camera'],
  });
  assert.match(notice.text, /cannot see your camera/);
  const member = { id: OWN_ID, publishing: { ...ALL_OFF, camera: true } };
  browser.receive({ roster: { changes: [{ version: 2, kind: 'update', member }] } });
  assert.doesNotMatch(notice.text, /camera/);
  browser.receive({ heartbeat: { rosterVersion: 2, ownerAlive: true } });
  assert.equal(notice.text, '');
});
