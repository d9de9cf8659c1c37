import { test } from 'node:test';
import { launchChromium, launchFirefox, openPage } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';
import { waitUntil } from './harness/process.js';
import { joinWithoutMedia } from './harness/signalling-member.js';

// The cluster's nodes inherit it, and give each member a section of its own.
process.env.TESTBED_SECTION_SIZE = '1';

/**
 * Gives each of two identities a section, which its later join keeps. No section opens on a node that has recently
 * stalled, so this precedes the start of the browsers, and repeats a join that has taken section 0.
 * @param {import('./harness/process.js').Scope} scope
 * @param {Call} call
 * @param {string} firstIdentity
 * @param {string} secondIdentity
 */
async function reserveSections(scope, { cluster, room }, firstIdentity, secondIdentity) {
  const countMembers = (/** @type {number} */ section) => cluster.countSectionMembers(room, section);
  await joinWithoutMedia(scope, cluster, room, firstIdentity);
  await waitUntil(`${secondIdentity} has section 1`, async () => {
    const send = await joinWithoutMedia(scope, cluster, room, secondIdentity);
    if (await countMembers(1)) return true;
    send({ leave: {} });
    await waitUntil(`${secondIdentity} has left`, async () => (await countMembers(0)) === 1);
    return false;
  });
}

test('Firefox and Chromium in a room that spans nodes', async (context) => {
  const call = new Call(await Cluster.start(context, '--sfus', '5'));
  await reserveSections(context, call, 'firefox', 'chromium');
  await call.addClient(await launchFirefox(context), 'firefox');
  const chromium = await launchChromium(context);
  await call.addClient(chromium, 'chromium');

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
