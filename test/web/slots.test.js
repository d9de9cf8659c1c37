import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate as runPendingTasks } from 'node:timers/promises';

const MEMBER_ID = 7;
const SSRC = 1;

/** @type {Set<(time: number, metadata: {rtpTimestamp: number}) => void>} */
const frameCallbacks = new Set();

// The SDK detects Firefox when it loads. An element loads its first frame at once.
Object.assign(globalThis, {
  HTMLVideoElement: { prototype: { mozPaintedFrames: 0 } },
  MediaStream: class {},
  VideoFrame: class {},
  document: {
    createElement: () => ({
      set onloadeddata(/** @type {() => void} */ handleLoad) {
        handleLoad();
      },
      readyState: 2,
      HAVE_CURRENT_DATA: 2,
      play: async () => {},
      requestVideoFrameCallback: (/** @type {any} */ callback) => frameCallbacks.add(callback) && callback,
      cancelVideoFrameCallback: (/** @type {any} */ callback) => frameCallbacks.delete(callback),
    }),
  },
  Worker: class {
    onmessage = () => {};
    constructor() {
      queueMicrotask(() => this.onmessage());
    }
    terminate() {}
  },
  MessageChannel: class {
    port1 = { postMessage: () => {} };
    port2 = { pagePort: this.port1 };
  },
});
const { SlotRouter } = await import('../../web/sdk/slots.js');

/** Returns a remote track of MEMBER_ID that records the slot's track which it plays. */
function createTile() {
  const tile = /** @type {any} */ ({
    memberId: MEMBER_ID,
    isMarked: false,
    isPlaying: false,
    attachedElements: new Set(),
    setMediaStreamTrack: (/** @type {unknown} */ track) => (tile.isPlaying = Boolean(track)),
  });
  return tile;
}

const createScreenTile = (memberId = MEMBER_ID) =>
  Object.assign(createTile(), { memberId, source: 'screen', isMarked: true });

/**
 * Starts a router with one slot in virtual time.
 * @param {import('node:test').TestContext} context
 * @param {boolean} hasTransforms
 */
async function startRouter(context, hasTransforms) {
  let now = 0;
  frameCallbacks.clear();
  context.mock.timers.enable({ apis: ['setTimeout'] });
  context.mock.method(performance, 'now', () => now);
  /** @type {any} */
  let pagePort;
  function RTCRtpScriptTransform(/** @type {unknown} */ _, /** @type {any} */ { port }) {
    pagePort = port.pagePort;
  }
  Reflect.set(globalThis, 'RTCRtpScriptTransform', hasTransforms ? RTCRtpScriptTransform : undefined);
  /** @type {{source: number, rtpTimestamp: number}[]} */
  const sources = [];
  const receiver = /** @type {any} */ ({
    track: { kind: 'video' },
    getSynchronizationSources: () => sources,
    getContributingSources: () => [{ source: MEMBER_ID }],
  });
  /** @type {string[]} */
  const errorCodes = [];
  const router = new SlotRouter(({ code }) => errorCodes.push(code));
  const connection = new EventTarget();
  await router.prepareConnection(/** @type {any} */ (connection));
  connection.dispatchEvent(Object.assign(new Event('track'), { receiver }));
  router.setReceivers([receiver]);
  return {
    router,
    errorCodes,
    sources,
    /** @param {any} [tile] */
    assignSlot: (tile) => router.setAssignments(new Map(tile ? [[tile, 0]] : [])),
    /**
     * @param {number} rtpTimestamp
     * @param {string} [source] The keyframe's.
     */
    async outputKeyframe(rtpTimestamp, memberId = MEMBER_ID, source = undefined) {
      const isMemberChange = rtpTimestamp === 0 || memberId !== MEMBER_ID || source === 'screen';
      await pagePort.onmessage({
        data: { memberId, isMarked: source === 'screen', ssrc: SSRC, rtpTimestamp, isMemberChange },
      });
      sources[0] = { source: SSRC, rtpTimestamp };
    },
    /** @param {number} durationMs */
    async advanceTime(durationMs) {
      for (const endTime = now + durationMs; now < endTime; await runPendingTasks()) {
        now += 20;
        context.mock.timers.tick(20);
      }
    },
  };
}

