import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';
import { pressWithControl } from './harness/keyboard.js';
import { waitUntil } from './harness/process.js';

/** Runs in the page: each capture waits until the test finishes it, or fails with `errorName` if that is set. */
function installSlowDevices() {
  const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  const devices = {
    errorName: '',
    isSlow: true,
    pendingCount: 0,
    /** @type {MediaStreamTrack[]} */
    tracks: [],
  };
  Reflect.set(window, 'devices', devices);
  navigator.mediaDevices.getUserMedia = navigator.mediaDevices.getDisplayMedia = async (constraints) => {
    if (devices.errorName) throw new DOMException('', devices.errorName);
    devices.pendingCount++;
    while (devices.isSlow) await new Promise((resolve) => setTimeout(resolve, 10));
    const stream = await getUserMedia(constraints);
    devices.tracks.push(...stream.getTracks());
    devices.pendingCount--;
    return stream;
  };
}

test("the meeting page's device buttons", async (context) => {
  const call = new Call(await Cluster.start(context));
  const chromium = await launchChromium(context);
  const user = await Client.open(chromium, 'ada', await call.cluster.fetchMeetingLink(call.room, 'ada'));
  const { page } = user;
  await page.evaluateOnNewDocument(installSlowDevices);
  await page.reload();
  const devices = await page.evaluateHandle(() => Reflect.get(window, 'devices'));
  const listPressedSources = () =>
    page.$$eval('#call [data-source][aria-pressed=true]', (buttons) => buttons.map(({ ariaLabel }) => ariaLabel));
  const listLiveKinds = () =>
    devices.evaluate((/** @type {{tracks: MediaStreamTrack[]}} */ { tracks }) =>
      tracks.filter(({ readyState }) => readyState === 'live').map(({ kind }) => kind),
    );
  /** @param {string} source */
  const toggleSource = async (source) => {
    await page.click(`#controls [data-source=${source}]`);
    await page.waitForSelector(`#controls [data-source=${source}][aria-busy=false]`);
  };
  /** The banner's text remains when its time has run out, so a slow machine reads the same. */
  const readNotice = () => page.$eval('#call-error', ({ textContent }) => textContent ?? '');

  await context.test('show devices that are starting as on, and turn them off', async () => {
    await waitUntil('both captures have begun', () => devices.evaluate(({ pendingCount }) => pendingCount === 2));
    assert.deepEqual(await listPressedSources(), ['Microphone', 'Camera']);
    await page.click('#prejoin [data-source=microphone]');
    await page.click('#join-button');
    await page.waitForSelector('#call:not([hidden])');
    await page.click('#controls [data-source=camera]');
    await devices.evaluate((state) => (state.isSlow = false));
    await waitUntil('both captures have ended', () => devices.evaluate(({ pendingCount }) => pendingCount === 0));
    assert.deepEqual([await listPressedSources(), await listLiveKinds()], [[], []]);
  });

  await context.test('stay off while the user types after a click', async () => {
    await page.click('[aria-controls=chat-panel]');
    await page.keyboard.type('hello');
    await page.click('#chat-form button');
    await page.keyboard.type('give me');
    await toggleSource('microphone');
    await toggleSource('microphone');
    await page.keyboard.type(' some');
    assert.deepEqual(await listPressedSources(), []);
    assert.match(await page.$eval('#chat-input', (input) => Reflect.get(input, 'value')), /^give me ?some$/);
  });

  await context.test('stay off when Escape cancels an IME composition in the chat', async () => {
    const session = await page.createCDPSession();
    await page.focus('#chat-input');
    await session.send('Input.imeSetComposition', { text: 'に', selectionStart: 1, selectionEnd: 1 });
    await page.keyboard.press('Escape');
    assert.equal(await page.$eval('#chat-panel', (panel) => Reflect.get(panel, 'hidden')), false);
    await session.send('Input.imeSetComposition', { text: '', selectionStart: 0, selectionEnd: 0 });
  });

  await context.test('stay off while the user types with every panel closed', async () => {
    await page.keyboard.press('Escape');
    await page.waitForSelector('#chat-panel', { hidden: true });
    await page.focus('#controls [data-source=camera]');
    for (const key of 'my verse is Mine') {
      await page.keyboard.type(key);
      assert.deepEqual(await listPressedSources(), [], `after key "${key}"`);
    }
    assert.match(await readNotice(), /Microphone is off. Press Control\+D/);
  });

  await context.test('follow the shortcuts on a non-Latin keyboard layout', async () => {
    const session = await page.createCDPSession();
    const CONTROL_MODIFIER = 2;
    for (const [onKey, offKey] of ['вь', 'δμ', 'גצ', 'ية', 'กท']) {
      await session.send('Input.dispatchKeyEvent', {
        type: 'rawKeyDown',
        key: onKey,
        code: 'KeyD',
        modifiers: CONTROL_MODIFIER,
      });
      assert.deepEqual(await listPressedSources(), ['Microphone'], `after Control+${onKey}`);
      await session.send('Input.dispatchKeyEvent', { type: 'rawKeyDown', key: offKey, code: 'KeyM' });
      assert.deepEqual(await listPressedSources(), [], `after key "${offKey}"`);
    }
  });

  await context.test('follow Control shortcuts while a device menu has the focus', async () => {
    await page.click('[aria-controls=settings-panel]');
    await page.focus('#settings-panel select');
    for (const expectedSources of [['Microphone'], []]) {
      await pressWithControl(page, 'd');
      assert.deepEqual(await listPressedSources(), expectedSources);
    }
    await page.keyboard.press('Escape');
  });

  await context.test('name every muted source until it is on again', async () => {
    await toggleSource('microphone');
    await toggleSource('camera');
    await call.cluster.waitUntilProtected(call.room, 1);
    await call.cluster.postOperation('mute', { room: call.room, identity: 'ada', sources: 'microphone,camera' });
    await waitUntil('the notice names both', async () =>
      /(microphone|camera) and (microphone|camera)/.test(await readNotice()),
    );
    assert.deepEqual([await listPressedSources(), await listLiveKinds()], [[], []]);
    await toggleSource('camera');
    assert.equal(await readNotice(), 'An administrator turned off your microphone.');
    await toggleSource('microphone');
    assert.equal(await readNotice(), '');
  });

  await context.test('explain each device that fails, until it works', async () => {
    await devices.evaluate((/** @type {{tracks: MediaStreamTrack[], errorName: string}} */ state) => {
      state.errorName = 'NotAllowedError';
      state.tracks.at(-1)?.dispatchEvent(new Event('ended'));
    });
    await toggleSource('screen');
    assert.match(await readNotice(), /^Your microphone was disconnected\..* Your screen is not shared\./);
    await devices.evaluate((state) => (state.errorName = ''));
    await toggleSource('microphone');
    assert.match(await readNotice(), /^Your screen is not shared\./);
  });
});
