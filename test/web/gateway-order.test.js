import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Membership } from '../../web/sdk/membership.js';

test('the clients of a failed gateway spread over the others', (t) => {
  t.mock.timers.enable({ apis: ['setTimeout', 'setInterval'] });
  /** @type {FakeSocket[]} */
  const sockets = [];
  class FakeSocket {
    onclose = () => {};
    constructor(/** @type {string} */ url) {
      this.host = new URL(url).host;
      sockets.push(this);
    }
    close() {}
  }
  Reflect.set(globalThis, 'WebSocket', FakeSocket);
  const urls = ['a', 'b', 'c', 'd', 'e'].map((host) => `https://${host}`);
  const handler = /** @type {any} */ ({ getPublishing: () => ({}), handleInterruption() {} });
  /** @type {Record<string, number>} */
  const clientCounts = { b: 0, c: 0, d: 0, e: 0 };
  for (let index = 0; index < 1000; index++) {
    sockets.length = 0;
    const { signalling } = new Membership(urls, { token: '' }, handler);
    signalling.open();
    assert.equal(sockets[0].host, 'a');
    sockets[0].onclose();
    t.mock.timers.tick(100);
    clientCounts[sockets[1].host]++;
    signalling.close();
  }
  // The mean is 250, and the standard deviation 14.
  assert.ok(
    Object.values(clientCounts).every((count) => count > 150),
    `expected over 150 clients at each gateway, actual ${JSON.stringify(clientCounts)}`,
  );
});
