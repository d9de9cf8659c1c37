import assert from 'node:assert/strict';
import { test } from 'node:test';
import { computeEncodings, mergeSpatialLayers } from '../../web/sdk/encodings.js';
import { acceptAudioNack, markPausedLayers } from '../../web/sdk/sdp.js';

for (const { captureHeight, requested, expectedHeights } of [
  { captureHeight: 720, requested: [], expectedHeights: [180, 360, 720] },
  { captureHeight: 720, requested: [true, false, true], expectedHeights: [180, 720] },
  { captureHeight: 480, requested: [], expectedHeights: [240, 480] },
  { captureHeight: 360, requested: [false, false, true], expectedHeights: [360] },
  { captureHeight: 120, requested: [], expectedHeights: [120] },
  { captureHeight: 720, requested: [false, false, false], expectedHeights: [] },
]) {
  test(`a ${captureHeight}p camera steered to [${requested}] encodes [${expectedHeights}]`, () => {
    const encodings = computeEncodings(
      'camera',
      captureHeight,
      requested.map((active) => ({ active })),
    );
    assert.deepEqual(
      encodings.filter(({ active }) => active).map((layer) => captureHeight / layer.scaleResolutionDownBy),
      expectedHeights,
    );
  });
}

test('the lowest layer of a screen has the full size if Chromium encodes no other', () => {
  const listScales = (/** @type {number} */ captureHeight) =>
    computeEncodings('screen', captureHeight, []).map(({ scaleResolutionDownBy }) => scaleResolutionDownBy);
  assert.deepEqual(listScales(269), [1, 1]);
  assert.deepEqual(listScales(270), [2, 1]);
});

test("a steered bitrate replaces the layer's default", () => {
  const encodings = computeEncodings('screen', 1080, [
    { active: true, maxBitrate: 90_000 },
    { active: true, maxBitrate: 0 },
  ]);
  assert.deepEqual(
    encodings.map(({ maxBitrate }) => maxBitrate),
    [90_000, 1_200_000],
  );
});

test('paused layers are marked in their own m-line only', () => {
  const createOffer = (/** @type {string} */ rids) =>
    `v=0\r\nm=audio\r\nm=video\r\na=simulcast:recv ${rids}\r\nm=video\r\na=simulcast:recv 0;1\r\n`;
  assert.equal(
    markPausedLayers(createOffer('0;1;2'), (mediaIndex, rid) => mediaIndex !== 1 || rid === '0'),
    createOffer('0;~1;~2'),
  );
});

test('audio NACK is added once, and only beside audio RED', () => {
  const opus = 'a=rtcp-fb:111 transport-cc\r\n';
  const red = 'a=rtpmap:63 red/48000/2\r\n';
  assert.equal(acceptAudioNack(acceptAudioNack(opus + red)), `${opus}a=rtcp-fb:111 nack\r\n${red}`);
  assert.equal(acceptAudioNack(opus), opus);
});

// Each threshold is the bitrate from which libwebrtc's SVC allocator enables the top layer.
for (const { captureHeight, requested, threshold } of [
  { captureHeight: 480, requested: [], threshold: 448_000 },
  { captureHeight: 520, requested: [], threshold: 497_000 },
  { captureHeight: 1080, requested: [true, true, false], threshold: 523_000 },
  { captureHeight: 1440, requested: [], threshold: 1_959_000 },
]) {
  test(`a ${captureHeight}p VP9 camera steered to [${requested}] has the bitrate for its top layer`, () => {
    const steering = requested.map((active) => ({ active }));
    const [{ maxBitrate }] = mergeSpatialLayers(computeEncodings('camera', captureHeight, steering), captureHeight);
    assert.ok(maxBitrate > threshold && maxBitrate < 1.2 * threshold, `maxBitrate is ${maxBitrate}`);
  });
}

test('a 720p VP9 camera has 70% of the simulcast bitrate', () => {
  assert.equal(mergeSpatialLayers(computeEncodings('camera', 720, []), 720)[0].maxBitrate, 1_484_000);
});
