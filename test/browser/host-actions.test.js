/** @import { Page } from 'puppeteer-core' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';
import { clickPanelButton, waitForSettledPanel } from './harness/people-panel.js';
import { joinWithoutMedia } from './harness/signalling-member.js';

const NAME = 'Maria Rodriguez de la Fuente';

/** @param {Page} page */
const waitForFrame = (page) => page.evaluate(() => new Promise((resolve) => requestAnimationFrame(resolve)));

/**
 * Clicks at the centre of `selector` twice, as Safari reports a double tap. The page handles the first click in between.
 * Both events are created first, so that their interval does not depend on the machine's load.
 * @param {Page} page
 * @param {string} selector
 * @param {string} settledSelector Matches once the first click has had its effect.
 */
async function tapTwice(page, selector, settledSelector) {
  await page.$eval(selector, (button) => button.scrollIntoView({ block: 'nearest' }));
  await waitForFrame(page);
  await waitForSettledPanel();
  const taps = await page.evaluateHandle((query) => {
    const button = /** @type {HTMLElement} */ (document.querySelector(query));
    const { x, y, width, height } = button.getBoundingClientRect();
    const options = { clientX: x + width / 2, clientY: y + height / 2, detail: 1, bubbles: true, cancelable: true };
    return [new MouseEvent('click', options), new MouseEvent('click', options)];
  }, selector);
  /** @param {number} index Resolves to false if the page has ignored the tap. */
  const dispatchTap = (index) =>
    taps.evaluate((all, i) => document.elementFromPoint(all[i].x, all[i].y)?.dispatchEvent(all[i]), index);
  assert.equal(await dispatchTap(0), true);
  await page.waitForSelector(settledSelector);
  assert.equal(await dispatchTap(1), false);
}

