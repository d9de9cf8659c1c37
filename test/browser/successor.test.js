import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';
import { waitUntil } from './harness/process.js';

// The returning node has no session, so the browsers must probe it. It then gets an epoch below the far standby's.
test('an idle node becomes the near standby of a running call', async (context) => {
  const cluster = await Cluster.start(context, '--regions', 'eu,us');
  const near = cluster.processes.find(({ role, region }) => role === 'sfu' && region === 'eu');
  assert.ok(near);
  cluster.failProcess(near, 'SIGSTOP');
  const call = new Call(cluster);
  try {
    await call.addClient(await launchChromium(context), 'chromium', { region: 'eu' });
    await call.addClient(await launchFirefox(context), 'firefox', { region: 'eu' });
    await call.waitForMedia();
    await cluster.waitForStandbys(call.room, 2);
  } finally {
    process.kill(near.pid, 'SIGCONT');
  }
  cluster.processes.push(near);

  await waitUntil('the near node is the first standby', async () => {
    const [first] = await cluster.waitForStandbys(call.room, 2);
    return first.pid === near.pid;
  });
  // Until the owner has noticed those paths, the far standby would take over.
  await sleep(500);
  await call.assertTakeover(context, 'SIGKILL');
});
