import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';
import { mintMeetingLink, saveScreenshot, waitForText } from './harness/page.js';
import { waitUntil } from './harness/process.js';
import { joinWithoutMedia } from './harness/signalling-member.js';

test('a host in Chromium and a viewer in Firefox', async (context) => {
  const firefox = await launchFirefox(context);
  const cluster = await Cluster.start(context, '--stores', '1');
  /** @type {(identity: string, rights: string) => string} */
  const mintLink = (identity, rights) =>
    mintMeetingLink(cluster, { url: cluster.gatewayUrls[0], room: 'all-hands', identity, name: identity, rights });
  const host = await Client.open(await launchChromium(context), 'Ada', mintLink('Ada', 'publish,subscribe,data,host'), {
    sources: ['microphone'],
    viewport: { width: 390, height: 844 },
  });
  const viewer = await Client.open(firefox, 'Bao', mintLink('Bao', 'subscribe,data'), {
    sources: [],
  });
  await host.join();
  await viewer.join();
  const microphoneButton = '#controls [data-source=microphone]';
  /** @param {string} label */
  const actOnViewer = async (label) => {
    await host.page.locator('[aria-label="Actions for Bao"]').click();
    await saveScreenshot(host.page, `host-${label}`);
    await host.page.locator(`.actions ::-p-text(${label})`).click();
  };

  await context.test('see messages that cross in the same order', async () => {
    const messageCount = 20;
    const sendTime = Date.now() + 300;
    /** @type {(prefix: string, count: number, time: number) => void} */
    const sendMessages = (prefix, count, time) => {
      // Blocks the page, so that it submits its own messages before it handles any of the other's.
      while (Date.now() < time);
      for (let index = 0; index < count; index++) {
        Object.assign(document.querySelector('textarea') ?? {}, { value: `${prefix} ${index}` });
        document.querySelector('textarea')?.form?.requestSubmit();
      }
    };
    const [hostTexts, viewerTexts] = await Promise.all(
      [host, viewer].map(async ({ page, identity }) => {
        await page.evaluate(sendMessages, identity, messageCount, sendTime);
        return waitUntil(`${identity} shows every message once`, async () => {
          const hasPending = await page.$('#pending-messages .message');
          const texts = await page.$$eval('.message p', (all) => all.map(({ textContent }) => textContent));
          return !hasPending && texts.length === 2 * messageCount && texts;
        });
      }),
    );
    assert.deepEqual(hostTexts, viewerTexts);
  });

  await context.test('the viewer learns why the microphone is disabled, and raises a hand', async () => {
    await viewer.page.click(microphoneButton);
    await waitForText(viewer.page, '.notice', 'You are a viewer');
    assert.equal(await viewer.page.$(':is(.more, #mute-all-button):not([hidden])'), null);
    await viewer.page.click('#hand-button');
    await waitForText(host.page, '.notice', 'Bao raised a hand');
    await host.page.click('[aria-controls=people-panel]');
    const [hostTop, viewerTop] = await host.page.$$eval('#people-list li', (rows) => rows.map((row) => row.offsetTop));
    assert.ok(viewerTop < hostTop, 'the raised hand is not listed first');
  });

  await context.test('the host lets the viewer speak, and mutes everyone', async () => {
    await actOnViewer('Allow to speak');
    await waitForText(viewer.page, '.notice', 'You may now turn on');
    await viewer.page.click(microphoneButton);
    await host.waitForAudio(1);
    await actOnViewer('Lower hand');
    await viewer.page.waitForSelector('#hand-button[aria-pressed=false]');
    await host.page.click('#mute-all-button');
    await viewer.page.waitForSelector(`${microphoneButton}[aria-pressed=false]`);
    assert.ok(await host.page.$(`${microphoneButton}[aria-pressed=true]`));
    assert.equal(await viewer.page.evaluate(() => probe.connections.length), 1, 'the viewer rejoined');
  });

  await context.test('the viewer sees a gap after missing more messages than the room retains', async () => {
    const senders = await Promise.all(
      Array.from({ length: 28 }, (_, index) => joinWithoutMedia(context, cluster, 'all-hands', `bot-${index}`)),
    );
    const socketClass = await viewer.page.evaluateHandle(() => WebSocket);
    const viewerId = await viewer.page.evaluate(() => {
      // Withholds the Resume of each new connection.
      window.WebSocket = class extends WebSocket {
        /** @override */
        send() {}
      };
      probe.sockets.at(-1)?.close();
      return probe.room.localParticipant.id;
    });
    const to = [viewerId, await host.page.evaluate(() => probe.room.localParticipant.id)];
    // In one burst, the host's own connection could exceed the gateway's backlog limit.
    for (const sequence of [1, 2, 3, 4, 5]) {
      senders.forEach((send) => send({ data: { sequence, to, text: 'x'.repeat(32_000) } }));
      await host.page.waitForFunction(
        (count) => probe.events.filter(({ detail }) => detail.startsWith('xxx')).length === count,
        {},
        sequence * senders.length,
      );
    }
    await socketClass.evaluate((original) => {
      window.WebSocket = original;
      probe.sockets.at(-1)?.close();
    });
    await viewer.page.waitForSelector('#chat-log .gap');
    assert.equal(await host.page.$('#chat-log .gap'), null);
  });

  await context.test('the host demotes and removes the viewer, who cannot return by a reload', async () => {
    await actOnViewer('Make viewer');
    await viewer.page.waitForSelector(`${microphoneButton}[aria-disabled=true]`);
    host.page.on('dialog', (dialog) => dialog.accept());
    await actOnViewer('Remove');
    await waitForText(viewer.page, '#ended', 'You were removed');
    assert.ok(await viewer.page.$('#rejoin-button[hidden]'));
    await viewer.page.reload();
    await viewer.page.locator('#prejoin:not([hidden]) #join-button').click();
    await waitForText(viewer.page, '#ended', 'You were removed');
    assert.deepEqual([...host.pageErrors, ...viewer.pageErrors], []);
  });
});