for (const { name, isSameTile, isSourceExpired } of [
  { name: 'a tile that returns to its slot', isSameTile: true },
  { name: 'a tile that returns to its slot after 10 s', isSameTile: true, isSourceExpired: true },
  { name: 'a restarted share', isSameTile: false },
]) {
  test(`in Firefox, ${name} waits for a new frame`, async (context) => {
    const { assignSlot, outputKeyframe, advanceTime, sources } = await startRouter(context, true);
    const firstTile = createTile();
    assignSlot(firstTile);
    await outputKeyframe(0);
    assert.equal(firstTile.isPlaying, true);

    const nextTile = isSameTile ? firstTile : createTile();
    if (isSameTile) assignSlot();
    if (isSourceExpired) sources.length = 0;
    assignSlot(nextTile);
    await advanceTime(2000);
    assert.equal(nextTile.isPlaying, false);
    await outputKeyframe(90_000);
    await advanceTime(200);
    assert.equal(nextTile.isPlaying, true);
  });
}

for (const { shareDurationMs, isKeyframeListed } of [
  { shareDurationMs: 5000, isKeyframeListed: true },
  { shareDurationMs: 200, isKeyframeListed: false },
]) {
  test(`in Firefox, the late listing of the last frame of a share of ${shareDurationMs} ms does not start the next`, async (context) => {
    const { assignSlot, outputKeyframe, advanceTime, sources } = await startRouter(context, true);
    assignSlot(createTile());
    await outputKeyframe(0);
    await advanceTime(shareDurationMs);
    assignSlot();
    const tile = createTile();
    assignSlot(tile);
    // The first packet of the keyframe lists the last frame. That entry stays until a packet follows the keyframe.
    const lastFrame = { source: SSRC, rtpTimestamp: 9000 };
    sources[0] = lastFrame;
    await advanceTime(500);
    assert.equal(tile.isPlaying, false);
    await outputKeyframe(540_000);
    sources[0] = lastFrame;
    await advanceTime(500);
    assert.equal(tile.isPlaying, false);
    if (isKeyframeListed) sources[0] = { source: SSRC, rtpTimestamp: 540_000 };
    await advanceTime(isKeyframeListed ? 200 : 700);
    assert.equal(tile.isPlaying, true);
  });
}

for (const { slotsDelayMs, frameCount } of [
  { slotsDelayMs: 200, frameCount: 1 },
  { slotsDelayMs: 2000, frameCount: 2 },
]) {
  test(`in Firefox, a tile assigned ${slotsDelayMs} ms after its keyframe plays at listed frame ${frameCount}`, async (context) => {
    const { assignSlot, outputKeyframe, advanceTime, sources } = await startRouter(context, true);
    await outputKeyframe(0);
    await advanceTime(slotsDelayMs);
    const tile = createTile();
    assignSlot(tile);
    for (let index = 1; index <= frameCount; index++) {
      assert.equal(tile.isPlaying, false);
      sources[0] = { source: SSRC, rtpTimestamp: index * 3000 };
      await advanceTime(200);
    }
    assert.equal(tile.isPlaying, true);
  });
}

test('in Firefox, a frame that precedes a late Slots message is shown 3 s after the last pause', async (context) => {
  const { assignSlot, outputKeyframe, advanceTime } = await startRouter(context, true);
  await outputKeyframe(0);
  const tile = Object.assign(createTile(), { pauseReason: 'sender' });
  assignSlot(tile);
  await advanceTime(5000);
  assert.equal(tile.isPlaying, false);
  tile.pauseReason = undefined;
  await advanceTime(3200);
  assert.equal(tile.isPlaying, true);
});

