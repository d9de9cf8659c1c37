import assert from 'node:assert/strict';
import { test } from 'node:test';
import { summarizeTiles } from '../browser/benchmark/metrics.js';
import { CELL_COUNT, decodeBarcode, encodeBarcode, FRAME_INTERVAL_MS } from '../browser/benchmark/page/barcode.js';

test('a barcode gives its capture time, and none if the sender or one cell is wrong', () => {
  const captureTime = 1_800_000_000_000;
  const cells = encodeBarcode(Math.round(captureTime / FRAME_INTERVAL_MS), 'ada');
  assert.equal(decodeBarcode(cells, 'bao', captureTime), undefined);
  assert.equal(decodeBarcode(cells, 'ada', captureTime + 15_000), captureTime);
  for (let index = 0; index < CELL_COUNT; index++)
    assert.equal(decodeBarcode(cells.with(index, !cells[index]), 'ada', captureTime), undefined);
});

test('a rewind is counted, and is still time until the picture is new again', () => {
  const frames = [0, 100, 200, -300, 0, 500, 600, 700, 800, 900].map((captureTime, index) => ({
    time: 100 * index,
    captureTime: captureTime - 300,
    height: index < 8 ? 360 : 90,
    audioDelayMs: index === 0 ? 150 : 250,
    turnIndex: 0,
  }));
  const summary = summarizeTiles([frames], 0, 1000);
  assert.equal(summary['still %'], 30);
  assert.equal(summary['rewinds a minute'], 60);
  assert.equal(summary['fallback %'], 20);
  assert.equal(summary['delay ms, p50 / p95'], '300 / 300');
  assert.equal(summary['lip sync ms, p5 / p50 / p95'], '50 / 50 / 150');
});

test('a tile without a readable frame is still throughout', () => {
  assert.equal(summarizeTiles([[{ time: 100, height: 90, turnIndex: 0 }]], 0, 250)['still %'], 100);
});
