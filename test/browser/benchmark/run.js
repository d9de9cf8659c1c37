// Measures what real browsers display and play. The first argument is the mode: `call` measures stalls, delay and lip sync,
// `join` a joiner's first picture, and `grid` a receiver's CPU with 16 tiles. A call takes about 4 minutes on 5 cores.
// `--livekit BINARY --livekit-client FILE` runs it against LiveKit. docs/results.md has the figures.

/** @import { Browser } from 'puppeteer-core' */
/** @import { ShownFrame } from './page/main.js' */
/** @import { Run } from './participant.js' */
import { execFileSync } from 'node:child_process';
import { writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { launchChromium, launchFirefox } from '../harness/browsers.js';
import { classifyFrames, formatPercentiles, summarizeTiles } from './metrics.js';
import { openParticipant } from './participant.js';
import { startLiveKit, startSteadycall } from './servers.js';

const WARM_UP_MS = 5000;
const JOIN_COUNT = 8;
/** A joiner stays this long, and the next comes as much later, when the senders' upper layers have stopped again. */
const JOINER_STAY_MS = 4500;
/** A run is invalid if a page's late timers add up to more than this share of it. */
const MAX_STARVED_SHARE = 0.01;

const {
  values: flags,
  positionals: [mode = 'call'],
} = parseArgs({
  allowPositionals: true,
  options: {
    seeds: { type: 'string', default: '1' },
    seconds: { type: 'string', default: '90' },
    codec: { type: 'string', default: 'vp8' },
    firefox: { type: 'boolean', default: false },
    'without-fallback': { type: 'boolean', default: false },
    'grid-link': { type: 'string', default: 'good' },
    'observed-tiles': { type: 'string', default: '16' },
    steadycall: { type: 'string' },
    livekit: { type: 'string' },
    'livekit-client': { type: 'string', default: 'node_modules/livekit-client/dist/livekit-client.esm.mjs' },
    'livekit-defaults': { type: 'boolean', default: false },
    frames: { type: 'string' },
  },
});
const durationMs = 1000 * Number(flags.seconds);

/**
 * The tiles of all seeds by their sender's and receiver's profiles, with times from the start of the measurement.
 * @type {Record<string, ShownFrame[][]>}
 */
const tilesByPath = {};

/** @param {Record<string, ShownFrame[][]>} tiles */
function printTiles(tiles) {
  /** @type {Record<string, Record<string, unknown>>} */
  const rows = {};
  for (const path of Object.keys(tiles).sort()) {
    for (const [name, value] of Object.entries(summarizeTiles(tiles[path], 0, durationMs)))
      (rows[name] ??= {})[path] = value;
  }
  console.table(rows);
}

/**
 * Two participants on good links and two on weak ones talk in turn. With `--firefox`, two more watch them.
 * @param {Run} run
 * @param {Browser} chromium
 */
async function measureCall(run, chromium) {
  const speakers = ['good-0', 'weak-0', 'good-1', 'weak-1'];
  const sizes = { cameraHeight: 720, tileHeight: flags.firefox ? 0 : 360 };
  const participants = await Promise.all(speakers.map((identity) => openParticipant(run, chromium, identity, sizes)));
  for (const identity of flags.firefox ? ['good-2', 'weak-2'] : []) {
    const firefox = await launchFirefox(run.scope);
    participants.push(await openParticipant(run, firefox, identity, { cameraHeight: 0, tileHeight: 360 }));
  }
  await Promise.all(participants.map((participant) => participant.joinCall()));
  const startTime = Date.now() + WARM_UP_MS;
  await Promise.all(participants.map((participant) => participant.setConversation({ startTime, speakers })));
  await sleep(WARM_UP_MS + durationMs);

  /** @type {typeof tilesByPath} */
  const tiles = {};
  for (const { identity, getRecord } of participants) {
    const { framesBySender, lateTimers } = await getRecord();
    for (const sender of speakers.filter((speaker) => speaker !== identity)) {
      if (flags.firefox && speakers.includes(identity)) continue;
      const frames = (framesBySender[sender] ?? []).map(({ time, captureTime, ...frame }) => ({
        ...frame,
        time: time - startTime,
        captureTime: captureTime && captureTime - startTime,
      }));
      const path = `${sender} to ${identity}`.replaceAll(/-\d+/g, '');
      for (const collection of [tiles, tilesByPath]) (collection[path] ??= []).push(frames);
    }
    const starvedMs = lateTimers.reduce((sum, { time, latenessMs }) => sum + (time > startTime ? latenessMs : 0), 0);
    if (starvedMs > MAX_STARVED_SHARE * durationMs)
      console.log(`INVALID: ${identity} lacked CPU for ${Math.round(starvedMs)} ms`);
  }
  printTiles(tiles);
}

/**
 * Participants on good links join two others, one after another, and show them at 720p.
 * @param {Run} run
 * @param {Browser} chromium
 */
async function measureJoins(run, chromium) {
  const senders = ['good-0', 'good-1'];
  for (const identity of senders)
    await (await openParticipant(run, chromium, identity, { cameraHeight: 720, tileHeight: 360 })).joinCall();
  const browser = await (flags.firefox ? launchFirefox : launchChromium)(run.scope);
  /** @type {Map<number, number[]>} */
  const durationsByHeight = new Map([0, 360, 720].map((height) => [height, []]));
  for (let index = 0; index < JOIN_COUNT; index++) {
    const sizes = { cameraHeight: flags.firefox ? 0 : 720, tileHeight: 720 };
    const joiner = await openParticipant(run, browser, `good-${senders.length + index}`, sizes);
    await sleep(JOINER_STAY_MS);
    const room = await joiner.joinCall();
    await sleep(JOINER_STAY_MS);
    const { joinTime, framesBySender } = await joiner.getRecord();
    for (const sender of senders) {
      const { advancingFrames } = classifyFrames(framesBySender[sender] ?? []);
      for (const [minHeight, durations] of durationsByHeight)
        durations.push((advancingFrames.find(({ height }) => height >= minHeight)?.time ?? Infinity) - joinTime);
    }
    await room.evaluate((joined) => joined.disconnect());
    await joiner.page.close();
  }
  for (const [height, durations] of durationsByHeight) {
    const label = height ? `${height}p` : 'first picture';
    console.log(`${label}, ms, minimum / median / maximum: ${formatPercentiles(durations, 0, 0.5, 1)}`);
  }
}

/**
 * Returns the CPU seconds of a process and its descendants.
 * @param {number | undefined} processId The leader of their session.
 */
function readCpuSeconds(processId) {
  const lines = execFileSync('ps', ['-o', 'times=', '--sid', String(processId)], { encoding: 'utf8' }).split('\n');
  return lines.reduce((sum, line) => sum + Number(line), 0);
}

/**
 * One browser on a good link shows 16 tiles at 180p.
 * @param {Run} run
 * @param {Browser} chromium
 */
async function measureGrid(run, chromium) {
  for (let index = 0; index < 16; index++) {
    const identity = `${flags['grid-link']}-${index}`;
    await (await openParticipant(run, chromium, identity, { cameraHeight: 180, tileHeight: 0 })).joinCall();
  }
  const browser = await (flags.firefox ? launchFirefox : launchChromium)(run.scope);
  const receiver = await openParticipant(run, browser, 'good-16', { cameraHeight: 0, tileHeight: 180 });
  const observedCount = Number(flags['observed-tiles']);
  await receiver.limitObservation(observedCount);
  await receiver.joinCall();
  await sleep(3 * WARM_UP_MS);
  const startTime = Date.now();
  const startSeconds = readCpuSeconds(browser.process()?.pid);
  await sleep(durationMs);
  const coreCount = (1000 * (readCpuSeconds(browser.process()?.pid) - startSeconds)) / durationMs;
  const tiles = Object.values((await receiver.getRecord()).framesBySender).slice(0, observedCount);
  console.table({ cores: coreCount, ...summarizeTiles(tiles, startTime, startTime + durationMs) });
}

test(`the ${mode} benchmark`, async (context) => {
  const measure = { call: measureCall, join: measureJoins, grid: measureGrid }[mode];
  if (!measure) throw new Error(`mode "${mode}" is not one of call, join, grid`);
  const seeds = flags.seeds.split(',').map(Number);
  for (const seed of seeds) {
    await context.test(`seed ${seed}`, async (scope) => {
      const chromium = await launchChromium(scope);
      const server = await (flags.livekit
        ? startLiveKit(scope, flags.livekit, flags['livekit-client'], !flags['livekit-defaults'])
        : startSteadycall(scope, flags.steadycall));
      await measure({ scope, server, seed, codec: flags.codec, omitsFallback: flags['without-fallback'] }, chromium);
    });
  }
  if (mode === 'call' && seeds.length > 1) printTiles(tilesByPath);
  if (flags.frames) writeFileSync(flags.frames, JSON.stringify(tilesByPath));
});