for (const { name, trigger } of [
  { name: 'its element has started to load', trigger: 'loadstart' },
  { name: 'a timeout, if the load is cancelled', trigger: 'timeout' },
]) {
  test(`a slot's first keyframe is released after ${name}`, async (context) => {
    const { assignSlot, outputKeyframe, advanceTime, sources } = await startRouter(context, true);
    const element = Object.assign(new EventTarget(), { networkState: 3, NETWORK_NO_SOURCE: 3 });
    const tile = createTile();
    tile.attachedElements.add(element);
    assignSlot(tile);
    void outputKeyframe(0);
    await advanceTime(400);
    assert.deepEqual([tile.isPlaying, sources.length], [true, 0]);
    if (trigger === 'loadstart') element.dispatchEvent(new Event('loadstart'));
    await advanceTime(trigger === 'loadstart' ? 20 : 120);
    assert.equal(sources.length, 1);
  });
}

test('a slot without the keyframe gate never plays, and one error is reported', async (context) => {
  const { assignSlot, advanceTime, errorCodes } = await startRouter(context, false);
  const tile = createTile();
  assignSlot(tile);
  await advanceTime(5000);
  assert.deepEqual([tile.isPlaying, errorCodes], [false, ['video-unavailable']]);
});

test("in Firefox, a share's only keyframe is shown within 1 s of a late Slots message", async (context) => {
  const { assignSlot, outputKeyframe, advanceTime } = await startRouter(context, true);
  assignSlot(createTile());
  await outputKeyframe(0);
  assignSlot();
  await advanceTime(5000);
  await outputKeyframe(450_000);
  await advanceTime(40);
  const tile = createTile();
  assignSlot(tile);
  await advanceTime(1000);
  assert.equal(tile.isPlaying, true);
});

test("in Firefox, an ended share's late keyframe does not start the next share", async (context) => {
  const { assignSlot, outputKeyframe, advanceTime } = await startRouter(context, true);
  assignSlot(createTile());
  await outputKeyframe(0);
  await advanceTime(5000);
  assignSlot();
  await advanceTime(500);
  await outputKeyframe(450_000);
  const tile = createTile();
  assignSlot(tile);
  await advanceTime(2500);
  assert.equal(tile.isPlaying, false);
});

for (const isSlotsMessageLate of [false, true]) {
  test(`in Firefox, a share's only keyframe is shown within 1.2 s in a slot that showed another member, with isSlotsMessageLate ${isSlotsMessageLate}`, async (context) => {
    const { assignSlot, outputKeyframe, advanceTime, sources } = await startRouter(context, true);
    assignSlot(createTile());
    await outputKeyframe(0);
    const tile = createScreenTile(MEMBER_ID + 1);
    if (!isSlotsMessageLate) assignSlot(tile);
    const [lastFrame] = sources;
    await outputKeyframe(450_000, tile.memberId, 'screen');
    sources[0] = lastFrame;
    assignSlot(tile);
    for (const callback of [...frameCallbacks]) callback(0, { rtpTimestamp: 450_000 });
    await advanceTime(1200);
    assert.deepEqual([tile.isPlaying, frameCallbacks.size], [true, 0]);
  });
}

test("in Firefox, a screen's tile does not play while its slot outputs only the previous member", async (context) => {
  const { assignSlot, outputKeyframe, advanceTime, sources } = await startRouter(context, true);
  assignSlot(createTile());
  await outputKeyframe(0);
  const tile = createScreenTile(MEMBER_ID + 1);
  assignSlot(tile);
  const [lastFrame] = sources;
  await outputKeyframe(450_000, tile.memberId, 'screen');
  sources[0] = lastFrame;
  for (const callback of [...frameCallbacks]) callback(0, { rtpTimestamp: 9000 });
  await advanceTime(5000);
  assert.equal(tile.isPlaying, false);
});

