/** @import { TestContext } from 'node:test' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Signalling } from '../../web/sdk/signalling.js';

const [SECURE_URL, INSECURE_URL] = ['https://one.example', 'http://two.example'];

/**
 * Returns a Signalling on an https page, and the sockets that it has created.
 * @param {TestContext} context
 * @param {string[]} urls
 */
function createSignalling(context, urls) {
  context.mock.timers.enable({ apis: ['setTimeout'] });
  /** @type {{onclose?: () => void, close: () => void}[]} */
  const sockets = [];
  const value = function (/** @type {string} */ url) {
    if (url.startsWith('ws:')) throw new DOMException('The operation is insecure.', 'SecurityError');
    sockets.push({ close: () => {} });
    return sockets.at(-1);
  };
  Object.defineProperty(globalThis, 'WebSocket', { value, configurable: true });
  const handler = /** @type {any} */ ({ handleInterruption: () => {}, createFirstMessage: () => ({}) });
  return { signalling: new Signalling(urls, handler), sockets };
}

for (const urls of [
  [SECURE_URL, INSECURE_URL],
  [INSECURE_URL, SECURE_URL],
]) {
  test(`an https page reconnects with the URLs ${urls}`, (context) => {
    const { signalling, sockets } = createSignalling(context, urls);
    signalling.open();
    sockets[0].onclose?.();
    context.mock.timers.tick(100);
    assert.equal(sockets.length, 2);
  });

  test(`an https page cancels its join with the URLs ${urls}`, (context) => {
    const { signalling, sockets } = createSignalling(context, urls);
    signalling.open();
    sockets[0].onclose?.();
    signalling.cancelEarlierJoin();
    assert.equal(sockets.length, 2);
  });
}

test('an https page with only an http URL gets a SteadycallError that names it', (context) => {
  const { signalling } = createSignalling(context, [INSECURE_URL]);
  assert.throws(() => signalling.open(), { code: 'bad-request', message: /two\.example/ });
});