test("a host's actions reach only their target, and the page's statements are true", async (context) => {
  const cluster = await Cluster.start(context, '--stores', '1', '--sfus', '1');
  const { room } = new Call(cluster);
  const browser = await launchChromium(context);
  /** @param {Record<string, string>} parameters */
  const openClient = (parameters) =>
    Client.open(browser, '', `${cluster.joinUrl.split('?')[0]}?${new URLSearchParams({ room, ...parameters })}`, {
      sources: [],
    });
  const host = await (await openClient({ identity: 'Ada', name: 'Ada', host: 'true' })).join();
  const { page } = host;
  /** @param {string} text */
  const waitForStatus = (text) => page.waitForSelector(`#host-status::-p-text(${text})`);
  const viewer = await (await openClient({ identity: 'maria@example.com', name: NAME, audience: 'true' })).join();

  await context.test("a viewer's hand shows with the panel closed, and Let speak lets her speak", async () => {
    await viewer.page.keyboard.press('r');
    await viewer.page.waitForSelector('#hand-button:focus');
    await viewer.page.keyboard.press('Enter');
    await page.waitForSelector('#audience-hands', { visible: true });
    await page.click('[aria-controls=people-panel]');
    await page.evaluate(() => probe.room.setSourcesBlockedForAll(true));
    await page.waitForSelector('#block-all-button[aria-pressed=true]');
    await page.waitForSelector('#audience-list .promote');
    await clickPanelButton(page, '#audience-list .promote');
    await waitForStatus('may speak');
    await viewer.page.waitForSelector('#call [data-source=microphone]:enabled');
    await page.waitForSelector('#people-list li[title^=maria] .hand[hidden]');
    await page.waitForSelector('#people-list:focus');
  });

  await context.test("a status is a quotation without the role's badge", async () => {
    await viewer.page.evaluate(() => probe.room.setAttributes({ status: 'Host' }));
    await page.waitForSelector('#people-list li:nth-child(2) q::-p-text(Host)');
    const roles = await page.$$eval('#people-list .role', (all) => all.map(({ textContent }) => textContent));
    assert.deepEqual(roles, ['Host', '']);
  });

  await context.test('a double tap on a toggle counts once, and the status follows the room', async () => {
    await tapTwice(page, '#lock-button', '#lock-button[aria-pressed=true]');
    await waitForStatus('Lock is on');
    await page.evaluate(() => probe.room.setLocked(false));
    await waitForStatus('Lock is off');
    await clickPanelButton(page, '#invite-button');
    await waitForStatus('admits one guest');
    await page.evaluate(() => probe.room.setLocked(true));
    await waitForStatus('The meeting is locked');
    await page.evaluate(() => probe.room.setLocked(false));
  });

  await context.test('a double tap on Deny spares the next guest, and the denied guest is told so', async () => {
    await page.evaluate(() => probe.room.setWaitingRoomEnabled(true));
    const guest = await openClient({ identity: 'eve', name: 'Bao' });
    await guest.waitForPreview();
    await guest.page.click('#join-button');
    await guest.page.waitForSelector('#waiting:not([hidden]) ::-p-text(may be recorded)');
    await joinWithoutMedia(context, cluster, room, 'Bao');
    await page.waitForSelector('#waiting-list li:nth-child(2)');
    const marks = await page.$$eval('#waiting-list .suffix', (all) => all.map(({ textContent }) => textContent));
    assert.notEqual(marks[0], marks[1]);
    await tapTwice(page, '#waiting-list .deny', '#waiting-list li:only-child');
    await guest.page.waitForSelector('#ended-title::-p-text(declined)');
    await guest.page.close();
    await page.evaluate(() => probe.room.setWaitingRoomEnabled(false));
  });

  await context.test('a member who joins under a block is told, and namesakes differ where names are cut', async () => {
    const twin = await (await openClient({ identity: 'maria@example.org', name: NAME })).join();
    await twin.page.waitForSelector('#call-error::-p-text(A host keeps your microphone turned off)');
    await page.evaluate(() => probe.room.setSourcesBlockedForAll(false));
    await twin.page.waitForSelector('#call-error[hidden]');
    await page.evaluate(() => probe.room.setSourcesBlockedForAll(true, ['camera']));
    await page.waitForSelector('#people-list li:nth-child(3) .role::-p-text(Camera blocked)');
    await page.waitForSelector('.tile[data-identity="maria@example.org"]');
    if (process.env.SCREENSHOT_DIRECTORY)
      await page.screenshot({ path: `${process.env.SCREENSHOT_DIRECTORY}/namesakes.png` });
    for (const selector of ['.tile', '#people-list li']) {
      const visibleMarks = await page.$$eval(`${selector} .suffix`, (all) =>
        all
          .filter(
            (mark) => mark.getBoundingClientRect().right <= (mark.parentElement?.getBoundingClientRect().right ?? 0),
          )
          .map(({ textContent }) => textContent),
      );
      assert.equal(new Set(visibleMarks.filter((text) => /#\d/.test(text ?? ''))).size, 2, selector);
    }
  });

  await context.test('a row that takes the position of another just before a click ignores it', async () => {
    await page.waitForSelector('#people-list li:nth-child(3) .more');
    await waitForFrame(page);
    const outcome = await page.evaluate(async () => {
      const [, first, second] = document.querySelectorAll('#people-list li');
      const { x, y } = /** @type {Element} */ (first.querySelector('.more')).getBoundingClientRect();
      const moreButton = /** @type {HTMLElement} */ (second.querySelector('.more'));
      moreButton.focus({ preventScroll: true });
      // The event is local, so that the click follows it at once on any machine.
      const [speaker, twin] = probe.room.remoteParticipants.values();
      /** @param {number[]} handVersions */
      const setHands = (handVersions) =>
        [probe.room.localParticipant, twin].forEach((participant, index) => {
          Object.assign(participant, { handVersion: handVersions[index] });
          probe.room.emit('participantUpdated', /** @type {typeof speaker} */ (participant));
        });
      const listTitles = () =>
        [...document.querySelectorAll('#people-list li')].map((row) => row.getAttribute('title'));
      setHands([1, 2]);
      await Promise.resolve();
      const target = document.elementFromPoint(x + 4, y + 4);
      const click = new MouseEvent('click', {
        clientX: x + 4,
        clientY: y + 4,
        detail: 1,
        bubbles: true,
        cancelable: true,
      });
      const result = {
        isOtherMember: target === moreButton,
        isAccepted: target?.dispatchEvent(click),
        hasFocus: document.activeElement === moreButton,
        raisedOrder: listTitles(),
      };
      setHands([0, 0]);
      return { ...result, loweredOrder: listTitles() };
    });
    assert.deepEqual(outcome, {
      isOtherMember: true,
      isAccepted: false,
      hasFocus: true,
      raisedOrder: ['Ada', 'maria@example.org', 'maria@example.com'],
      loweredOrder: ['Ada', 'maria@example.com', 'maria@example.org'],
    });
    await waitForStatus('Click again');
  });

  await context.test("a waiting guest with a member's name is qualified", async () => {
    // The second Bao of the earlier test still waits.
    await page.waitForSelector('#waiting-list li:only-child .suffix:empty');
    const namesake = await (await openClient({ identity: 'bao@example.com', name: 'Bao' })).join();
    await page.waitForSelector('#waiting-list .suffix::-p-text(#)');
    await namesake.page.click('#leave-button');
    await page.waitForSelector('#waiting-list .suffix:empty');
    await namesake.page.close();
  });

  const todo = 'a reload needs the token, and no other store of it survives an error page and the Back button';
  await context.test('a copy of the address bar does not admit anyone as the member', { todo }, async () => {
    assert.doesNotMatch(await page.evaluate(() => location.href), /token=/);
  });

  await context.test('a five-line draft leaves the messages in view in a low window', async () => {
    await viewer.page.setViewport({ width: 667, height: 320 });
    await viewer.page.click('[aria-controls=chat-panel]');
    await viewer.page.keyboard.sendCharacter('1\n2\n3\n4\n5');
    const height = await viewer.page.$eval('#chat-log', ({ clientHeight }) => clientHeight);
    assert.ok(height >= 56, `the messages have ${height} px`);
  });

  await context.test('a second promotion ends the notice of the demotion, and no tooltip blames the link', async () => {
    const microphone = '#call [data-source=microphone]';
    await viewer.page.click(microphone);
    await viewer.page.waitForSelector(`${microphone}[aria-pressed=true][aria-busy=false]`);
    await page.waitForSelector('#people-list li:nth-child(2) .muted[hidden]');
    const speaker = await page.evaluateHandle(() => [...probe.room.remoteParticipants.values()][0]);
    await speaker.evaluate((each) => probe.room.demoteParticipant(each, ['publish']));
    await viewer.page.waitForSelector(`${microphone}[title^="A viewer"]`);
    await viewer.page.waitForSelector('#call-error:not([hidden])::-p-text(turned off your microphone)');
    await speaker.evaluate((each) => probe.room.promoteParticipant(each, ['publish']));
    await viewer.page.waitForSelector(`${microphone}:enabled`);
    assert.equal(await viewer.page.$eval('#call-error', ({ textContent }) => textContent), '');
  });

  await context.test("a phone's panel shows several rows, and no button behind it takes the focus", async () => {
    await page.setViewport({ width: 375, height: 560 });
    assert.ok((await page.$eval('#people-list', ({ clientHeight }) => clientHeight)) >= 168);
    await page.$eval('button.pin', (button) => button.focus());
    assert.equal(await page.$('.pin:focus'), null);
  });

  await context.test('End for all ends nothing unless the last answer is OK', async () => {
    const revocations = await page.evaluate(() =>
      [[false], [true, false, false], [true, false, true], [true, true]].map((answers) => {
        /** @type {unknown[]} */
        const requests = [];
        probe.room.endRoom = async ({ revokeTokens = false } = {}) => void requests.push(revokeTokens);
        window.confirm = () => answers.shift() ?? false;
        document.querySelector('#end-button')?.dispatchEvent(new MouseEvent('click'));
        return requests;
      }),
    );
    assert.deepEqual(revocations, [[], [], [false], [true]]);
    assert.deepEqual([...host.pageErrors, ...viewer.pageErrors], []);
  });

  await context.test('Join again is absent after an end that revokes the links', async () => {
    await cluster.postOperation('end', { room, revoke: 'true' });
    await viewer.page.waitForSelector('#ended:not([hidden])');
    assert.equal(await viewer.page.$eval('#rejoin-button', (button) => button.checkVisibility()), false);
  });
});
