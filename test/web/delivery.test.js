/** @import { ClientMessage, RosterChange } from '../../web/sdk/protocol.js' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { DataExchange } from '../../web/sdk/data.js';
import { RosterSequencer } from '../../web/sdk/roster.js';

/** @param {number[]} versions */
const createChanges = (...versions) => versions.map((version) => /** @type {RosterChange} */ ({ version }));

test('roster changes are delivered once and in order, and a gap is requested once', () => {
  /** @type {ClientMessage[]} */
  const sent = [];
  /** @type {number[]} */
  const delivered = [];
  const roster = new RosterSequencer(
    (message) => sent.push(message),
    ({ version }) => delivered.push(version),
  );
  roster.handleChanges(createChanges(1, 2));
  roster.handleChanges(createChanges(2, 5, 6));
  assert.deepEqual(sent, [{ sync: { rosterVersion: 2, acceptsRange: true } }]);
  roster.handleChanges(createChanges(3, 4, 5, 6));
  roster.handleHeartbeat(6);
  roster.handleHeartbeat(7);
  assert.deepEqual(delivered, [1, 2, 3, 4, 5, 6]);
  assert.deepEqual(sent.slice(1), [{ sync: { rosterVersion: 6, acceptsRange: true } }]);
});

test('a data message is repeated until its echo', async () => {
  /** @type {(number | undefined)[]} */
  const sentSequences = [];
  const exchange = new DataExchange(({ data }) => sentSequences.push(data?.sequence));
  const first = exchange.sendData({ text: 'a' });
  const second = exchange.sendData({ text: 'b' });
  exchange.handleEcho({ sequence: 1, text: 'a' });
  exchange.resendPending();
  assert.deepEqual(sentSequences, [1, 2, 2]);
  exchange.rejectPending(new Error('closed'));
  await first;
  await assert.rejects(second, /closed/);
});

test('an oversized data message is refused and uses no sequence number', () => {
  /** @type {(number | undefined)[]} */
  const sentSequences = [];
  const exchange = new DataExchange(({ data }) => sentSequences.push(data?.sequence));
  assert.throws(() => exchange.sendData({ text: 'é'.repeat(16_385) }), { code: 'too-large', message: /text is 32770/ });
  assert.throws(() => exchange.sendData({ text: '', topic: 'x'.repeat(129) }), {
    code: 'too-large',
    message: /topic is 129/,
  });
  assert.throws(() => exchange.sendData({ text: '\0'.repeat(20_000) }), {
    code: 'too-large',
    message: /encoded message/,
  });
  void exchange.sendData({ text: 'a' });
  assert.deepEqual(sentSequences, [1]);
});

test('a repeated data message is delivered once for each sender', () => {
  const exchange = new DataExchange(assert.fail.bind(null, 'nothing is sent'));
  const actual = [
    [7, 1],
    [7, 1],
    [8, 1],
    [7, 3],
    [7, 2],
  ].map(([senderId, sequence]) => exchange.acceptDelivery(senderId, sequence));
  assert.deepEqual(actual, [true, false, true, true, false]);
});

test('a range skips the versions of the audience, but no missed change', () => {
  /** @type {ClientMessage[]} */
  const sent = [];
  /** @type {number[]} */
  const delivered = [];
  const roster = new RosterSequencer(
    (message) => sent.push(message),
    ({ version }) => delivered.push(version),
  );
  assert.equal(roster.handleChanges(createChanges(3, 5), { after: 0, through: 7 }), true);
  assert.equal(roster.handleChanges(createChanges(3, 5), { after: 0, through: 7 }), false);
  assert.equal(roster.handleChanges(createChanges(10), { after: 8, through: 10 }), false);
  assert.deepEqual(
    [delivered, roster.version, sent],
    [[3, 5], 7, [{ sync: { rosterVersion: 7, acceptsRange: true } }]],
  );
});
