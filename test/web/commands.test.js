/** @import { ClientMessage } from '../../web/sdk/protocol.js' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { CommandSender } from '../../web/sdk/commands.js';
import { COMMAND_TIMEOUT_MS, MAX_PENDING_COMMANDS } from '../../web/sdk/protocol.js';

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
