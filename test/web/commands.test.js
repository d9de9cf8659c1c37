/** @import { ClientMessage } from '../../web/sdk/protocol.js' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { CommandSender, encodeAttributes } from '../../web/sdk/commands.js';
import { DataExchange } from '../../web/sdk/data.js';
import {
  COMMAND_RETRY_DELAY_MS,
  COMMAND_TIMEOUT_MS,
  MAX_END_DELAY_MS,
  MAX_PENDING_COMMANDS,
  MAX_REACTION_BURST,
} from '../../web/sdk/protocol.js';
import { ReactionLimiter } from '../../web/sdk/reactions.js';

test('a command waits for a confirmed Joined, and is repeated until its result', async () => {
  /** @type {ClientMessage[]} */
  const sent = [];
  const sender = new CommandSender((message) => sent.push(message));
  sender.handleJoined(false);
  const result = sender.sendCommand({ action: 'remove', identity: 'bob' });
  assert.equal(sent.length, 0);
  sender.handleJoined(true);
  sender.handleJoined(true);
  sender.handleResult({ sequence: 1, enforced: false, pending: ['bob'] });
  sender.handleJoined(true);
  assert.deepEqual(sent, Array(2).fill({ command: { sequence: 1, action: 'remove', identity: 'bob' } }));
  assert.deepEqual(await result, { enforced: false, pending: ['bob'] });
});

test('commands beyond the limit are refused at once, and the others time out', async (context) => {
  context.mock.timers.enable({ apis: ['setTimeout'] });
  const sender = new CommandSender(() => {});
  const results = Array.from({ length: MAX_PENDING_COMMANDS }, () => sender.sendCommand({ action: 'end' }));
  await assert.rejects(sender.sendCommand({ action: 'end' }), { code: 'rate-limited' });
  context.mock.timers.tick(COMMAND_TIMEOUT_MS);
  await Promise.all(results.map((result) => assert.rejects(result, { code: 'unavailable' })));
});

test("only the sender's own leave at the room's end confirms an end", async () => {
  const sender = new CommandSender(() => {});
  const interruptedEnd = sender.sendCommand({ action: 'end' });
  sender.close('removed');
  await assert.rejects(interruptedEnd, { code: 'disconnected' });
  const [removal, end] = [sender.sendCommand({ action: 'remove' }), sender.sendCommand({ action: 'end' })];
  sender.close('room-ended');
  await assert.rejects(removal, { code: 'disconnected' });
  await end;
});

test('an unlock is held until the lock before it has a known outcome', async (context) => {
  context.mock.timers.enable({ apis: ['setTimeout'] });
  /** @type {(string | undefined)[]} */
  const actions = [];
  const sender = new CommandSender(({ command }) => actions.push(command?.action));
  sender.handleJoined(true);
  const results = [sender.sendCommand({ action: 'lock' }), sender.sendCommand({ action: 'unlock' })];
  for (const code of /** @type {const} */ (['unavailable', 'rate-limited'])) {
    sender.handleResult({ sequence: 1, enforced: false, error: { code, message: '' } });
    context.mock.timers.tick(COMMAND_RETRY_DELAY_MS);
  }
  assert.deepEqual(actions, ['lock', 'lock', 'lock']);
  for (const sequence of [1, 2]) sender.handleResult({ sequence, enforced: true });
  assert.deepEqual(actions.slice(3), ['unlock']);
  await Promise.all(results);
});

test('attributes and reactions beyond their limits are refused before they are sent', () => {
  assert.throws(() => encodeAttributes(/** @type {any} */ ({ count: 1 })), { code: 'bad-request' });
  assert.throws(() => encodeAttributes({ text: 'x'.repeat(100_000) }), { code: 'too-large' });
  const limiter = new ReactionLimiter();
  assert.throws(() => limiter.chargeReaction('x'.repeat(41)), { code: 'too-large' });
  const sendBursts = () => Array.from({ length: 100 * MAX_REACTION_BURST }, () => limiter.chargeReaction('👍'));
  assert.throws(sendBursts, { code: 'rate-limited' });
});

test('only the leave that it has caused confirms an end with revoke', async () => {
  const [overtaken, confirmed] = [undefined, 1].map((commandSequence) => {
    const sender = new CommandSender(() => {});
    const result = sender.sendCommand({ action: 'end', revoke: true });
    sender.handleLeave(commandSequence);
    sender.close('room-ended');
    return result;
  });
  await assert.rejects(overtaken, { code: 'disconnected' });
  await confirmed;
});

test('a rate limit is no result of a command that an earlier connection has carried', async (context) => {
  context.mock.timers.enable({ apis: ['setTimeout'] });
  const sender = new CommandSender(() => {});
  sender.handleJoined(true);
  const result = sender.sendCommand({ action: 'lock' });
  sender.handleJoined(true);
  sender.handleResult({ sequence: 1, enforced: false, error: { code: 'rate-limited', message: '' } });
  sender.handleResult({ sequence: 1, enforced: true });
  assert.deepEqual(await result, { enforced: true, pending: [] });
});

test("an end waits for the echoes of its sender's earlier messages, for a limited time", async (context) => {
  context.mock.timers.enable({ apis: ['setTimeout'] });
  for (const isEchoed of [true, false]) {
    let commandCount = 0;
    const data = new DataExchange(() => {});
    const sender = new CommandSender(
      () => commandCount++,
      () => data.waitForPending(),
    );
    sender.handleJoined(true);
    data.sendData({ text: 'earlier' });
    sender.sendCommand({ action: 'end' });
    data.sendData({ text: 'later' });
    context.mock.timers.tick(MAX_END_DELAY_MS - 1);
    assert.equal(commandCount, 0);
    if (isEchoed) data.handleEcho({ sequence: 1, text: '' });
    else context.mock.timers.tick(1);
    await new Promise(setImmediate);
    assert.equal(commandCount, 1);
  }
});