for (const hasKeyframe of [true, false]) {
  test(`a restarted share does not play the late frames of its predecessor, with hasKeyframe ${hasKeyframe}`, async (context) => {
    const { assignSlot, outputKeyframe, advanceTime, sources } = await startRouter(context, true);
    assignSlot(createScreenTile());
    await outputKeyframe(0, MEMBER_ID, 'screen');
    await advanceTime(5000);
    assignSlot();
    await advanceTime(100);
    const tile = createScreenTile();
    assignSlot(tile);
    /** @param {number[]} rtpTimestamps */
    async function outputFrames(rtpTimestamps) {
      for (const rtpTimestamp of rtpTimestamps) {
        sources[0] = { source: SSRC, rtpTimestamp };
        await advanceTime(200);
      }
    }
    await outputFrames([9000, 18_000, 27_000, 36_000]);
    assert.equal(tile.isPlaying, false);
    // Without a keyframe after the Slots message, the share has started before it.
    if (hasKeyframe) await outputKeyframe(450_000, MEMBER_ID, 'screen');
    await outputFrames(hasKeyframe ? [450_000] : [459_000, 468_000, 477_000]);
    assert.equal(tile.isPlaying, true);
  });
}

test(
  'a restarted share does not play a late keyframe of its predecessor',
  { todo: 'the keyframes of both shares have the same CSRCs' },
  async (context) => {
    const { assignSlot, outputKeyframe, advanceTime } = await startRouter(context, true);
    assignSlot(createScreenTile());
    await outputKeyframe(0, MEMBER_ID, 'screen');
    const tile = createScreenTile();
    assignSlot(tile);
    await outputKeyframe(9000, MEMBER_ID, 'screen');
    await advanceTime(200);
    assert.equal(tile.isPlaying, false);
  },
);

test("a screen's tile does not play the frames of its member's camera that follow the Slots message", async (context) => {
  const { assignSlot, outputKeyframe, advanceTime, sources } = await startRouter(context, true);
  assignSlot(Object.assign(createTile(), { source: 'camera' }));
  await outputKeyframe(0, MEMBER_ID, 'camera');
  await advanceTime(5000);
  const screen = Object.assign(createTile(), { source: 'screen', isMarked: true });
  assignSlot(screen);
  for (const rtpTimestamp of [450_000, 459_000, 468_000]) {
    sources[0] = { source: SSRC, rtpTimestamp };
    await advanceTime(100);
  }
  assert.equal(screen.isPlaying, false);
  await outputKeyframe(477_000, MEMBER_ID, 'screen');
  await advanceTime(200);
  assert.equal(screen.isPlaying, true);
});

test('a keyframe is reported if its tile is paused, or is listed in another slot', async (context) => {
  const { router, assignSlot, outputKeyframe } = await startRouter(context, true);
  let unlistedCount = 0;
  router.handleUnlistedKeyframe = () => void unlistedCount++;
  const tile = createTile();
  assignSlot(tile);
  await outputKeyframe(0);
  assert.equal(unlistedCount, 0);
  tile.pauseReason = 'downlink';
  await outputKeyframe(9000);
  assert.equal(unlistedCount, 1);
  tile.pauseReason = undefined;
  await outputKeyframe(18_000, MEMBER_ID + 1);
  assert.equal(unlistedCount, 2);
});

test("a camera's tile does not play the frames of its member's screen that precede the Slots message", async (context) => {
  const { assignSlot, outputKeyframe, advanceTime } = await startRouter(context, true);
  const camera = Object.assign(createTile(), { source: 'camera' });
  assignSlot(camera);
  await outputKeyframe(0, MEMBER_ID, 'camera');
  assert.equal(camera.isPlaying, true);
  await outputKeyframe(9000, MEMBER_ID, 'screen');
  await advanceTime(1000);
  assert.equal(camera.isPlaying, false);
});
