import assert from 'node:assert/strict';
import { test } from 'node:test';
import { PathMonitor } from '../../web/sdk/path-monitor.js';
import { QualityMonitor } from '../../web/sdk/quality.js';

/**
 * Returns the quality after each sample of the browser's statistics.
 * @param {{uplinkEstimate?: number, sourceKind?: string, isDownlinkSlow?: boolean}[]} samples
 */
async function rateSamples(...samples) {
  const report = new Map();
  const pathMonitor = new PathMonitor(/** @type {any} */ ({ getStats: async () => report }));
  const monitor = new QualityMonitor(() => {});
  const qualities = [];
  for (const { uplinkEstimate, sourceKind = 'video', isDownlinkSlow = false } of samples) {
    report.set('pair', { type: 'candidate-pair', selected: true, availableOutgoingBitrate: uplinkEstimate });
    report.set('source', { type: 'media-source', kind: sourceKind });
    monitor.isDownlinkSlow = isDownlinkSlow;
    monitor.handlePackets(await pathMonitor.readSample());
    qualities.push(monitor.quality);
  }
  monitor.close();
  return qualities;
}

test('an uplink that cannot carry the video is poor', async () => {
  assert.deepEqual(await rateSamples({ uplinkEstimate: 125_000 }, { uplinkEstimate: 400_000 }), ['poor', 'good']);
});

test('an uplink estimate that is absent, or that no video has tested, is ignored', async () => {
  assert.deepEqual(await rateSamples({}, { uplinkEstimate: 125_000, sourceKind: 'audio' }), ['good', 'good']);
});

test('a downlink is fair while the server reports it as slow', async () => {
  assert.deepEqual(await rateSamples({ isDownlinkSlow: true }, {}), ['fair', 'good']);
});
