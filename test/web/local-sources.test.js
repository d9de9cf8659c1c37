/** @import { TestContext } from 'node:test' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate as runPendingTasks } from 'node:timers/promises';
import { Room } from '../../web/sdk/room.js';
import { ALL_OFF, FakeBrowser } from './fake-browser.js';

/**
 * Joins at roster version 1, in virtual time.
 * @param {TestContext} context
 * @param {('microphone' | 'camera')[]} sources
 */
async function joinRoom(context, ...sources) {
  context.mock.timers.enable({ apis: ['setTimeout', 'setInterval', 'Date'] });
  context.mock.method(performance, 'now', () => Date.now());
  const browser = new FakeBrowser();
  const room = new Room();
  const local = room.localParticipant;
  /** @type {string[]} */
  const mutedSources = [];
  room.on('mutedByServer', (source) => mutedSources.push(source));
  for (const source of sources) void local.setSourceEnabled(source, true);
  await browser.finishCaptures();
  const connected = room.connect('http://127.0.0.1', 'token');
  browser.socket.onopen();
  browser.receiveSnapshot(1, local.publishing);
  await connected;
  return { browser, room, local, mutedSources };
}

test('a mute is obeyed while an update of another source is unacknowledged', async (context) => {
  const { browser, local, mutedSources } = await joinRoom(context, 'microphone', 'camera');
  await local.setCameraEnabled(false);
  browser.receiveOwnUpdate(2, { camera: true });
  await runPendingTasks();
  assert.deepEqual([mutedSources, browser.listLiveKinds()], [['microphone'], []]);

  void local.setMicrophoneEnabled(true);
  await browser.finishCaptures();
  browser.receiveOwnUpdate(3, {});
  assert.deepEqual(browser.listUpdates().at(-1).requestVersions, { microphone: 2 });
  assert.deepEqual(browser.listLiveKinds(), ['audio']);
});

for (const kind of ['change', 'snapshot']) {
  test(`a mute of two sources in a ${kind} releases both, and enables neither again`, async (context) => {
    const { browser, mutedSources } = await joinRoom(context, 'microphone', 'camera');
    if (kind === 'change') browser.receiveOwnUpdate(2, {});
    else browser.receiveSnapshot(9, ALL_OFF);
    await runPendingTasks();
    assert.deepEqual(
      [mutedSources, browser.listLiveKinds(), browser.listUpdates()],
      [['microphone', 'camera'], [], []],
    );
  });
}

test('a mute overrides an earlier request whose device opens after it', async (context) => {
  const { browser, local, mutedSources } = await joinRoom(context);
  void local.setMicrophoneEnabled(true);
  browser.receiveOwnUpdate(2, {});
  await browser.finishCaptures();
  assert.deepEqual(browser.listUpdates().at(-1).requestVersions, { microphone: 1 });
  browser.receiveOwnUpdate(3, {});
  browser.receive({ ack: { updateSequence: 1, rosterVersion: 3 } });
  assert.deepEqual([mutedSources, browser.listLiveKinds()], [['microphone'], []]);
});

test('a source that is disabled during its capture is never published', async (context) => {
  const { browser, local } = await joinRoom(context);
  void local.setCameraEnabled(true);
  await runPendingTasks();
  void local.setCameraEnabled(false);
  await browser.finishCaptures();
  assert.deepEqual([browser.tracks.length, browser.listLiveKinds(), browser.listUpdates()], [1, [], []]);
});

test('disconnect releases the devices before the server answers, and no device opens later', async (context) => {
  const { browser, room, local } = await joinRoom(context, 'camera');
  void local.setMicrophoneEnabled(true);
  await runPendingTasks();
  void room.disconnect();
  assert.deepEqual(browser.listLiveKinds(), []);
  const refused = assert.rejects(local.setCameraEnabled(true), { code: 'disconnected' });
  await browser.finishCaptures();
  await refused;
  assert.deepEqual(browser.listLiveKinds(), []);
});

