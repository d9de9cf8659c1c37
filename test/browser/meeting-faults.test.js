// The meeting page behind a TLS proxy, with the browser's own capture: two cameras and a real tab.

/** @import { Scope } from './harness/process.js' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import puppeteer from 'puppeteer-core';
import { findExecutable, launchChromium } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';
import { mintMeetingLink, saveScreenshot, waitForText } from './harness/page.js';
import { waitUntil } from './harness/process.js';
import { startTlsProxy } from './harness/proxy.js';

const TOKEN_LIFETIME_MS = 15_000;

/** @param {Scope} scope */
async function launchWithTwoCameras(scope) {
  const browser = await puppeteer.launch({
    acceptInsecureCerts: true,
    executablePath: findExecutable('CHROMIUM_PATH', ['chromium', 'chromium-browser', 'google-chrome']),
    args: [
      // The second of the three devices is a depth sensor, from which no video is sent.
      '--use-fake-device-for-media-stream=device-count=3,fps=5',
      '--auto-select-tab-capture-source-by-title=Slides',
      '--disable-component-update',
      '--disable-gpu',
      ...(process.getuid?.() === 0 ? ['--no-sandbox'] : []),
    ],
  });
  scope.after(() => browser.close());
  return browser;
}

test('the meeting page behind a TLS proxy', async (context) => {
  const cluster = await Cluster.start(context, '--stores', '1');
  const call = new Call(cluster);
  const proxyUrl = await startTlsProxy(context, cluster.gatewayUrls);
  const peer = await call.addClient(await launchChromium(context), 'Bao', {
    sources: ['microphone'],
    viewport: { width: 390, height: 844 },
  });
  const browser = await launchWithTwoCameras(context);
  await (await browser.newPage()).goto('data:text/html,<title>Slides</title><body bgcolor=blue><marquee>1</marquee>');
  await browser.defaultBrowserContext().overridePermissions(proxyUrl, ['camera', 'microphone']);
  const page = await browser.newPage();
  /** @type {unknown[]} */
  const pageErrors = [];
  page.on('pageerror', (error) => pageErrors.push(error));
  await page.setViewport({ width: 390, height: 844 });
  const ttl = `${TOKEN_LIFETIME_MS}ms`;
  const meetingLink = mintMeetingLink(cluster, { url: proxyUrl, room: call.room, identity: 'Ada', name: 'Ada', ttl });
  const expiryTime = Date.now() + TOKEN_LIFETIME_MS;

  const joinMeeting = async () => {
    await page.locator('#prejoin:not([hidden]) #join-button').click();
    await page.waitForSelector('#call:not([hidden])');
  };
  const getLocalParticipant = () =>
    page.evaluateHandle(async () => (await import(String('/meeting/main.js'))).room.localParticipant);
  /** @type {(source: string, colour: 'red' | 'green' | 'blue') => Promise<unknown>} */
  const waitUntilPeerSees = (source, colour) =>
    peer.page.waitForFunction(
      (selector, expectedColour) => {
        const video = document.querySelector(selector);
        const canvas = new OffscreenCanvas(1, 1).getContext('2d');
        if (!(video instanceof HTMLVideoElement) || !canvas) return false;
        canvas.drawImage(video, 0, 0, 1, 1);
        const [...channels] = canvas.getImageData(0, 0, 1, 1).data.slice(0, 3);
        const [, middle, highest] = channels.toSorted((left, right) => left - right);
        return highest - middle > 80 && ['red', 'green', 'blue'][channels.indexOf(highest)] === expectedColour;
      },
      { polling: 100 },
      `.playing[data-identity=Ada][data-source=${source}] video`,
      colour,
    );
  /** @type {(roles: string[], signal: NodeJS.Signals) => void} */
  const signalProcesses = (roles, signal) =>
    cluster.processes.filter(({ role }) => roles.includes(role)).forEach(({ pid }) => process.kill(pid, signal));

  await page.goto(meetingLink);
  await joinMeeting();
  await waitUntilPeerSees('camera', 'green');

  await context.test('leaves a camera off that was turned on and off while it started', async () => {
    const updateCount = (await peer.getEvents('trackPublished')).length;
    await page.$eval('#controls button[data-source=camera]', (button) => [1, 2, 3].forEach(() => button.click()));
    await page.click('#controls [data-source=screen]');
    await waitUntilPeerSees('screen', 'blue');
    await page.bringToFront(); // The browser has switched to the shared tab.
    assert.equal((await peer.getEvents('trackPublished')).length, updateCount + 1);
    assert.ok(await page.$('#controls [data-source=camera][aria-pressed=false][aria-busy=false]'));
    await page.click('#controls [data-source=screen]');
    await page.click('#controls [data-source=camera]');
  });

  await context.test('switches the camera, and returns to the first when the second ends', async () => {
    const local = await getLocalParticipant();
    /** @param {string} label */
    const waitForCamera = (label) =>
      page.waitForFunction(
        ({ tracks }, name) => tracks.get('camera')?.mediaStreamTrack.label === name,
        {},
        local,
        label,
      );
    await waitForCamera('fake_device_0');
    await page.click('[aria-controls=settings-panel]');
    const [firstId, , secondId] = await page.$$eval('[data-kind=videoinput] option', (all) =>
      all.map(({ value }) => value),
    );
    await page.select('[data-kind=videoinput]', secondId);
    await waitForCamera('fake_device_2');
    await peer.waitForVideo('Ada/camera');
    // A fake device cannot be unplugged. This is what the browser does when a real one is.
    await local.evaluate(({ tracks }) => tracks.get('camera').mediaStreamTrack.dispatchEvent(new Event('ended')));
    await waitForText(page, '.notice', 'Your camera was disconnected. Now using fake_device_0');
    await waitUntilPeerSees('camera', 'green');
    await page.select('[data-kind=videoinput]', firstId);
  });

  await context.test('keeps line breaks, and an oversized message, whose notice covers no control', async () => {
    await page.click('[aria-controls=chat-panel]');
    for (const text of [`one\n${'two '.repeat(1500)}end`, 'x'.repeat(40_000)]) {
      await page.keyboard.sendCharacter(text);
      await page.click('#send-button');
    }
    await waitForText(page, '.notice', 'too long');
    assert.equal(await page.$eval('textarea', ({ value }) => value.length), 40_000);
    await peer.page.waitForFunction(() =>
      /^one\n.{6000}end$/.test(document.querySelector('.message p')?.textContent ?? ''),
    );
    const getBox = (/** @type {string} */ selector) =>
      page.$eval(selector, (element) => element.getBoundingClientRect().toJSON());
    assert.ok((await getBox('#notice-list')).bottom <= (await getBox('#chat-panel')).top);
    await saveScreenshot(page, 'phone-notices');
    await page.keyboard.press('Escape');
    await page.$$eval('.notice button', (buttons) => buttons.forEach((button) => button.click()));
  });

  await context.test('reports each refused device, until that device starts', async () => {
    await browser.defaultBrowserContext().overridePermissions(proxyUrl, []);
    await page.reload();
    for (const source of ['microphone', 'camera']) await waitForText(page, '.notice', `your ${source} was not allowed`);
    await saveScreenshot(page, 'phone-prejoin');
    await browser.defaultBrowserContext().overridePermissions(proxyUrl, ['camera']);
    await page.click('#prejoin [data-source=camera]');
    await page.waitForSelector('#prejoin [data-source=camera][aria-pressed=true]');
    assert.deepEqual(await page.$$eval('p[data-topic]', (all) => all.map(({ dataset }) => dataset.topic)), [
      'microphone',
    ]);
    await joinMeeting();
  });

  await context.test("publishes the application's own track", async () => {
    const local = await getLocalParticipant();
    await local.evaluate(async (participant) => {
      const canvas = Object.assign(document.createElement('canvas'), { width: 640, height: 360 });
      const painter = Object.assign(canvas.getContext('2d') ?? {}, { fillStyle: 'red' });
      setInterval(() => /** @type {CanvasRenderingContext2D} */ (painter).fillRect(0, 0, 640, 360), 100);
      await participant.publishTrack('camera', canvas.captureStream().getVideoTracks()[0]);
    });
    await waitUntilPeerSees('camera', 'red');
    await local.evaluate((participant) => participant.unpublishTrack('camera'));
    await page.click('#controls [data-source=camera]');
    await waitUntilPeerSees('camera', 'green');
  });

  await context.test(
    'lets a member return after a reload with an expired link, which a new tab cannot use',
    async () => {
      await waitUntil('the link has expired', () => Date.now() > expiryTime);
      await page.reload();
      await joinMeeting();
      const newTab = await browser.newPage();
      await newTab.goto(meetingLink);
      await waitForText(newTab, '#ended', 'This meeting link has expired');
      assert.equal(await newTab.$('[data-source][aria-pressed]'), null, 'the page has started its devices');
      await newTab.close();
    },
  );

  await context.test('shows no good connection and no speaker during a total outage', async (subtest) => {
    await page.waitForSelector('.tile.speaking');
    subtest.after(() => signalProcesses(['sfu', 'gateway'], 'SIGCONT'));
    signalProcesses(['sfu', 'gateway'], 'SIGSTOP');
    await waitForText(page, '#quality', 'No connection');
    await page.waitForSelector('.speaking', { hidden: true });
    await saveScreenshot(page, 'phone-outage');
    signalProcesses(['sfu', 'gateway'], 'SIGCONT');
    await page.waitForSelector('#call:has(#reconnecting[hidden]) .tile.speaking');
  });

  await context.test('keeps its icons and can join again after the gateway that served it has died', async () => {
    const gateway = cluster.processes.find(({ url }) => url && peer.page.url().startsWith(url));
    cluster.failProcess(gateway ?? assert.fail('no gateway served the page'), 'SIGKILL');
    await peer.page.click('#leave-button');
    await peer.page.locator('#rejoin-button').click();
    await peer.page.locator('#prejoin:not([hidden]) #join-button').click();
    await waitUntilPeerSees('camera', 'green');
    await peer.page.click('#controls [data-source=microphone]');
    assert.ok(await peer.page.$$eval('#controls use', (icons) => icons.every((icon) => icon.getBBox().width > 0)));
    await page.waitForSelector('.tile[data-identity=Bao] .muted:not([hidden])');
    assert.deepEqual([...pageErrors, ...peer.pageErrors], []);
  });
});
