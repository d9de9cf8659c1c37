import assert from 'node:assert/strict';
import { test } from 'node:test';
import { monitorPath } from '../../web/sdk/path-monitor.js';

test('sampling continues after a getStats request that never settles', async () => {
  let requestCount = 0;
  let sampleCount = 0;
  const connection = {
    signalingState: 'stable',
    getStats: () => (++requestCount === 2 ? new Promise(() => {}) : Promise.resolve(new Map())),
  };
  await monitorPath(/** @type {any} */ (connection), () => {
    if (++sampleCount === 3) connection.signalingState = 'closed';
    return true;
  });
  assert.equal(requestCount, 4);
});
