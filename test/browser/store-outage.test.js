import { test } from 'node:test';
import { launchChromium } from './harness/browsers.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';

test('the meeting page says that a camera waits for the store', async (context) => {
  const [cluster, chromium] = await Promise.all([Cluster.start(context, '--stores', '3'), launchChromium(context)]);
  const clients = [];
  for (const identity of ['ada', 'bob']) {
    const client = await Client.open(chromium, identity, await cluster.fetchMeetingLink('standup', identity), {
      sources: [],
    });
    await client.join();
    clients.push(client);
  }
  const [sender, viewer] = clients.map(({ page }) => page);
  const stores = cluster.processes.filter(({ role }) => role === 'store');
  for (const store of stores) cluster.failProcess(store, 'SIGSTOP');
  try {
    await sender.click('#call [data-source=camera][aria-pressed]');
    await sender.waitForSelector('#roster-delay::-p-text(Others cannot see your camera yet)', { visible: true });
    await viewer.waitForSelector('#roster-delay::-p-text(Updates are delayed)', { visible: true });
    await viewer.waitForSelector('#quality::-p-text(Updates delayed)');
  } finally {
    for (const store of stores) cluster.failProcess(store, 'SIGCONT');
  }
  await viewer.waitForSelector('.tile.playing[data-identity=ada]');
  for (const page of [sender, viewer]) await page.waitForSelector('#roster-delay', { hidden: true });
});
