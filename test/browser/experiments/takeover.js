// Measures the gaps of Chromium and Firefox over many takeovers, by SIGKILL and SIGSTOP in turn.

import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { FULL_CAMERA, launchChromium, launchFirefox } from '../harness/browsers.js';
import { Call } from '../harness/call.js';
import { Cluster } from '../harness/cluster.js';
import { Link } from '../harness/link.js';

const { values: flags } = parseArgs({
  options: {
    faults: { type: 'string', default: '10' },
    'round-trip-ms': { type: 'string', default: '40' },
    loss: { type: 'string', default: '0' },
  },
});

test('gaps after the owner fails', async (context) => {
  const faultCount = Number(flags.faults);
  const call = new Call(await Cluster.start(context, '--sfus', String(faultCount + 2)));
  const chromium = await launchChromium(context, FULL_CAMERA);
  for (const [identity, browser] of Object.entries({
    'chromium-1': chromium,
    'chromium-2': chromium,
    firefox: await launchFirefox(context),
  })) {
    const link = await Link.start(context, call.cluster.mediaAddresses, {
      roundTripMs: Number(flags['round-trip-ms']),
      loss: Number(flags.loss),
    });
    await call.addClient(browser, identity, { link, camera: FULL_CAMERA });
  }

  /** @type {Awaited<ReturnType<Call['failOwner']>>} */
  const samples = [];
  for (let index = 0; index < faultCount; index++) {
    await call.waitForMedia();
    await sleep(2000 + 1000 * Math.random());
    samples.push(...(await call.failOwner(index % 2 ? 'SIGSTOP' : 'SIGKILL')));
  }
  for (const { identity, page } of call.clients) {
    const listGaps = (/** @type {'audioMs' | 'videoMs'} */ key) =>
      samples
        .filter((sample) => sample.identity === identity)
        .map((sample) => sample[key])
        .join(' ');
    const rejoinCount = await page.evaluate(() => probe.connections.length - 1);
    console.log(
      `${identity}: ${rejoinCount} rejoins\n  audio gaps (ms): ${listGaps('audioMs')}\n  video gaps (ms): ${listGaps('videoMs')}`,
    );
  }
});
