/** @import { AddressInfo } from 'node:net' */
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { connect } from 'node:net';
import { pipeline } from 'node:stream';
import { test } from 'node:test';
import { launchChromium, launchFirefox, openPage } from './harness/browsers.js';
import { Cluster } from './harness/cluster.js';

/**
 * Runs in the page, and returns the state after `connect`.
 * @param {string} url
 * @param {string} token
 * @param {boolean} dropsMessages
 */
async function joinRoom(url, token, dropsMessages) {
  if (dropsMessages) WebSocket.prototype.send = () => {};
  const room = new (await import(String('/sdk/index.js'))).Room();
  await room.connect(url, token);
  return room.state;
}

test('a join needs only the upgrade request, and outlasts a proxy that removes the subprotocols', async (context) => {
  const cluster = await Cluster.start(context);
  const [gatewayUrl] = cluster.gatewayUrls;
  const proxy = createServer().on('upgrade', ({ url, headers }, socket) => {
    const { hostname, port } = new URL(gatewayUrl);
    const upstream = connect(Number(port), hostname);
    delete headers['sec-websocket-protocol'];
    const headerLines = Object.entries(headers).map(([name, value]) => `${name}: ${value}\r\n`);
    upstream.write(`GET ${url} HTTP/1.1\r\n${headerLines.join('')}\r\n`);
    pipeline(socket, upstream, socket, () => {});
  });
  await once(proxy.listen(0, '127.0.0.1'), 'listening');
  context.after(() => proxy.close());
  const proxyUrl = `http://127.0.0.1:${/** @type {AddressInfo} */ (proxy.address()).port}`;

  for (const [browserName, launchBrowser] of Object.entries({ Chromium: launchChromium, Firefox: launchFirefox })) {
    const page = await openPage(await launchBrowser(context));
    for (const url of [gatewayUrl, proxyUrl]) {
      const { hash } = new URL(await cluster.fetchMeetingLink('standup', `${browserName}-${new URL(url).port}`));
      const token = String(new URLSearchParams(hash.slice(1)).get('token'));
      await page.goto(`${gatewayUrl}/healthz`);
      const state = await page.evaluate(joinRoom, url, token, url === gatewayUrl);
      assert.equal(state, 'connected', `${browserName} at ${url}`);
    }
    await page.close();
  }
});
