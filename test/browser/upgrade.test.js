/** @import { AddressInfo } from 'node:net' */
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer, get } from 'node:http';
import { connect } from 'node:net';
import { pipeline } from 'node:stream';
import { test } from 'node:test';
import { launchChromium, launchFirefox, openPage } from './harness/browsers.js';
import { Cluster } from './harness/cluster.js';

test('the pages and the SDK load although every later request reaches a gateway of another release', async (context) => {
  const cluster = await Cluster.start(context);
  let requestIndex = 0;
  /** @type {string[]} */
  const failures = [];
  const balancer = createServer(({ url, headers }, response) => {
    if (url === '/favicon.ico') return void response.end();
    if (requestIndex++ > 0) {
      failures.push(`${url} reached the other release`);
      return void response.writeHead(404).end();
    }
    get(cluster.gatewayUrls[0] + url, { headers }, (upstream) => {
      if (upstream.statusCode !== 200) failures.push(`${url} has status ${upstream.statusCode}`);
      upstream.pipe(response.writeHead(Number(upstream.statusCode), upstream.headers));
    }).on('error', () => response.destroy());
  });
  balancer.on('upgrade', ({ url, headers }, socket) => {
    const { hostname, port } = new URL(cluster.gatewayUrls[0]);
    const upstream = connect(Number(port), hostname);
    const headerLines = Object.entries(headers).map(([name, value]) => `${name}: ${value}\r\n`);
    upstream.write(`GET ${url} HTTP/1.1\r\n${headerLines.join('')}\r\n`);
    pipeline(socket, upstream, socket, () => {});
  });
  await once(balancer.listen(0, '127.0.0.1'), 'listening');
  context.after(() => balancer.close());
  const origin = `http://127.0.0.1:${/** @type {AddressInfo} */ (balancer.address()).port}`;

  for (const [browserName, launchBrowser] of Object.entries({ Chromium: launchChromium, Firefox: launchFirefox })) {
    const browser = await launchBrowser(context);
    await context.test(`in ${browserName}`, async () => {
      const page = await openPage(browser);
      page.on('pageerror', (error) => failures.push(String(error)));
      const { hash } = new URL(await cluster.fetchMeetingLink('standup', browserName));
      requestIndex = 0;
      await page.goto(`${origin}/admin/`);
      await page.waitForSelector('#sign-in:not([hidden])');

      await page.goto(`${cluster.gatewayUrls[0]}/healthz`);
      requestIndex = 0;
      const state = await page.evaluate(async (url) => new (await import(url)).Room().state, `${origin}/sdk/index.js`);
      assert.equal(state, 'disconnected');

      requestIndex = 0;
      await page.goto(`${origin}/${hash}`);
      await page.waitForSelector('#prejoin [data-source=camera][aria-pressed=true]');
      assert.equal(await page.evaluate(() => document.styleSheets.length), 2);
      await page.click('#join-button');
      await page.waitForSelector('#call:not([hidden])');
      await page.close();
      assert.deepEqual(failures.splice(0), []);
    });
  }
});
