import { test } from 'node:test';
import { launchChromium, launchFirefox, openPage } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';
import { assertCausedByStall, MAJOR_STALL } from './harness/stalls.js';
import { Client } from './harness/client.js';
import { waitUntil } from './harness/process.js';

// The cluster's nodes inherit it, and give each member a section of its own.
process.env.TESTBED_SECTION_SIZE = '1';

test('Firefox and Chromium in a room that spans nodes', async (context) => {
  const call = new Call(await Cluster.start(context, '--sfus', '5'));
  const { cluster, room } = call;
  const [firefox, chromium] = [await launchFirefox(context), await launchChromium(context)];
  const first = await call.addClient(firefox, 'firefox');
  // A join takes section 0 if the other nodes or the store stall for so long that no further section opens.
  await waitUntil('the second member has a section of its own', async () => {
    const second = await Client.open(chromium, 'chromium', await cluster.fetchMeetingLink(room, 'chromium'));
    const startTime = Date.now();
    await second.join();
    const countMembers = (/** @type {number} */ section) => cluster.countSectionMembers(room, section);
    await waitUntil('both members have media', async () => (await countMembers(0)) + (await countMembers(1)) >= 2);
    if (await countMembers(1)) return call.clients.push(second);
    await assertCausedByStall([first, second], MAJOR_STALL, 'no section has opened', startTime, Date.now());
    await second.page.evaluate(() => probe.room.disconnect());
    await second.page.close();
    await waitUntil('the second member has left', async () => (await countMembers(0)) === 1);
    return false;
  });

  await context.test('decode each other', () => call.waitForMedia());
  await context.test('are shown on the status page with both owners', async () => {
    const owners = await call.cluster.waitForSections(call.room, 2);
    const page = await openPage(chromium);
    await page.goto(`${call.cluster.gatewayUrls[0]}/admin/`);
    await page.locator('#token').fill(call.cluster.adminToken);
    await page.keyboard.press('Enter');
    const expected = [...new Set(owners.map(({ name }) => name))].join(', ');
    await page.waitForFunction(
      (text) => [...document.querySelectorAll('#rooms td')].some((cell) => cell.textContent === text),
      { polling: 100 },
      expected,
    );
    await page.close();
  });
  await context.test('continue after SIGKILL of the further section', (subtest) =>
    call.assertSectionTakeover(subtest, 'SIGKILL', 1),
  );
  await context.test("continue after SIGSTOP of the room's writer", (subtest) =>
    call.assertSectionTakeover(subtest, 'SIGSTOP', 0),
  );
});
