import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';
import { clickPanelButton, waitForSettledPanel } from './harness/people-panel.js';

const MARKUP = '<img src=x onerror=alert(1)>';

test("a host's controls on the meeting page", async (context) => {
  const cluster = await Cluster.start(context, '--sfus', '6');
  const call = new Call(cluster);
  const browser = await launchChromium(context);
  const link = await cluster.fetchMeetingLink(call.room, 'Ada', 'Ada', '', true);
  const { page } = await (await Client.open(browser, 'Ada', link)).join();
  const heckler = await call.addClient(browser, MARKUP);
  const guest = await call.addClient(browser, 'Bao');
  page.on('dialog', (dialog) => dialog.accept());
  await page.click('[aria-controls=people-panel]');

  /**
   * Stops the room's owner, clicks while it is stopped, and then kills it.
   * @param {string} selector
   * @param {number} memberCount
   */
  const clickDuringCrash = async (selector, memberCount) => {
    const owner = await cluster.waitUntilProtected(call.room, memberCount);
    cluster.failProcess(owner, 'SIGSTOP');
    await clickPanelButton(page, selector);
    cluster.failProcess(owner, 'SIGKILL');
  };
  /** @param {string} expected */
  const waitForStatus = (expected) =>
    page.waitForFunction((text) => document.querySelector('#host-status')?.textContent === text, {}, expected);

  await context.test('are absent and refused without the right', async () => {
    assert.equal(await guest.page.$('.host-actions, #host-controls:not([hidden])'), null);
    assert.equal(
      await guest.page.evaluate(() => probe.room.endRoom().catch((/** @type {{code: string}} */ { code }) => code)),
      'forbidden',
    );
  });

  await context.test('mute one member during a crash, and show the name as text', async () => {
    await clickDuringCrash('#people-list li:nth-child(2) [data-mutes=microphone]', 3);
    await waitForStatus(`${MARKUP}: microphone turned off.`);
    await heckler.page.waitForSelector('#call [data-source=microphone][aria-pressed=false]');
    assert.equal(await guest.page.evaluate(() => probe.room.localParticipant.isMicrophoneEnabled), true);
    if (process.env.SCREENSHOT_DIRECTORY)
      await page.screenshot({ path: `${process.env.SCREENSHOT_DIRECTORY}/host.png` });
  });

  await context.test('mute all during a crash', async () => {
    await clickDuringCrash('#mute-all-button', 3);
    await waitForStatus('Everyone else is muted.');
    await guest.page.waitForSelector('#call [data-source=microphone][aria-pressed=false]');
    assert.equal(await page.evaluate(() => probe.room.localParticipant.isMicrophoneEnabled), true);
  });

  await context.test('remove a member during a crash', async () => {
    await clickPanelButton(page, '#people-list li:nth-child(2) .more');
    await waitForSettledPanel();
    await clickDuringCrash('#people-list li:nth-child(2) .remove', 3);
    await waitForStatus(`${MARKUP} was removed.`);
    await heckler.page.waitForSelector('#ended:not([hidden]) ::-p-text(You were removed)');
  });

  await context.test('end the meeting during a crash', async () => {
    await clickDuringCrash('#end-button', 2);
    for (const each of [page, guest.page])
      await each.waitForSelector('#ended:not([hidden]) ::-p-text(The meeting has ended)');
  });
});
