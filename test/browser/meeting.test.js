/** @import { Page } from 'puppeteer-core' */
import assert from 'node:assert/strict';
import { join } from 'node:path';
import { test } from 'node:test';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';
import { pressWithControl } from './harness/keyboard.js';
import { joinWithoutMedia } from './harness/signalling-member.js';
import { Link } from './harness/link.js';
import { waitUntil } from './harness/process.js';

const MEMBER_COUNT = 300;
const MARKUP = '<img src=x onerror=alert(1)>';

/**
 * Saves a screenshot if SCREENSHOT_DIRECTORY is set.
 * @param {Page} page
 * @param {string} name
 */
async function saveScreenshot(page, name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: `${join(directory, name)}.png` });
}

/**
 * Asserts that the page does not scroll, and that every visible tile and control lies inside the window.
 * @param {Page} page
 */
const assertFitsWindow = (page) =>
  waitUntil('the page fits the window', () =>
    page.$$eval('html, .tile, .control, .panel', (elements) =>
      elements.every((element) => {
        const { left, top, right, bottom } = element.getBoundingClientRect();
        return left >= 0 && top >= 0 && right <= innerWidth && bottom <= innerHeight;
      }),
    ),
  );

for (const [browserName, launchBrowser] of Object.entries({ Chromium: launchChromium, Firefox: launchFirefox })) {
  test(`the meeting page in ${browserName}`, async (context) => {
    const cluster = await Cluster.start(context);
    const call = new Call(cluster);
    const browser = await launchBrowser(context);
    const peer = await call.addClient(await launchChromium(context), 'Bao Tran');
    const link = await Link.start(context, cluster.mediaAddresses, {});
    const user = await Client.open(browser, 'Ada', await cluster.fetchMeetingLink(call.room, 'Ada'), {
      link,
      viewport: { width: 1280, height: 720 },
    });
    const { page } = user;
    const peerTile = '.tile[data-identity="Bao Tran"]';
    call.clients.push(user);

    await context.test('previews the camera and joins by keyboard', async () => {
      await user.waitForPreview();
      await page.waitForFunction(
        () => document.querySelector('video')?.videoWidth && document.querySelector('[data-kind=videoinput] option'),
      );
      await saveScreenshot(page, `${browserName}-prejoin`);
      await page.keyboard.press('Enter');
      await call.waitForMedia();
      await page.waitForSelector(`${peerTile}.playing.speaking`);
      await saveScreenshot(page, `${browserName}-call`);
    });

    await context.test('turns the microphone and camera off and on by keyboard', async () => {
      await page.keyboard.type('mv');
      await peer.page.waitForSelector('.tile[data-identity=Ada]:not(.playing) .muted:not([hidden])');
      await pressWithControl(page, 'd');
      await pressWithControl(page, 'e');
      await peer.page.waitForSelector('.tile[data-identity=Ada].playing .muted[hidden]');
      await call.waitForMedia();
    });

    await context.test('shows chat messages as text, and counts the unread ones', async () => {
      await page.keyboard.type(`c${MARKUP}`);
      await page.keyboard.press('Enter');
      await peer.page.waitForSelector('#unread-count::-p-text(1)');
      assert.equal(await peer.page.$eval('.message p', ({ textContent }) => textContent), MARKUP);
      await peer.page.evaluate(() => probe.room.sendData('x'.repeat(20_000), { topic: 'chat' }));
      await page.waitForFunction(
        () => document.querySelector('.message:nth-child(2) p')?.textContent?.length === 20_000,
      );
      await assertFitsWindow(page);
      await page.keyboard.press('Escape');
      assert.equal(await page.evaluate(() => document.activeElement?.ariaLabel), 'Chat');
    });

    await context.test('features a shared screen', async () => {
      await pressWithControl(peer.page, 's');
      await user.waitForVideo('Bao Tran/screen');
      await page.waitForSelector(`${peerTile}[data-source=screen].featured.playing`);
      await user.waitForVideo('Bao Tran/camera', (height) => height <= 180);
      await saveScreenshot(page, `${browserName}-screen`);
      await peer.page.keyboard.press('s');
      await page.waitForSelector('.featured', { hidden: true });
    });

    await context.test('says why a video is paused', async () => {
      await link.setConditions({ down: [[0, 70]] });
      await page.waitForSelector(`${peerTile} ::-p-text(Paused because of your connection)`);
      await page.waitForSelector('#quality[data-quality=poor]');
      await saveScreenshot(page, `${browserName}-paused`);
      await link.setConditions({});
      await page.waitForSelector(`${peerTile}.playing`);
    });

    await context.test(`pages through ${MEMBER_COUNT} members, and receives only the visible ones`, async () => {
      await joinWithoutMedia(context, cluster, call.room, MARKUP);
      for (let count = 3; count < MEMBER_COUNT; count++)
        await joinWithoutMedia(context, cluster, call.room, `Member ${count}`);
      await page.keyboard.press('p');
      await page.waitForSelector(`#people-title::-p-text(${MEMBER_COUNT})`);
      await page.waitForSelector('#page-number::-p-text(1 / 19)');
      await user.waitForVideo('Bao Tran/camera', (height) => height <= 180);
      await saveScreenshot(page, `${browserName}-crowd`);
      await page.keyboard.type('<IMG');
      assert.deepEqual(
        await page.$$eval('#people-list li:not([hidden]) bdi', (rows) => rows.map(({ textContent }) => textContent)),
        [MARKUP],
      );
      await page.keyboard.press('Escape');

      await page.click('#next-page');
      let previousFrameCount = -1;
      await waitUntil('no video arrives for 1 s', async () => {
        await new Promise((resolve) => setTimeout(resolve, 1000));
        const frameCount = (await user.getStats('inbound-rtp')).reduce(
          (sum, { framesReceived = 0 }) => sum + framesReceived,
          0,
        );
        return previousFrameCount === (previousFrameCount = frameCount);
      });
      await page.keyboard.press('g');
      await page.waitForSelector(`${peerTile}.featured.playing`);
      await user.waitForVideo('Bao Tran/camera', (height) => height > 180);
      await assertFitsWindow(page);
      await saveScreenshot(page, `${browserName}-speaker`);
    });

    await context.test('fits a phone', async () => {
      await page.setViewport({ width: 360, height: 700 });
      for (const [key, name] of [
        ['Escape', 'speaker'],
        ['g', 'grid'],
        ['d', 'settings'],
        ['c', 'chat'],
      ]) {
        await page.keyboard.press(/** @type {import('puppeteer-core').KeyInput} */ (key));
        await assertFitsWindow(page);
        await saveScreenshot(page, `${browserName}-phone-${name}`);
      }
    });

    await context.test('leaves', async () => {
      await call.assertUninterrupted();
      await page.click('#leave-button');
      await page.waitForSelector('#ended-title::-p-text(You left the meeting)');
      await peer.page.waitForSelector('.tile[data-identity=Ada]', { hidden: true });
      assert.deepEqual(await peer.getEvents('participantDisconnected'), ['Ada requested']);
    });

    await context.test('explains an invalid token', async () => {
      const invalidLink = (await cluster.fetchMeetingLink(call.room, 'Eve')).replace('&', 'x&');
      const refused = await Client.open(browser, 'Eve', invalidLink, { sources: [] });
      await refused.page.locator('#join-button').click();
      await refused.page.waitForSelector('#ended-title::-p-text(This meeting link is not valid)');
    });
  });
}
