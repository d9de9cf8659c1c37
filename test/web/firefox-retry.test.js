import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getSignallingUrl, Signalling } from '../../web/sdk/signalling.js';

const GATEWAY_URLS = ['https://one.example/base', 'https://two.example'];

for (const [userAgent, expectedPlainCount] of /** @type {const} */ ([
  ['Firefox/153.0', 7],
  ['Chrome/156.0', 20],
])) {
  test(`${userAgent} dials each gateway's plain path in ${expectedPlainCount} of 20 attempts`, (context) => {
    context.mock.timers.enable({ apis: ['setTimeout'] });
    /** @type {{url: string, onclose?: () => void, close: () => void}[]} */
    const sockets = [];
    const WebSocket = function (/** @type {string} */ url) {
      sockets.push({ url, close: () => {} });
      return sockets.at(-1);
    };
    for (const [name, value] of Object.entries({ WebSocket, navigator: { userAgent } }))
      Object.defineProperty(globalThis, name, { value, configurable: true });
    const handler = { createFirstMessage: () => ({}), handleInterruption: () => {} };
    const signalling = new Signalling(GATEWAY_URLS, /** @type {any} */ (handler));
    signalling.open();
    while (sockets.length < 40) {
      sockets.at(-1)?.onclose?.();
      context.mock.timers.tick(2000);
    }
    signalling.close();
    for (const plainUrl of GATEWAY_URLS.map(getSignallingUrl)) {
      const urls = sockets.map(({ url }) => url).filter((url) => decodeURI(url) === plainUrl);
      const encodedUrls = urls.filter((url) => url !== plainUrl);
      assert.equal(urls.length - encodedUrls.length, expectedPlainCount);
      assert.equal(new Set(encodedUrls).size, 20 - expectedPlainCount);
    }
  });
}