for (const isUnpluggedFirst of [true, false]) {
  test(`a camera starts after the chosen one was unplugged ${isUnpluggedFirst ? 'before' : 'after'} the choice`, async (context) => {
    const { browser, local } = await joinRoom(context, 'camera');
    if (isUnpluggedFirst) browser.deviceIds.pop();
    const change = local.setCameraEnabled(true, { deviceId: { exact: 'usb' } });
    await Promise.all([isUnpluggedFirst ? assert.rejects(change) : change, browser.finishCaptures()]);
    await local.setCameraEnabled(false);
    browser.deviceIds = ['built-in'];
    await Promise.all([local.setCameraEnabled(true), browser.finishCaptures()]);
    assert.deepEqual(browser.listLiveKinds(), ['video']);
  });
}

test("20 toggles a second stay within the gateway's rate limit, and the last state is sent", async (context) => {
  const { browser, local } = await joinRoom(context);
  for (let index = 0; index <= 40; index++) {
    await Promise.all([local.setMicrophoneEnabled(index % 2 === 0), browser.finishCaptures()]);
    context.mock.timers.tick(50);
  }
  context.mock.timers.tick(800);
  const updates = browser.listUpdates();
  assert.ok(updates.length <= 10, `${updates.length} updates cost more than the 100 units that data messages leave`);
  assert.deepEqual(updates.at(-1).publishing, { ...ALL_OFF, microphone: true });
});

for (const isAckFirst of [false, true]) {
  test(`a muted source that a node commits as on ${isAckFirst ? 'after' : 'before'} the ack is announced as off`, async (context) => {
    const { browser, local } = await joinRoom(context, 'microphone', 'camera');
    await local.setCameraEnabled(false);
    const ack = { updateSequence: 1, rosterVersion: 3 };
    if (isAckFirst) browser.receive({ ack });
    browser.receiveOwnUpdate(2, { camera: true });
    browser.receiveOwnUpdate(3, { microphone: true });
    if (!isAckFirst) browser.receive({ ack });
    browser.receive({ ack: { updateSequence: 2, rosterVersion: 4 } });
    browser.receiveOwnUpdate(4, {});
    assert.deepEqual(
      browser.listUpdates().map(({ sequence, publishing }) => ({ sequence, publishing })),
      [
        { sequence: 1, publishing: { ...ALL_OFF, microphone: true } },
        { sequence: 2, publishing: ALL_OFF },
      ],
    );
  });
}

test('an acknowledged update is repeated after each joined, without its muted sources', async (context) => {
  const { browser, local } = await joinRoom(context, 'microphone');
  await Promise.all([local.setCameraEnabled(true), browser.finishCaptures()]);
  browser.receiveOwnUpdate(2, { microphone: true, camera: true });
  browser.receive({ ack: { updateSequence: 1, rosterVersion: 2 } });
  browser.receiveSnapshot(2, local.publishing);
  browser.receiveOwnUpdate(3, { microphone: true });
  await runPendingTasks();
  browser.receiveSnapshot(3, local.publishing);
  assert.deepEqual(
    browser
      .listUpdates()
      .map(({ sequence, publishing, requestVersions }) => [sequence, publishing.camera, requestVersions.camera]),
    [
      [1, true, 1],
      [1, true, 1],
      [1, false, 1],
    ],
  );
});

for (const isEnabled of [true, false]) {
  for (const [constraints, expectedDeviceId] of /** @type {const} */ ([
    [{ width: { exact: 99_999 } }, 'built-in'],
    [{ deviceId: { exact: 'usb' } }, 'usb'],
  ])) {
    test(`the camera "${expectedDeviceId}" starts after setCameraEnabled(${isEnabled}, ${JSON.stringify(constraints)}) has captured nothing`, async (context) => {
      const { browser, local } = await joinRoom(context);
      await Promise.all([local.setCameraEnabled(true, { deviceId: { exact: 'built-in' } }), browser.finishCaptures()]);
      await Promise.all([local.setCameraEnabled(isEnabled, constraints), local.setCameraEnabled(false)]);
      await Promise.all([local.setCameraEnabled(true), browser.finishCaptures()]);
      assert.deepEqual(browser.listLiveKinds(), ['video']);
      assert.equal(Object(browser.tracks.at(-1)).deviceId, expectedDeviceId);
    });
  }
}

