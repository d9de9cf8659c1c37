import assert from 'node:assert/strict';
import { resolveObjectURL } from 'node:buffer';
import { test } from 'node:test';
import { setImmediate as runPendingTasks } from 'node:timers/promises';
import { runInNewContext } from 'node:vm';
import { KeyframeGate } from '../../web/sdk/keyframe-gate.js';

/** Runs the gate's worker for one slot, whose page is played by the test. */
async function startWorker(copiesFrames = false) {
  let blob;
  Reflect.set(globalThis, 'Worker', function (/** @type {string} */ url) {
    blob = resolveObjectURL(url);
  });
  new KeyframeGate();
  /** @type {Record<string, any>} */
  const scope = { TransformStream, postMessage: () => {} };
  runInNewContext(await /** @type {Blob} */ (/** @type {unknown} */ (blob)).text(), scope);

  /** @type {ReadableStreamDefaultController} */
  let input;
  /** @type {number[]} */
  const passedTimestamps = [];
  /** @type {number[]} */
  const copiedTimestamps = [];
  const postMessage = (/** @type {any} */ { frame }) => frame && copiedTimestamps.push(frame.rtpTimestamp);
  const port = { postMessage, onmessage: () => {} };
  const readable = new ReadableStream({ start: (controller) => (input = controller) }, { highWaterMark: 0 });
  const writable = new WritableStream({ write: ({ timestamp }) => void passedTimestamps.push(timestamp) });
  scope.onrtctransform({ transformer: { readable, writable, options: { port, copiesFrames } } });
  return {
    passedTimestamps,
    copiedTimestamps,
    getUnreadCount: () => Math.abs(input.desiredSize ?? 0),
    /**
     * @param {number} timestamp
     * @param {number} [memberId] Only a keyframe has one.
     * @param {number} [secondCsrc]
     */
    receiveFrame(timestamp, memberId, secondCsrc) {
      const getMetadata = () => ({ synchronizationSource: 1, contributingSources: [memberId, secondCsrc] });
      input.enqueue({ type: memberId ? 'key' : 'delta', timestamp, getMetadata });
      return runPendingTasks();
    },
    releaseSlot() {
      port.onmessage();
      return runPendingTasks();
    },
  };
}

test("a slot's next member waits for the page, and none of its frames stays in the browser's queue", async () => {
  const worker = await startWorker();
  const timestamps = Array.from({ length: 200 }, (_, index) => index);
  for (const timestamp of timestamps) await worker.receiveFrame(timestamp, timestamp === 0 ? 7 : undefined);
  assert.deepEqual([worker.passedTimestamps, worker.getUnreadCount()], [[], 0]);
  await worker.releaseSlot();
  assert.deepEqual(worker.passedTimestamps, timestamps);
});

test("a previous member's keyframe that completes late is dropped, also across the timestamp's wrap", async () => {
  const worker = await startWorker();
  await worker.receiveFrame(100, 8);
  await worker.releaseSlot();
  await worker.receiveFrame(2 ** 32 - 100, 7);
  await worker.receiveFrame(200, 8);
  assert.deepEqual(worker.passedTimestamps, [100, 200]);
});

test('a fallback slot copies exactly the frames that it passes', async () => {
  const worker = await startWorker(true);
  await worker.receiveFrame(100, 8);
  assert.deepEqual(worker.copiedTimestamps, []);
  await worker.releaseSlot();
  await worker.receiveFrame(50, 7);
  await worker.receiveFrame(200);
  assert.deepEqual(worker.copiedTimestamps, [100, 200]);
});

test("a keyframe of the member's other source waits for the page", async () => {
  const worker = await startWorker();
  await worker.receiveFrame(100, 7);
  await worker.releaseSlot();
  await worker.receiveFrame(200, 7);
  await worker.receiveFrame(300, 7, 0xffffffff);
  assert.deepEqual(worker.passedTimestamps, [100, 200]);
});
