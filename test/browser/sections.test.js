import { test } from 'node:test';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';

// The cluster's nodes inherit it, and give each member a section of its own.
process.env.TESTBED_SECTION_SIZE = '1';

test('Firefox and Chromium in a room that spans nodes', async (context) => {
  const call = new Call(await Cluster.start(context, '--sfus', '5'));
  await call.addClient(await launchFirefox(context), 'firefox');
  await call.addClient(await launchChromium(context), 'chromium');

  await context.test('decode each other', () => call.waitForMedia());
  await context.test('continue after SIGKILL of the further section', () => call.assertSectionTakeover('SIGKILL', 1));
  await context.test("continue after SIGSTOP of the room's writer", () => call.assertSectionTakeover('SIGSTOP', 0));
});
