// Measures the lip sync of a recording from real browsers, and keeps its files for inspection.
// Chromium flashes a canvas and beeps at once, each second. The run has a change of size, a crash and a mute.
//
//   node test/browser/experiments/recording-sync.js OUTPUT_DIRECTORY

import { execFileSync } from 'node:child_process';
import { readdirSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium, launchFirefox } from '../harness/browsers.js';
import { Call } from '../harness/call.js';
import { Cluster } from '../harness/cluster.js';
import { buildCommand } from '../harness/process.js';

/** Runs in the page. The canvas is white while the analyser has the beep. */
async function publishClapper() {
  const context = new AudioContext();
  const [tone, gain, analyser] = [context.createOscillator(), context.createGain(), context.createAnalyser()];
  const destination = context.createMediaStreamDestination();
  tone.connect(gain).connect(analyser).connect(destination);
  gain.gain.value = 0;
  for (let second = 1; second < 300; second++) gain.gain.setValueAtTime(0.5, second).setValueAtTime(0, second + 0.3);
  tone.start();
  const canvas = Object.assign(document.createElement('canvas'), { id: 'clapper', width: 640, height: 360 });
  Object.assign(document.body.appendChild(canvas).style, { position: 'fixed', width: '1px' });
  const painter = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d'));
  const samples = new Float32Array(128);
  analyser.fftSize = samples.length;
  setInterval(() => {
    analyser.getFloatTimeDomainData(samples);
    painter.fillStyle = samples.some((sample) => Math.abs(sample) > 0.1) ? 'white' : 'black';
    painter.fillRect(0, 0, canvas.width, canvas.height);
  }, 5);
  await probe.room.localParticipant.publishTrack('camera', canvas.captureStream(30).getTracks()[0]);
  await probe.room.localParticipant.publishTrack('microphone', destination.stream.getTracks()[0]);
}

/**
 * Returns the times in milliseconds at which the metadata `key` of `filter` ends a black or silent period.
 * @param {string} path
 * @param {string[]} filter
 * @param {string} key
 */
function findOnsets(path, filter, key, startMs = 0) {
  const output = execFileSync('ffmpeg', [
    '-v',
    'error',
    '-reinit_filter',
    '0',
    '-i',
    path,
    ...filter,
    '-f',
    'null',
    '-',
  ]);
  return [...String(output).matchAll(new RegExp(`${key}=([\\d.]+)`, 'g'))].map(
    (match) => startMs + 1000 * Number(match[1]),
  );
}

/** @param {string} path */
const findFlashes = (path, startMs = 0, crop = '') =>
  findOnsets(path, ['-an', '-vf', `${crop}scale=32:18,blackdetect=d=0.1,metadata=print:file=-`], 'black_end', startMs);
/** @param {string} path */
const findBeeps = (path, startMs = 0) =>
  findOnsets(path, ['-vn', '-af', 'silencedetect=n=0.1:d=0.1,ametadata=print:file=-'], 'silence_end', startMs);

/**
 * @param {number[]} beeps
 * @param {number[]} flashes
 */
function formatSkews(beeps, flashes) {
  const findSkew = (/** @type {number} */ beep) =>
    beep - (flashes.find((flash) => Math.abs(beep - flash) < 500) ?? NaN);
  return beeps.map((beep) => `${(beep / 1000).toFixed(0)} s: ${findSkew(beep).toFixed(0)}`).join(', ');
}

test('the audio is later than the video by, in milliseconds', async (context) => {
  const outputDirectory = process.argv[2];
  const call = new Call(await Cluster.start(context, '--stores', '1', '--record', outputDirectory));
  const chromium = await launchChromium(context, undefined, ['--autoplay-policy=no-user-gesture-required']);
  const { page } = await call.addClient(chromium, 'clapper', { sources: [] });
  await page.evaluate(publishClapper);
  await call.addClient(chromium, 'h264', { sources: ['camera'], codec: 'h264' });
  await call.addClient(await launchFirefox(context), 'firefox', { sources: ['camera'] });
  await sleep(3000);
  await call.cluster.postOperation('start-recording', { room: call.room });
  await sleep(7000);
  await page.evaluate(() => Object.assign(document.querySelector('#clapper') ?? {}, { width: 360, height: 480 }));
  await sleep(5000);
  call.cluster.failProcess(await call.cluster.waitUntilProtected(call.room, 4), 'SIGSTOP');
  await sleep(10_000);
  await call.cluster.postOperation('mute', { room: call.room, identity: 'h264', sources: 'camera' });
  await sleep(3000);
  await call.cluster.postOperation('end', { room: call.room });
  await sleep(2000);
  for (const client of call.clients) await client.page.close();

  const directory = join(outputDirectory, readdirSync(outputDirectory).sort().at(-1) ?? '');
  const [microphone, camera] = JSON.parse(readFileSync(join(directory, 'manifest.json'), 'utf8')).tracks;
  const beeps = findBeeps(join(directory, microphone.file), microphone.startMs);
  context.diagnostic(`files: ${formatSkews(beeps, findFlashes(join(directory, camera.file), camera.startMs))}`);
  const composedPath = join(directory, 'composed.mp4');
  execFileSync(buildCommand('cmd/steadycall'), ['compose', directory, composedPath, '--height', '360']);
  context.diagnostic(
    `composed: ${formatSkews(findBeeps(composedPath), findFlashes(composedPath, 0, 'crop=64:64:128:58,'))}`,
  );
});
