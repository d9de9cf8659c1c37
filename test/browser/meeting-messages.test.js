import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium } from './harness/browsers.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';

/**
 * Returns the link with other claims in its token, which invalidates the signature.
 * @param {string} link
 * @param {object} claims
 */
function replaceClaims(link, claims) {
  const payload = String(new URLSearchParams(link.split('#')[1]).get('token')).split('.')[1];
  const replaced = { ...JSON.parse(Buffer.from(payload, 'base64url').toString()), ...claims };
  return link.replace(payload, Buffer.from(JSON.stringify(replaced)).toString('base64url'));
}

/** Drops what the page sends while `isSignallingDropped` is set. Runs in the page. */
function installSignallingFilter() {
  const { send } = WebSocket.prototype;
  WebSocket.prototype.send = function (/** @type {string} */ text) {
    if (!Reflect.get(globalThis, 'isSignallingDropped')) send.call(this, text);
  };
  // The subprotocols carry an early join.
  window.WebSocket = new Proxy(WebSocket, {
    construct: (Target, [url, subprotocols]) =>
      new Target(url, Reflect.get(globalThis, 'isSignallingDropped') ? [] : subprotocols),
  });
}

test('the messages of the meeting page', async (context) => {
  const [cluster, chromium] = await Promise.all([Cluster.start(context), launchChromium(context)]);
  const link = await cluster.fetchMeetingLink('standup', 'ada', '🇫🇷 Ada');

  await context.test('an expired link opens no device', async () => {
    const { page } = await Client.open(chromium, 'ada', replaceClaims(link, { exp: 1 }));
    await page.waitForSelector('#prejoin-error::-p-text(This meeting link has expired)');
    assert.equal(await page.$('[data-source][aria-pressed=true]'), null);
    await page.close();
  });

  await context.test('disabled controls, a name of spaces and an invalid token are explained', async () => {
    const { page } = await Client.open(chromium, 'ada', replaceClaims(link, { name: '', rights: {} }));
    await page.waitForSelector('#prejoin [data-source=camera][title*="does not allow"]');
    await page.type('#name-input', '  ');
    assert.ok(await page.$('#name-input:invalid'));
    await page.type('#name-input', 'Ada\n');
    await page.waitForSelector('#ended-detail::-p-text(ask for a new one)');
    await page.close();
  });

  const client = await Client.open(chromium, 'ada', link, { sources: [], viewport: { width: 390, height: 844 } });
  const { page } = client;
  /** @param {string} selector */
  const readText = (selector) => page.$eval(selector, ({ textContent }) => textContent);

  await context.test('a join that waits is explained', async () => {
    await page.evaluate(installSignallingFilter);
    await page.evaluate('isSignallingDropped = true');
    await client.waitForPreview();
    await page.click('#join-button');
    await page.waitForSelector('#join-status::-p-text(has not confirmed)');
    await page.reload();
    await page.evaluate(installSignallingFilter);
    await client.join();
  });

  await context.test('a name is isolated from its suffix, and its initials are whole characters', async () => {
    await page.waitForSelector('.tile');
    for (const parent of ['.tile', '#people-list']) {
      const texts = await Promise.all(['bdi', '.suffix', '.avatar'].map((child) => readText(`${parent} ${child}`)));
      assert.deepEqual(texts, ['🇫🇷 Ada', ' (you)', '🇫🇷A']);
    }
  });

  await context.test('a notice does not cover a panel', async () => {
    await page.click('[aria-controls=chat-panel]');
    const overlap = await page.evaluate(() => {
      const notice = Object.assign(document.querySelector('#call-error') ?? document.body, { textContent: 'Error' });
      notice.removeAttribute('hidden');
      const panelTop = document.querySelector('#chat-panel')?.getBoundingClientRect().top ?? 0;
      return notice.getBoundingClientRect().bottom - panelTop;
    });
    assert.ok(overlap <= 0, `the notice covers ${overlap} px of the panel`);
  });

  await context.test('Leave hides the call before the server answers', async () => {
    await page.evaluate('isSignallingDropped = true');
    const isCallVisible = await page.$eval('button#leave-button', (button) => {
      button.click();
      return button.checkVisibility();
    });
    assert.equal(isCallVisible, false);
    await page.waitForSelector('#ended-title::-p-text(You left the meeting)');
  });

  await context.test("the icons and Join again outlast the page's gateway", async () => {
    const gateways = cluster.processes.filter(({ role }) => role === 'gateway');
    const { origin } = new URL(page.url());
    const killGateways = (/** @type {boolean} */ isOwn) =>
      gateways.filter(({ url }) => (url === origin) === isOwn).forEach(({ pid }) => process.kill(pid, 'SIGKILL'));
    killGateways(true);
    const areIconsInline = await page.$$eval('use', (icons) =>
      icons.every(({ href }) => href.baseVal.startsWith('#') && document.querySelector(href.baseVal)),
    );
    assert.ok(areIconsInline);
    await Promise.all([page.waitForNavigation(), page.click('#rejoin-button')]);
    assert.notEqual(new URL(page.url()).origin, origin);
    await client.join();

    await page.click('#leave-button');
    await page.waitForSelector('#rejoin-button', { visible: true });
    killGateways(false);
    await page.click('#rejoin-button');
    await page.waitForSelector('#ended-detail::-p-text(cannot be reached)');
  });
});
