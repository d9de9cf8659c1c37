import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { FrameChain } from '../../web/sdk/frame-chain.js';
import { ParityDecoder } from '../../web/sdk/parity-decoder.js';

/** @typedef {{id: number, timestamp: number, data: string}} VectorFrame */
/** @type {{name: string, steps: {timeMs: number, frame?: VectorFrame, payload?: string, restored?: VectorFrame[]}[]}[]} */
const vectors = JSON.parse(readFileSync(new URL('../../protocol/testdata/parity.json', import.meta.url), 'utf8'));

const decodeBase64 = (/** @type {string} */ text) => new Uint8Array(Buffer.from(text, 'base64'));
/** @param {VectorFrame} frame */
const parseFrame = ({ id, timestamp, data }) => ({ id, rtpTimestamp: timestamp, data: decodeBase64(data) });

for (const { name, steps } of vectors) {
  test(name, () => {
    const decoder = new ParityDecoder();
    for (const { timeMs, frame, payload = '', restored = [] } of steps) {
      const actual = frame
        ? decoder.addFrame(timeMs, parseFrame(frame))
        : decoder.addPayload(timeMs, decodeBase64(payload));
      assert.deepEqual(
        actual.sort((a, b) => a.id - b.id),
        restored.map(parseFrame),
      );
    }
  });
}

/** The low three bits of the label: keyframe, base, hidden base, layer-sync and any other frame. */
const LABEL_BITS = { k: 2, b: 2, h: 3, s: 4, o: 0 };
const BASE_INTERVAL_TICKS = 94 * 128;

/**
 * Returns the frames that a FrameChain passes. The timestamps wrap before base frame 2.
 * @param {string} arrivals Each word is a key of LABEL_BITS, and the number of the latest base frame.
 * @param {string} [played] The latest frame that the browser has played.
 */
function orderFrames(arrivals, played) {
  const getTimestamp = (/** @type {string} */ name) => {
    const [kind, number] = [/** @type {keyof typeof LABEL_BITS} */ (name[0]), Number(name.slice(1))];
    const ticks = kind === 'h' ? 128 * (number >> 4) : BASE_INTERVAL_TICKS * (number + ('so'.includes(kind) ? 0.5 : 0));
    return (ticks - 2 * BASE_INTERVAL_TICKS + 8 * (number % 16) + LABEL_BITS[kind]) >>> 0;
  };
  const chain = new FrameChain();
  const passed = arrivals.split(' ').flatMap((name) => {
    const frame = { rtpTimestamp: getTimestamp(name), isKeyframe: name[0] === 'k', data: Buffer.from(name) };
    return chain.addFrame(frame, played === undefined ? undefined : getTimestamp(played));
  });
  return passed.map(({ data }) => String(data)).join(' ');
}

for (const [name, arrivals, expected, played] of [
  ['frames wait for their keyframe', 'b1 s0 k0 s1', 'k0 s0 b1 s1'],
  ['frames wait for a missing base frame', 'k0 s1 b2 b1', 'k0 b1 s1 b2'],
  ['a frame that may reference an upper one never passes', 'k0 s0 b1 o1 b2', 'k0 s0 b1 b2'],
  ['a duplicate base frame or keyframe does not pass', 'k0 b2 b2 b1 b1 k0 b2 b3', 'k0 b1 b2 b3'],
  ['a keyframe abandons the frames before it', 'k0 b2 k3 b1 b4', 'k0 k3 b4'],
  ['a repeated index is no successor', 'k0 b17 b18', 'k0'],
  ['a pause of the sender is bridged once the browser has played past it', 'k0 b17 b18', 'k0 b17 b18', 'b17'],
  ['a skipped hidden frame stops the chain until a keyframe', 'k0 h1 h18 h1 h19 h2 h20 k21', 'k0 h1 h18 h19 k21'],
]) {
  test(name, () => assert.equal(orderFrames(arrivals, played), expected));
}
