// Prints what a Chromium sender does on an uplink whose rate steps, for comparison with the
// synthetic sender. One receiver on a fast link shows it at 720p.

import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { FULL_CAMERA, launchChromium } from '../harness/browsers.js';
import { Call } from '../harness/call.js';
import { Cluster } from '../harness/cluster.js';
import { Link } from '../harness/link.js';
import { computeStall, cycleRates, getRate } from './smoothness.js';

const WARM_UP_MS = 10_000;
const STEP_MS = 6000;
const SAMPLE_INTERVAL_MS = 500;

const { values: flags } = parseArgs({
  options: {
    seconds: { type: 'string', default: '72' },
    rates: { type: 'string', default: '5000,300,2000,600' },
    loss: { type: 'string', default: '0.05' },
  },
});

test('a sender on a stepping, lossy uplink', async (context) => {
  const durationMs = 1000 * Number(flags.seconds);
  const steps = cycleRates(flags.rates.split(',').map(Number), STEP_MS, durationMs);
  const conditions = { roundTripMs: 100, queueMs: 200, loss: Number(flags.loss) };
  const call = new Call(await Cluster.start(context));
  const chromium = await launchChromium(context, FULL_CAMERA);
  const link = await Link.start(context, call.cluster.mediaAddresses, { ...conditions, up: steps.slice(0, 1) });
  const sender = await call.addClient(chromium, 'sender', { camera: FULL_CAMERA, link });
  const receiver = await call.addClient(chromium, 'receiver', { sources: [], viewport: { width: 1600, height: 900 } });
  await sleep(WARM_UP_MS);

  await link.setConditions({ ...conditions, up: steps });
  const startTime = Date.now();
  let previousStreams = await sender.getStats('outbound-rtp');
  for (let time = 0; time < durationMs; time += SAMPLE_INTERVAL_MS) {
    await sleep(startTime + time + SAMPLE_INTERVAL_MS - Date.now());
    const streams = await sender.getStats('outbound-rtp');
    const estimate = (await sender.getStats('candidate-pair')).find(
      (pair) => pair.availableOutgoingBitrate,
    )?.availableOutgoingBitrate;
    const layers = streams
      .filter(({ mid }) => mid === '1')
      .sort((a, b) => a.rid - b.rid)
      .map((stream) => {
        const getIncrease = (/** @type {string} */ key) =>
          stream[key] - (previousStreams.find(({ id }) => id === stream.id)?.[key] ?? 0);
        const getKbps = (/** @type {string} */ key) => Math.round((8 * getIncrease(key)) / SAMPLE_INTERVAL_MS);
        const frameRate = (1000 * getIncrease('framesEncoded')) / SAMPLE_INTERVAL_MS;
        const pacerMs = Math.round((1000 * getIncrease('totalPacketSendDelay')) / (getIncrease('packetsSent') || 1));
        const keyframeMark = getIncrease('keyFramesEncoded') ? ' key' : '';
        return `| ${stream.frameHeight ?? 0}p@${frameRate} ${getKbps('bytesSent')} kbps (rtx ${getKbps('retransmittedBytesSent')}) pacer ${pacerMs} ms${keyframeMark}`.padEnd(
          48,
        );
      });
    console.log(
      `${(time / 1000).toFixed(1)} s link ${getRate(steps, time)} estimate ${Math.round(estimate / 1000)}`.padEnd(32),
      ...layers,
    );
    previousStreams = streams;
  }
  const frameTimes = (await receiver.getFrames('sender/camera', startTime)).map(({ time }) => time - startTime);
  const { stalledShare } = computeStall([{ frameTimes, pauseChanges: [] }], steps, durationMs);
  console.log(`frozen at the receiver: ${(100 * stalledShare).toFixed(1)}%`);
});
