// A browser receives four Chromium senders, one of them speaking, on a downlink that steps
// 5 Mbps, 300 kbps, 2 Mbps, 600 kbps every 6 s, with 5% loss, 100 ms RTT and a 200 ms queue.
// It needs about 8 cores.

import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { FULL_CAMERA, launchChromium, launchFirefox } from '../harness/browsers.js';
import { Call } from '../harness/call.js';
import { Client } from '../harness/client.js';
import { Cluster } from '../harness/cluster.js';
import { Link } from '../harness/link.js';
import { proxyMeetingPage } from './page-proxy.js';
import { computeStall, cycleRates, getRate, installPayloadCounter, printSmoothness } from './smoothness.js';

const WARM_UP_MS = 10_000;
const STEP_MS = 6000;

const { values: flags } = parseArgs({
  options: {
    seconds: { type: 'string', default: '96' },
    rates: { type: 'string', default: '5000,300,2000,600' },
    loss: { type: 'string', default: '0.05' },
    'tile-height': { type: 'string', default: '720' },
    firefox: { type: 'boolean', default: false },
    timeline: { type: 'boolean', default: false },
  },
});

test('a receiver on a stepping, lossy downlink', async (context) => {
  const durationMs = 1000 * Number(flags.seconds);
  const steps = cycleRates(flags.rates.split(',').map(Number), STEP_MS, durationMs);
  const conditions = { roundTripMs: 100, queueMs: 200, loss: Number(flags.loss) };
  const call = new Call(await Cluster.start(context));
  const senders = await launchChromium(context, FULL_CAMERA);
  for (const index of [1, 2, 3, 4]) {
    const sender = await call.addClient(senders, `sender-${index}`, {
      camera: FULL_CAMERA,
      sources: index === 1 ? ['microphone', 'camera'] : ['camera'],
    });
    await sender.page.evaluate(() => document.getElementById('stage')?.toggleAttribute('hidden')); // Senders subscribe to no video.
  }

  const link = await Link.start(context, call.cluster.mediaAddresses, { ...conditions, down: steps.slice(0, 1) });
  const browser = await (flags.firefox ? launchFirefox(context) : launchChromium(context));
  const meetingLink = await proxyMeetingPage(context, await call.cluster.fetchMeetingLink(call.room, 'receiver'));
  const receiver = await Client.open(browser, 'receiver', meetingLink, { link, sources: [] });
  await receiver.page.evaluate(installPayloadCounter);
  await receiver.join();
  const tileKeys = call.getRemoteTiles(receiver);
  for (const tile of tileKeys) await receiver.waitForVideo(tile);
  await receiver.page.$$eval(
    '.tile video',
    (videos, height) => {
      for (const { style } of videos) Object.assign(style, { width: `${(height * 16) / 9}px`, height: `${height}px` });
    },
    Number(flags['tile-height']),
  );
  await sleep(WARM_UP_MS);

  await link.setConditions({ ...conditions, down: steps });
  const startTime = Date.now();
  await sleep(durationMs);

  const record = await receiver.page.evaluate(() => ({
    frames: probe.frames,
    events: probe.events,
    payloads: probe.payloads,
  }));
  const memberIds = await Promise.all(
    call.clients.map(({ page }) => page.evaluate(() => String(probe.room.localParticipant.id))),
  );
  const tiles = tileKeys.map((key, index) => ({
    frameTimes: record.frames[key].map(({ time }) => time - startTime),
    pauseChanges: record.events
      .filter(({ name, detail }) => /^track(Paused|Resumed)$/.test(name) && detail.split(' ')[0] === memberIds[index])
      .map(({ name, time }) => ({ time: time - startTime, isPaused: name === 'trackPaused' })),
  }));
  const payloads = record.payloads.map((payload) => ({ ...payload, time: payload.time - startTime }));

  for (let start = 0; flags.timeline && start < durationMs; start += 500) {
    const isIncluded = (/** @type {number} */ time) => time >= start && time < start + 500;
    const kbps = payloads.filter(({ time }) => isIncluded(time)).reduce((sum, { bytes }) => sum + (8 * bytes) / 500, 0);
    const pictures = tileKeys.map((key) => {
      const frames = record.frames[key].filter(({ time }) => isIncluded(time - startTime));
      return `${frames.at(-1)?.height ?? 0}p@${2 * frames.length}`.padStart(8);
    });
    const { stalledShare, pausedShare } = computeStall(tiles, steps, durationMs, isIncluded);
    console.log(
      `${(start / 1000).toFixed(1)} s link ${getRate(steps, start)} payload ${kbps.toFixed(0)} kbps`.padEnd(36),
      ...pictures,
      ` paused ${pausedShare.toFixed(2)} frozen ${stalledShare.toFixed(2)}`,
    );
  }
  printSmoothness(tiles, payloads, steps, durationMs);
  console.table(
    (await receiver.getStats('inbound-rtp'))
      .filter(({ packetsReceived }) => packetsReceived > 0)
      .map((stats) => ({
        kind: stats.kind,
        packets: stats.packetsReceived,
        retransmitted: stats.retransmittedPacketsReceived,
        PLIs: stats.pliCount,
        'buffer ms': Math.round((1000 * stats.jitterBufferDelay) / stats.jitterBufferEmittedCount),
        'frozen s (browser)': stats.totalFreezesDuration,
        'concealed %':
          stats.concealedSamples && Number(((100 * stats.concealedSamples) / stats.totalSamplesReceived).toFixed(2)),
      })),
  );
  const senderStreams = (await Promise.all(call.clients.map((sender) => sender.getStats('outbound-rtp')))).flat();
  if (senderStreams.some(({ qualityLimitationDurations }) => qualityLimitationDurations?.cpu > 0))
    console.log('INVALID: a sender lacked CPU');
  console.log(`reconnections: ${await receiver.getEvents('reconnecting')}`);
});
