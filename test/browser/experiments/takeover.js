// Measures the gaps of Chromium and Firefox over many takeovers in a row.

import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { FULL_CAMERA, launchChromium, launchFirefox } from '../harness/browsers.js';
import { Call } from '../harness/call.js';
import { Cluster } from '../harness/cluster.js';
import { Link } from '../harness/link.js';

/** A crash, a hang and a drain, in turn. */
const SIGNALS = /** @type {const} */ (['SIGKILL', 'SIGSTOP', 'SIGTERM']);

const { values: flags } = parseArgs({
  options: {
    faults: { type: 'string', default: '15' },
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

  const samples = [];
  for (let index = 0; index < faultCount; index++) {
    await call.waitForMedia();
    await sleep(2000 + 1000 * Math.random());
    const signal = SIGNALS[index % SIGNALS.length];
    samples.push(...(await call.failOwner(signal)).map((gaps) => ({ signal, ...gaps })));
  }
  for (const client of call.clients) {
    const sessionCount = await client.page.evaluate(() => probe.connections.length - 1);
    console.log(
      `${client.identity}: ${sessionCount} new sessions, reconnecting [${await client.getEvents('reconnecting')}]`,
    );
    for (const signal of SIGNALS) {
      const gaps = samples.filter((sample) => sample.identity === client.identity && sample.signal === signal);
      const [audio, video] = [gaps.map(({ audioMs }) => audioMs), gaps.map(({ videoMs }) => videoMs)];
      console.log(`  ${signal}: audio gaps ${audio.join(' ')} ms, video gaps ${video.join(' ')} ms`);
    }
  }
});
