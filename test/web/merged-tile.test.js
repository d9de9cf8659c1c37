import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate as runPendingTasks } from 'node:timers/promises';

const MEMBER_ID = 7;
const [SHARP, SPARE, FALLBACK] = [0, 1, 2];
const LAYOUT = { videoSlotCount: 2, fallbackSlotCount: 1 };
const STEP_MS = 10;

/** The frames that have not been closed. */
const openFrames = new Set();

class FakeVideoFrame {
  /** @param {{label: string, rtpTimestamp: number}} source */
  constructor({ label, rtpTimestamp }) {
    this.label = label;
    this.rtpTimestamp = rtpTimestamp;
    openFrames.add(this);
  }
  metadata() {
    return this;
  }
  close() {
    openFrames.delete(this);
  }
}

/** A track that passes each frame to its sinks. */
class FakeTrack {
  kind = 'video';
  /** @type {Set<(frame: FakeVideoFrame) => void>} */
  sinks = new Set();
  writable = {
    getWriter: () => ({
      write: async (/** @type {FakeVideoFrame} */ frame) => {
        for (const sink of this.sinks) sink(frame);
        frame.close();
      },
    }),
  };
  stop() {}
}

// The SDK detects Chromium when it loads.
Object.assign(globalThis, {
  HTMLVideoElement: { prototype: { requestVideoFrameCallback: undefined } },
  VideoFrame: FakeVideoFrame,
  MediaStreamTrackGenerator: FakeTrack,
  MediaStreamTrackProcessor: function (/** @type {{track: FakeTrack}} */ { track }) {
    /** @type {(frame: FakeVideoFrame) => void} */
    let sink;
    const readable = new ReadableStream({
      start: (controller) => void track.sinks.add((sink = (frame) => controller.enqueue(new FakeVideoFrame(frame)))),
      cancel: () => void track.sinks.delete(sink),
    });
    return { readable };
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
  RTCRtpScriptTransform: function (/** @type {unknown} */ _, /** @type {any} */ { port }) {
    return port;
  },
});
const { SlotRouter } = await import('../../web/sdk/slots.js');

/**
 * Starts a router with the slots of LAYOUT and one tile, in virtual time.
 * @param {import('node:test').TestContext} context
 */
async function startRouter(context) {
  let now = 0;
  context.mock.timers.enable({ apis: ['setTimeout'] });
  context.mock.method(performance, 'now', () => now);
  const router = new SlotRouter(assert.ifError);
  const connection = new EventTarget();
  await router.prepareConnection(/** @type {any} */ (connection), LAYOUT);
  const receivers = [SHARP, SPARE, FALLBACK].map((slot) => {
    /** @type {any} */
    const receiver = { track: new FakeTrack(), sources: [], getSynchronizationSources: () => receiver.sources };
    connection.dispatchEvent(Object.assign(new Event('track'), { receiver, transceiver: { mid: String(6 + slot) } }));
    return receiver;
  });
  router.setReceivers(receivers);
  /** @type {string[]} */
  const shownLabels = [];
  const showFrame = (/** @type {FakeVideoFrame} */ { label }) => shownLabels.push(label);
  /** @type {any} */
  const tile = { memberId: MEMBER_ID, attachedElements: new Set() };
  tile.setMediaStreamTrack = tile.continueWithTrack = (/** @type {FakeTrack | null} */ track) => {
    tile.track?.sinks.delete(showFrame);
    tile.track = track;
    track?.sinks.add(showFrame);
  };
  context.after(() => {
    router.close();
    assert.equal(openFrames.size, 0, 'frames that were never closed');
  });
  return {
    shownLabels,
    /** Returns the slot that the tile plays without a merger, or -1. */
    getDirectSlot: () => receivers.findIndex(({ track }) => track === tile.track),
    /** @type {(slot: number, fallbackSlot?: number) => void} */
    assignSlots: (slot, fallbackSlot) =>
      router.setAssignments(new Map([[tile, slot]]), new Map(fallbackSlot ? [[tile, fallbackSlot]] : [])),
    /**
     * Outputs a frame whose label is its slot and capture time. A change of member or epoch makes it a keyframe.
     * @param {number} slot
     * @param {number} captureMs
     */
    async outputFrame(slot, captureMs, { memberId = MEMBER_ID, epoch = 1, isHidden = false, isReported = true } = {}) {
      const receiver = receivers[slot];
      const [ssrc, rtpTimestamp] = [128 * epoch + slot, (90 * captureMs + Number(isHidden)) >>> 0];
      const isMemberChange = memberId !== receiver.memberId;
      if (isReported && (isMemberChange || ssrc !== receiver.sources[0].source))
        await receiver.transform.pagePort.onmessage({ data: { memberId, ssrc, rtpTimestamp, isMemberChange } });
      Object.assign(receiver, { memberId, sources: [{ source: ssrc, rtpTimestamp }] });
      const label = `${['sharp', 'spare', 'fallback'][slot]} ${captureMs}`;
      await receiver.track.writable.getWriter().write(new FakeVideoFrame({ label, rtpTimestamp }));
      await runPendingTasks();
    },
    /** @param {number} durationMs */
    async advanceTime(durationMs) {
      for (const endTime = now + durationMs; now < endTime; await runPendingTasks()) {
        now += STEP_MS;
        context.mock.timers.tick(STEP_MS);
      }
    },
  };
}

/**
 * Starts a tile that has shown the frames 0 and 30 of its sharp slot, and has changed to its merger at the second.
 * @param {import('node:test').TestContext} context
 */
async function startMergedTile(context) {
  const router = await startRouter(context);
  router.assignSlots(SHARP, FALLBACK);
  await router.outputFrame(SHARP, 0);
  assert.equal(router.getDirectSlot(), SHARP, 'a fallback slot without a frame needs no merger');
  await router.outputFrame(FALLBACK, 0);
  await router.advanceTime(30);
  await router.outputFrame(SHARP, 30);
  assert.deepEqual([router.shownLabels.splice(0), router.getDirectSlot()], [['sharp 0', 'sharp 30'], -1]);
  return router;
}

test('a tile shows the fallback stream while its sharp stream is late, and skips the late frames', async (context) => {
  const { outputFrame, advanceTime, shownLabels } = await startMergedTile(context);
  await outputFrame(FALLBACK, 100);
  await advanceTime(160);
  assert.deepEqual(shownLabels, []);
  await advanceTime(20);
  for (const captureMs of [60, 90, 200]) await outputFrame(SHARP, captureMs);
  assert.deepEqual(shownLabels, ['fallback 100', 'sharp 200']);
});

test('a merger starts after the frame that its tile has played, also across the wrap of timestamps', async (context) => {
  const { assignSlots, outputFrame, advanceTime, shownLabels } = await startRouter(context);
  assignSlots(SHARP);
  await outputFrame(SHARP, 10);
  assignSlots(SPARE);
  assignSlots(SPARE, FALLBACK);
  for (const captureMs of [-100, 100]) {
    await outputFrame(FALLBACK, captureMs);
    await advanceTime(200);
  }
  assert.deepEqual(shownLabels, ['sharp 10', 'fallback 100']);
});

test('a hidden frame is not shown', async (context) => {
  const { outputFrame, advanceTime, shownLabels } = await startMergedTile(context);
  await outputFrame(FALLBACK, 100, { isHidden: true });
  await advanceTime(1000);
  assert.deepEqual(shownLabels, []);
});

for (const [name, slot] of Object.entries({ sharp: SHARP, fallback: FALLBACK })) {
  test(`a merged tile shows no frame of its ${name} slot's next member, however late the Slots message`, async (context) => {
    const { outputFrame, advanceTime, shownLabels } = await startMergedTile(context);
    for (const captureMs of [100, 400, 700]) {
      await outputFrame(slot, captureMs, { memberId: MEMBER_ID + 1 });
      await advanceTime(300);
    }
    assert.deepEqual(shownLabels, []);
  });
}

test('a tile plays its sharp slot directly again only once that has passed the fallback picture', async (context) => {
  const { assignSlots, outputFrame, advanceTime, getDirectSlot, shownLabels } = await startMergedTile(context);
  await outputFrame(FALLBACK, 100);
  await advanceTime(200);
  assignSlots(SHARP);
  await outputFrame(SHARP, 60);
  await advanceTime(200);
  assert.equal(getDirectSlot(), -1);
  await outputFrame(SHARP, 400);
  await advanceTime(200);
  assert.deepEqual([shownLabels, getDirectSlot()], [['fallback 100', 'sharp 400'], SHARP]);
});

test('a merged tile drains the slot that it has moved from', async (context) => {
  const { assignSlots, outputFrame, advanceTime, shownLabels } = await startMergedTile(context);
  assignSlots(SPARE, FALLBACK);
  await outputFrame(SHARP, 60);
  await outputFrame(SPARE, 90);
  await advanceTime(500);
  await outputFrame(SHARP, 500);
  assert.deepEqual(shownLabels, ['sharp 60', 'spare 90']);
});

test("a merged tile follows a new owner's timestamps, and shows no later frame of the previous owner", async (context) => {
  const { outputFrame, advanceTime, shownLabels } = await startMergedTile(context);
  await outputFrame(FALLBACK, -5000, { epoch: 2 });
  await outputFrame(SHARP, 60);
  await advanceTime(30);
  await outputFrame(SHARP, -4970, { epoch: 2 });
  assert.deepEqual(shownLabels, ['fallback -5000', 'sharp -4970']);
});

test("a merged tile returns to its sharp slot although the gate has not reported the new owner's keyframe", async (context) => {
  const { outputFrame, advanceTime, assignSlots, getDirectSlot, shownLabels } = await startMergedTile(context);
  await outputFrame(FALLBACK, -5000, { epoch: 2 });
  await outputFrame(SHARP, -4970, { epoch: 2, isReported: false });
  assignSlots(SHARP);
  await advanceTime(100);
  await outputFrame(SHARP, -4870, { epoch: 2 });
  assert.deepEqual([getDirectSlot(), shownLabels.at(-1)], [SHARP, 'sharp -4870']);
});
