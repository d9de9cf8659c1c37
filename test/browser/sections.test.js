import { test } from 'node:test';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';

// The cluster's nodes inherit it, and give each member a section of its own.
process.env.TESTBED_SECTION_SIZE = '1';

test('Firefox and Chromium in a room that spans nodes', async (context) => {
  const call = new Call(await Cluster.start(context, '--sfus', '5'));
  await call.addClient(await launchFirefox(context), 'firefox');
  const chromium = await launchChromium(context);
  await call.addClient(chromium, 'chromium');

  await context.test('decode each other', () => call.waitForMedia());
  await context.test('are shown on the status page with both owners', async () => {
    const owners = await call.cluster.waitForSections(call.room, 2);
    const page = await chromium.newPage();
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
  await context.test('continue after SIGKILL of the further section', () => call.assertSectionTakeover('SIGKILL', 1));
  await context.test("continue after SIGSTOP of the room's writer", () => call.assertSectionTakeover('SIGSTOP', 0));
});
