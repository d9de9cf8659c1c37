/** @import { Page } from 'puppeteer-core' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';

const MARKUP = '<img src=x onerror=alert(1)>';
const OWN_MICROPHONE = '#call [data-source=microphone]';

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string} expected
 */
const waitForText = (page, selector, expected) =>
  page.waitForFunction((query, text) => document.querySelector(query)?.textContent === text, {}, selector, expected);

/**
 * @param {Page} page
 * @param {string} name
 */
async function saveScreenshot(page, name) {
  if (process.env.SCREENSHOT_DIRECTORY)
    await page.screenshot({ path: `${process.env.SCREENSHOT_DIRECTORY}/${name}.png` });
}

test('the waiting room, rights, blocks, hands, attributes and the lock on the meeting page', async (context) => {
  const cluster = await Cluster.start(context, '--sfus', '6');
  const { room } = new Call(cluster);
  const browser = await launchChromium(context);
  const host = await Client.open(browser, 'Ada', await cluster.fetchMeetingLink(room, 'Ada', 'Ada', '', true));
  const { page } = await host.join();
  page.on('dialog', (dialog) => dialog.accept(MARKUP));
  await page.click('[aria-controls=people-panel]');

  /**
   * Stops the room's owner, clicks while it is stopped, and then kills it.
   * @param {number} memberCount
   * @param {string[]} selectors
   */
  const clickDuringCrash = async (memberCount, ...selectors) => {
    const owner = await cluster.waitUntilProtected(room, memberCount);
    cluster.failProcess(owner, 'SIGSTOP');
    await page.evaluate(
      (all) => all.forEach((each) => document.querySelector(each)?.dispatchEvent(new MouseEvent('click'))),
      selectors,
    );
    cluster.failProcess(owner, 'SIGKILL');
  };

  await clickDuringCrash(1, '#waiting-room-button', '#topic-button', '#invite-button');
  await page.waitForSelector('#waiting-room-button[aria-pressed=true]');
  await waitForText(page, '#room-topic', MARKUP);
  const invitation = await page.waitForSelector('#invitation:not([hidden]) span');
  const guest = await Client.open(browser, 'guest', String(await invitation?.evaluate((span) => span.textContent)));
  guest.page.on('dialog', (dialog) => dialog.accept(MARKUP));
  const guestRow = '#people-list li[title^=guest-]';

  await context.test('an invited guest waits, and is admitted during a crash', async () => {
    await guest.waitForPreview();
    await guest.page.type('#name-input', MARKUP);
    await guest.page.click('#join-button');
    await guest.page.waitForSelector('#waiting:not([hidden])');
    await waitForText(page, '#waiting-list bdi', MARKUP);
    await cluster.waitUntilProtected(room, 2);
    const view = await guest.page.evaluate(() => [probe.room.remoteParticipants.size, probe.room.roomState.attributes]);
    assert.deepEqual(view, [0, {}]);
    const streams = await guest.getStats('inbound-rtp');
    assert.equal(
      streams.filter(({ totalAudioEnergy, framesReceived }) => totalAudioEnergy || framesReceived).length,
      0,
    );
    await saveScreenshot(page, 'waiting-list');

    await clickDuringCrash(2, '#waiting-list .admit');
    await waitForText(guest.page, '#room-topic', MARKUP);
    await Promise.all([guest.waitForVideo('Ada/camera'), guest.waitForAudio(1), host.waitForAudio(1)]);
    assert.equal(await guest.page.$('.host-actions, #host-controls:not([hidden])'), null);
  });

  await context.test("the guest's hand, status and reaction, and the server's message, reach the host", async () => {
    for (const selector of ['#hand-button', '#status-button', '#reaction-kinds button']) {
      await guest.page.click('#reaction-button');
      await guest.page.click(selector);
    }
    await waitForText(page, '#reaction-feed p', `👍${MARKUP}`);
    await page.waitForSelector(`${guestRow} .hand:not([hidden])`);
    await waitForText(page, `${guestRow} .detail`, MARKUP);
    await page.click(`${guestRow} .more`);
    await Promise.all([saveScreenshot(page, 'host'), saveScreenshot(guest.page, 'guest')]);
    await cluster.postOperation('send-data', { room, topic: 'chat' }, MARKUP);
    await waitForText(page, '#chat-log .message p', MARKUP);
  });

  await context.test('a block, a demotion and the lock during a crash hold through a reload', async () => {
    await clickDuringCrash(2, `${guestRow} .block`, `${guestRow} [data-right=publish]`, '#lock-button');
    await guest.page.waitForSelector('#room-lock:not([hidden])');
    await guest.page.reload();
    await guest.page.waitForSelector('#prejoin:not([hidden])');
    await guest.page.click('#join-button');
    await guest.page.waitForSelector(`${OWN_MICROPHONE}[aria-pressed=false]:disabled`);
    await waitForText(page, `${guestRow} .detail`, `Viewer · Kept muted · ${MARKUP}`);
    await page.waitForSelector(`${guestRow} .hand:not([hidden])`);
    const stranger = await Client.open(browser, 'Eve', await cluster.fetchMeetingLink(room, 'Eve'), { sources: [] });
    await stranger.page.click('#join-button');
    await waitForText(stranger.page, '#ended-title', 'This meeting is locked');
    await stranger.page.close();
  });

  await context.test('a promotion during a crash lets the guest speak and moderate', async () => {
    const toggles = ['.block', '[data-right=publish]', '[data-right=host]'].map((each) => `${guestRow} ${each}`);
    await clickDuringCrash(2, ...toggles, '#lower-hands-button', '#block-all-button');
    await guest.page.waitForSelector('#host-controls:not([hidden]) #block-all-button[aria-pressed=true]');
    await page.waitForSelector(`${guestRow} .hand[hidden]`);
    await guest.page.click(OWN_MICROPHONE);
    await host.waitForAudio(1);
    assert.deepEqual([...host.pageErrors, ...guest.pageErrors], []);
  });
});
