import assert from 'node:assert/strict';
import { test } from 'node:test';
import { PathMonitor } from '../../web/sdk/path-monitor.js';

test('a sample arrives although a getStats request never settles', async () => {
  let requestCount = 0;
  const getStats = () => (++requestCount === 1 ? new Promise(() => {}) : Promise.resolve(new Map()));
  await new PathMonitor(/** @type {any} */ ({ getStats })).readSample();
  assert.equal(requestCount, 2);
});

test("the previous owner's media confirms nothing that the new one has sent", async () => {
  const streams = [
    { type: 'inbound-rtp', kind: 'audio', ssrc: 128 + 2, packetsReceived: 5 },
    { type: 'inbound-rtp', kind: 'video', ssrc: 128 + 18, packetsReceived: 5, framesDecoded: 1 },
    { type: 'inbound-rtp', kind: 'audio', ssrc: 256 + 15, packetsReceived: 5 },
    { type: 'inbound-rtp', kind: 'video', ssrc: 256 + 18, packetsReceived: 5, framesDecoded: 0 },
  ];
  const monitor = new PathMonitor(/** @type {any} */ ({ getStats: async () => new Map(streams.entries()) }));
  await monitor.readSample();
  const [previous, next] = [128 + 15, 256 + 15].map((ssrc) => monitor.getReception(ssrc));
  assert.ok(previous.getAudioTime() > 0 && previous.getPictureTime(1) > 0);
  assert.deepEqual([next.getAudioTime(), next.getPictureTime(1)], [-Infinity, -Infinity]);
});
