/** @import { Page } from 'puppeteer-core' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';
import { Link } from './harness/link.js';
import { saveScreenshot, waitForText } from './harness/page.js';
import { waitUntil } from './harness/process.js';
import { joinWithoutMedia } from './harness/signalling-member.js';

const MARKUP = '<img src=x>';

/**
 * Refreshes the page until its figures have the expected texts.
 * @param {Page} page
 * @param {Record<string, string | RegExp>} expected
 */
async function waitForFigures(page, expected) {
  /** @type {Record<string, string>} */
  let actual = {};
  let pollCount = 0;
  await waitUntil('the figures match', async () => {
    if (pollCount++ % 10 === 0) await page.$eval('button#refresh', (button) => button.click());
    actual = await page.$$eval('dt', (terms) =>
      Object.fromEntries(terms.map((term) => [term.textContent, term.nextSibling?.textContent ?? ''])),
    );
    return Object.entries(expected).every(([name, text]) =>
      text instanceof RegExp ? text.test(actual[name]) : text === actual[name],
    );
  }).catch(() => assert.deepEqual(actual, expected));
}

test('the status page', async (context) => {
  const cluster = await Cluster.start(context, '--sfus', '3');
  const call = new Call(cluster);
  const chromium = await launchChromium(context);
  const link = await Link.start(context, cluster.mediaAddresses, {});
  const ada = await call.addClient(chromium, 'Adá', { link });
  const peer = await call.addClient(chromium, MARKUP);
  await call.waitForMedia();
  const page = await chromium.newPage();
  page.on('dialog', (dialog) => dialog.accept());
  await page.setViewport({ width: 1200, height: 900 });
  await page.goto(`${cluster.gatewayUrls[0]}/admin/`);
  /** @type {(role: string, count: number, signal: NodeJS.Signals) => void} */
  const signalProcesses = (role, count, signal) => {
    for (const { pid } of cluster.processes.filter((other) => other.role === role).slice(0, count))
      process.kill(pid, signal);
  };

  await context.test('keeps the sign-in form after a bad token, and accepts one in curly quotes', async () => {
    for (const [token, expectedText] of [
      ['a.b’c.d', 'This is not a token'],
      [await cluster.fetchToken(call.room, 'eve'), 'not a complete admin token'],
      [`“${cluster.adminToken}”`, 'Checked at'],
    ]) {
      await page.reload();
      await page.$eval('input#token', (input, value) => (input.value = value), token);
      await page.click('#sign-in button');
      await waitForText(page, 'body', expectedText);
    }
  });

  await context.test('shows a healthy cluster', async () => {
    await waitForFigures(page, { Gateways: '2 up', 'Store members': '3 serving', Rooms: '1', Members: '2' });
    await waitForFigures(page, { 'Reached by a standby': '2 of 2' });
  });

  await context.test('finds a person, names their thin uplink and mutes them', async () => {
    await link.setConditions({ up: [[0, 150]] });
    await page.type('#search', 'ADA');
    await page.locator('#matches button').click();
    await waitForFigures(page, { 'Uplink estimate': /^[12]?\d\d kbps/ });
    await waitForText(page, '#findings', 'The uplink carries only');
    await waitForText(page, '#tiles', MARKUP);
    await saveScreenshot(page, 'status-member');
    await link.setConditions({});
    await page.locator('[title="Turn off the microphone of Adá"]').click();
    await ada.page.waitForSelector('#call [data-source=microphone][aria-pressed=false]');
    assert.equal(await page.$('img'), null);
    await page.keyboard.press('Escape');
  });

  await context.test('shows a dead node, a drained node and unprotected members', async () => {
    cluster.failProcess(await cluster.waitUntilProtected(call.room, 2), 'SIGKILL');
    await waitForFigures(page, { Nodes: /1 down/, Members: '2', 'Reached by a standby': '2 of 2' });
    await waitForText(page, '#takeovers', 'failure');
    const [drainedNode] = cluster.processes.filter(({ role }) => role === 'sfu');
    await page.locator(`[title^="Drain ${drainedNode.name}"]`).click();
    await waitForFigures(page, { Nodes: /1 drained/ });
    cluster.failProcess(drainedNode, 'SIGTERM');
    await waitForFigures(page, { Nodes: /1 drained, 1 down/, Members: '2', 'Reached by a standby': '0 of 2' });
  });

  await context.test('counts the members during a store outage', async () => {
    signalProcesses('store', 2, 'SIGSTOP');
    await waitForFigures(page, { 'Store members': '3 not serving' });
    await waitForText(page, '#problems', 'The store cannot be read');
    // The dead node is still registered, so it may own rooms that only the store knows.
    await waitForFigures(page, { Rooms: 'at least 1', Members: 'at least 2', 'Reached by a standby': 'unknown' });
    await saveScreenshot(page, 'status-outage');
    await page.setViewport({ width: 390, height: 844 });
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), true);
    await saveScreenshot(page, 'status-phone');
    signalProcesses('store', 2, 'SIGCONT');
    await waitForFigures(page, { 'Store members': '3 serving' });
  });

  await context.test('pages through the rooms, removes a member and ends a room', async () => {
    for (let index = 10; index < 30; index++) await joinWithoutMedia(context, cluster, `room-${index}`, 'bot');
    await waitForFigures(page, { Rooms: '21', Members: '22', 'Reached by a standby': '0 of 2' });
    await page.click('#next-rooms');
    await waitForText(page, '#rooms', 'room-29');
    await page.click('#previous-rooms');
    await page.locator('#rooms button').click();
    await page.locator('[title="Remove Adá from standup"]').click();
    await saveScreenshot(page, 'status-phone-room');
    await waitForText(ada.page, '#ended', 'You were removed');
    await page.locator('#end-room').click();
    await waitForText(peer.page, '#ended', 'The meeting has ended');
  });

  await context.test('marks every figure as unknown while its gateway hangs, which another one shows', async () => {
    signalProcesses('gateway', 1, 'SIGSTOP');
    const names = ['Nodes', 'Gateways', 'Store members', 'Rooms', 'Members', 'Reached by a standby'];
    await waitForFigures(page, Object.fromEntries(names.map((name) => [name, 'unknown'])));
    for (const table of ['#rooms', '#nodes', '#gateways', '#stores', '#takeovers', '#matches'])
      await waitForText(page, table, 'unknown');
    await page.goto(`${cluster.gatewayUrls[1]}/admin/#token=${cluster.adminToken}`);
    await waitForFigures(page, { Gateways: '1 up, 1 down' });
    signalProcesses('gateway', 1, 'SIGCONT');
  });
});