for (const [pressMs, pauseMs] of [
  [700, 500],
  [600, 400],
  [100, 100],
  [100, 1000],
]) {
  test(`each unmute of ${pressMs} ms after a mute of ${pauseMs} ms is announced at once`, async (context) => {
    const { browser, local } = await joinRoom(context, 'camera');
    const isAnnouncedOn = () => browser.listUpdates().at(-1).publishing.microphone;
    const advanceTime = (/** @type {number} */ durationMs) => {
      for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
        if (Date.now() % 1000 === 0) browser.receive({ heartbeat: {} });
        context.mock.timers.tick(10);
      }
    };
    for (let index = 0; index < 30; index++) {
      await Promise.all([local.setMicrophoneEnabled(true), browser.finishCaptures()]);
      assert.equal(isAnnouncedOn(), true, `unmute ${index}`);
      advanceTime(pressMs);
      await local.setMicrophoneEnabled(false);
      assert.deepEqual(browser.listLiveKinds(), ['video']);
      advanceTime(pauseMs);
    }
    assert.ok(browser.listUpdates().length <= 6 + Date.now() / 800, `${browser.listUpdates().length} updates`);
    advanceTime(1600 - pauseMs);
    assert.equal(isAnnouncedOn(), false);
  });
}

test('the default device replaces an unplugged one without an Update, and keeps a mute by the application', async (context) => {
  const { browser, local } = await joinRoom(context);
  const getTrack = () => /** @type {any} */ (local.tracks.get('microphone')?.mediaStreamTrack);
  await Promise.all([local.setMicrophoneEnabled(true, { deviceId: { exact: 'usb' } }), browser.finishCaptures()]);
  const updateCount = browser.listUpdates().length;
  getTrack().enabled = false;
  getTrack().onended();
  await browser.finishCaptures();
  assert.deepEqual([getTrack().deviceId, getTrack().enabled], [undefined, false]);
  assert.deepEqual([browser.listLiveKinds(), browser.listUpdates().length], [['audio'], updateCount]);
  // A replacement that ends at once is not opened again and again.
  getTrack().onended();
  await browser.finishCaptures();
  assert.deepEqual([local.isMicrophoneEnabled, browser.listLiveKinds()], [false, []]);
});

test('a change of device keeps a mute by the application', async (context) => {
  const { browser, local } = await joinRoom(context, 'microphone');
  const getTrack = () => /** @type {any} */ (local.tracks.get('microphone')?.mediaStreamTrack);
  getTrack().enabled = false;
  await Promise.all([local.setMicrophoneEnabled(true, { deviceId: { exact: 'usb' } }), browser.finishCaptures()]);
  assert.deepEqual([getTrack().deviceId, getTrack().enabled], ['usb', false]);
});

test('a source that is turned off while its device is being replaced stays off', async (context) => {
  const { browser, local } = await joinRoom(context, 'camera');
  /** @type {any} */ (local.tracks.get('camera')?.mediaStreamTrack).onended();
  await Promise.resolve();
  await Promise.all([local.setCameraEnabled(false), browser.finishCaptures()]);
  assert.deepEqual([local.isCameraEnabled, browser.listLiveKinds()], [false, []]);
});

test("publishTrack refuses an unfit track, and no device takes the place of an application's track", async (context) => {
  const { browser, local } = await joinRoom(context, 'camera');
  /** @type {any} */
  const track = { kind: 'video', readyState: 'live', stop: () => (track.readyState = 'ended') };
  await assert.rejects(local.publishTrack('microphone', track), { code: 'bad-request', message: /live audio track/ });
  await assert.rejects(local.publishTrack('camera', track, { audioTrack: track }), { message: /for a screen/ });
  assert.equal((await local.publishTrack('camera', track))?.mediaStreamTrack, track);
  track.onended();
  await browser.finishCaptures();
  assert.deepEqual([local.isCameraEnabled, browser.listLiveKinds(), track.readyState], [false, [], 'ended']);
  await assert.rejects(local.publishTrack('camera', track), { code: 'bad-request', message: /ended video track/ });
});
