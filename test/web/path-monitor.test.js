import assert from 'node:assert/strict';
import { test } from 'node:test';
import { PathMonitor } from '../../web/sdk/path-monitor.js';

test('sampling continues after a getStats request that never settles', async () => {
  let requestCount = 0;
  const connection = {
    signalingState: 'stable',
    getStats: () => (++requestCount === 2 ? new Promise(() => {}) : Promise.resolve(new Map())),
  };
  const monitor = new PathMonitor(/** @type {any} */ (connection));
  for (let index = 0; index < 3; index++) await monitor.readSample();
  assert.equal(requestCount, 4);
});
