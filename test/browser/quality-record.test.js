import assert from 'node:assert/strict';
import { once } from 'node:events';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { createServer } from 'node:http';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { json } from 'node:stream/consumers';
import { test } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { launchChromium } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';
import { Link } from './harness/link.js';
import { waitUntil } from './harness/process.js';

/**
 * Starts a webhook receiver. Returns its settings, and the quality records that it receives, by identity.
 * @param {import('node:test').TestContext} context
 */
async function startReceiver(context) {
  /** @type {Map<string, any>} */
  const records = new Map();
  const server = createServer(async (request, response) => {
    const event = /** @type {any} */ (await json(request));
    if (event.kind === 'member-left') records.set(event.member.identity, event.quality);
    response.end();
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  const directory = mkdtempSync(join(tmpdir(), 'steadycall-webhook-'));
  context.after(() => {
    server.close().closeAllConnections();
    rmSync(directory, { recursive: true });
  });
  writeFileSync(join(directory, 'secret'), 'a'.repeat(64));
  const { port } = /** @type {import('node:net').AddressInfo} */ (server.address());
  return { settings: `webhook.url=http://127.0.0.1:${port},webhook.secret_file=${join(directory, 'secret')}`, records };
}

/**
 * @param {string} name
 * @param {number | null} actual
 * @param {number} min
 * @param {number} max
 */
function assertBetween(name, actual, min, max) {
  assert.ok(actual !== null && actual >= min && actual <= max, `${name} is ${actual}, expected ${min} to ${max}`);
}

test('the quality record explains a bad downlink from before a takeover', async (context) => {
  const { settings, records } = await startReceiver(context);
  const call = new Call(await Cluster.start(context, '--set', settings));
  const camera = { height: 288, frameRate: 15 };
  const chromium = await launchChromium(context, camera);
  const link = await Link.start(context, call.cluster.mediaAddresses, { roundTripMs: 80 });
  await call.addClient(chromium, 'good', { camera });
  await call.addClient(chromium, 'weak', { camera, link });
  await call.waitForMedia();
  await setTimeout(3000);
  // The fallback stream or a pause can cover a fall of the rate without any stall, but not an outage.
  await link.setConditions({
    roundTripMs: 80,
    down: [
      [0, 0],
      [700, 60],
    ],
  });
  await setTimeout(4000);
  await link.setConditions({ roundTripMs: 80 });
  await setTimeout(3000);
  await call.waitForMedia();
  await call.failOwner('SIGKILL');
  await call.waitForMedia();
  await Promise.all(call.clients.map(({ page }) => page.click('#leave-button')));
  await waitUntil('both member-left events arrive', async () => records.size === 2);

  for (const [identity, record] of records) {
    context.diagnostic(`${identity}: ${JSON.stringify(record)}`);
    assert.equal(record.takeovers, 1);
    assert.equal(record.partial, undefined);
    assertBetween('durationMs', record.durationMs, 9000, 120_000);
    assertBetween('failoverGapMs', record.failoverGapMs, 1, 3000);
    assertBetween('joinMs', record.joinMs, 1, record.client.joinMs);
    assertBetween('downlink.bitrate', record.downlink.bitrate, 30_000, 3_000_000);
    assertBetween('uplink.bitrate', record.uplink.bitrate, 30_000, 3_000_000);
    assertBetween('client.videoMs', record.client.videoMs, 4000, record.durationMs + 5000);
  }
  const [good, weak] = [records.get('good'), records.get('weak')];
  assert.match(weak.cause, /downlink is too slow/);
  assert.doesNotMatch(good.cause, /downlink/);
  assertBetween('rttMs', weak.rttMs, 80, 2000);
  assertBetween('client.rttMs', weak.client.rttMs, 70, 2000);
  assertBetween('client.stalledMs', weak.client.stalledMs, 200, weak.client.videoMs);
  assertBetween('client.audioLoss', weak.client.audioLoss, good.client.audioLoss + 0.005, 1);

  const nodes = call.cluster.processes.filter(({ role }) => role === 'sfu');
  const responses = await Promise.all(nodes.map(({ statusUrl }) => fetch(new URL('/metrics', statusUrl))));
  const metrics = (await Promise.all(responses.map((response) => response.text()))).join('');
  assert.match(metrics, /^steadycall_call_failover_gap_seconds_count 2$/m);
  assert.match(metrics, /^steadycall_call_video_stall_ratio_count\{source="client"\} 2$/m);
  assert.match(metrics, /^steadycall_call_video_stall_ratio_count\{source="node"\} 2$/m);
});
