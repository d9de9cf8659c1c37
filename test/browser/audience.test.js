/** @import { Page } from 'puppeteer-core' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';
import { clickPanelButton } from './harness/people-panel.js';

const MARKUP = '<img src=x onerror=alert(1)>';

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string} expected
 */
const waitForText = (page, selector, expected) =>
  page.waitForFunction((query, text) => document.querySelector(query)?.textContent === text, {}, selector, expected);

test('a member of the audience watches, raises a hand, speaks after a crash, and returns', async (context) => {
  const cluster = await Cluster.start(context);
  const { room } = new Call(cluster);
  const browser = await launchChromium(context);
  const query = new URLSearchParams({ room, identity: 'bob', name: MARKUP, audience: 'true' });
  const viewer = await Client.open(browser, 'bob', `${cluster.joinUrl.split('?')[0]}?${query}`, { sources: [] });
  await viewer.join();
  const host = await Client.open(browser, 'Ada', await cluster.fetchMeetingLink(room, 'Ada', 'Ada', '', true));
  const { page } = await host.join();
  await viewer.waitForVideo('Ada/camera');
  await viewer.waitForAudio(1);

  await viewer.page.click('#reaction-button');
  await viewer.page.click('#hand-button');
  await page.click('[aria-controls=people-panel]');
  await waitForText(page, '#audience-title', 'Audience (1)');
  await waitForText(page, '#audience-list bdi', MARKUP);
  await page.waitForSelector('#audience-list .hand:not([hidden])');
  assert.deepEqual(await host.getEvents('participantConnected'), []);
  if (process.env.SCREENSHOT_DIRECTORY)
    await page.screenshot({ path: `${process.env.SCREENSHOT_DIRECTORY}/audience.png` });

  cluster.failProcess(await cluster.waitUntilProtected(room, 2), 'SIGKILL');
  await clickPanelButton(page, '#audience-list .promote');
  await (await viewer.page.waitForSelector('#call [data-source=microphone]:enabled'))?.click();
  await host.waitForAudio(1);
  await page.waitForSelector('#audience[hidden]');

  await clickPanelButton(page, '#people-list .more');
  await clickPanelButton(page, '#people-list [data-right=publish]');
  await waitForText(page, '#people-title', 'Participants (1)');
  await page.waitForSelector('#audience:not([hidden])');
  await viewer.page.waitForFunction(() => probe.room.localParticipant.isAudience);
  assert.deepEqual([...host.pageErrors, ...viewer.pageErrors], []);
});
