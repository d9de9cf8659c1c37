/** @import { Page } from 'puppeteer-core' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';
import { waitUntil } from './harness/process.js';

const ROOM = 'standup';

/** Lets the test hold what the page sends to the gateway, and give it messages. Runs in the page. */
function interceptSignalling() {
  const { send } = WebSocket.prototype;
  /** @type {(() => void)[] | undefined} */
  let heldSends;
  WebSocket.prototype.send = function (/** @type {string} */ text) {
    Reflect.set(globalThis, 'receiveMessage', (/** @type {object} */ message) =>
      this.dispatchEvent(new MessageEvent('message', { data: JSON.stringify(message) })),
    );
    if (heldSends && 'data' in JSON.parse(text)) heldSends.push(() => send.call(this, text));
    else send.call(this, text);
  };
  Reflect.set(globalThis, 'holdData', (/** @type {boolean} */ isHeld) => {
    heldSends?.forEach((sendHeld) => sendHeld());
    heldSends = isHeld ? [] : undefined;
  });
}

/**
 * @param {Page} page
 * @param {string} text
 */
async function submitMessage(page, text) {
  await page.$eval('textarea', (input, value) => Object.assign(input, { value }).focus(), text);
  await page.keyboard.press('Enter');
}

/**
 * Waits until the chat has entryCount entries and none is pending, and returns their sender labels and texts.
 * @param {Page} page
 * @param {number} entryCount
 */
async function readChat(page, entryCount) {
  const readEntries = () =>
    page.$$eval('#chat-log > :not(.pending)', (entries) =>
      entries.map((entry) => ({
        label: [...entry.querySelectorAll('bdi')].map(({ textContent }) => textContent).join(''),
        text: (entry.querySelector('p') ?? entry).textContent,
      })),
    );
  await waitUntil(`the chat has ${entryCount} entries`, async () => (await readEntries()).length === entryCount);
  return readEntries();
}

test('the chat of the meeting page', async (context) => {
  const cluster = await Cluster.start(context);
  const [chromium, firefox] = await Promise.all([launchChromium(context), launchFirefox(context)]);
  const members = /** @type {const} */ ([
    [firefox, 'reader', 'Ada'],
    [chromium, 'first', 'Sam'],
    [chromium, 'second', 'Sam'],
    [chromium, 'third', 'You'],
  ]);
  const [reader, first, second, third] = await Promise.all(
    members.map(async ([browser, identity, name]) => {
      const client = await Client.open(browser, identity, await cluster.fetchMeetingLink(ROOM, identity, name), {
        sources: [],
      });
      await client.page.evaluate(interceptSignalling);
      await client.join();
      await client.page.click('[aria-controls=chat-panel]');
      return client.page;
    }),
  );

  await context.test('shows crossing messages in one order', async () => {
    await reader.evaluate('holdData(true)');
    await submitMessage(reader, 'typed first');
    await submitMessage(first, 'ordered first');
    await readChat(reader, 1);
    await reader.evaluate('holdData(false)');
    for (const page of [reader, first]) {
      const texts = (await readChat(page, 2)).map(({ text }) => text);
      assert.deepEqual(texts, ['ordered first', 'typed first']);
    }
  });

  await context.test('tells senders with one name apart, and from the reader', async () => {
    await submitMessage(second, 'text');
    await readChat(reader, 3);
    await submitMessage(third, 'text');
    const labels = (await readChat(reader, 4)).map(({ label }) => label);
    assert.deepEqual(labels, ['Sam(first)', 'You', 'Sam(second)', 'You(third)']);
  });

  await context.test('keeps line breaks and long text, and returns text over the limit', async () => {
    const line = 'x'.repeat(5000);
    await first.focus('#chat-input');
    await first.keyboard.sendCharacter(`${line}\nsecond`);
    await first.keyboard.down('Shift');
    await first.keyboard.press('Enter');
    await first.keyboard.up('Shift');
    await first.keyboard.type('m\n');
    assert.equal((await readChat(reader, 5))[4].text, `${line}\nsecond\nm`);
    await submitMessage(first, line.repeat(7));
    await first.waitForSelector('::-p-text(because it is too long)');
    assert.equal(await first.$eval('textarea', ({ value }) => value), line.repeat(7));
  });

  await context.test('marks a gap once', async () => {
    await reader.evaluate('receiveMessage({dataGap: {index: 1}}), receiveMessage({dataGap: {index: 2}})');
    assert.equal((await readChat(reader, 6))[5].text, 'Some messages may be missing here.');
  });

  await context.test('shows a message that was unacknowledged at the leave', async () => {
    await second.evaluate('holdData(true)');
    await submitMessage(second, 'goodbye');
    await second.click('#leave-button');
    await second.waitForSelector('#ended #unsent-messages ::-p-text(goodbye)', { visible: true });
  });
});
