import assert from 'node:assert/strict';
import { execFileSync, spawn, spawnSync } from 'node:child_process';
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { launchChromium } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';
import { clickPanelButton } from './harness/people-panel.js';
import { buildCommand, waitUntil } from './harness/process.js';

/** @typedef {{identity: string, source: string, file?: string, startMs: number, durationMs: number}} Track */

const NAME = '../<img src=x onerror=alert(1)>';
const TIMEOUT_MS = 120_000;

/** @param {Track} track */
const isIdleScreen = ({ identity, source }) => identity === 'Ada' && source === 'screen';

/**
 * Returns the number of frames from `startSeconds` on, and asserts that ffmpeg reports no error.
 * @param {string} path
 */
function decodeFile(path, startSeconds = 0) {
  const input = ['-v', 'error', '-ss', String(startSeconds), '-i', path];
  const output = ['-fps_mode', 'passthrough', '-enc_time_base', '1/1000', '-f', 'framecrc', '-'];
  const { status, stdout, stderr } = spawnSync('ffmpeg', [...input, ...output], {
    encoding: 'utf8',
    maxBuffer: 1 << 26,
  });
  assert.deepEqual({ status, stderr }, { status: 0, stderr: '' }, path);
  return stdout.split('\n').filter((line) => /^\d/.test(line)).length;
}

test("a host records Chromium's sources through a crash, and ffmpeg composes them", async (context) => {
  const outputDirectory = mkdtempSync(join(tmpdir(), 'steadycall-recording-'));
  const cluster = await Cluster.start(context, '--stores', '1', '--record', outputDirectory);
  context.after(() => rmSync(outputDirectory, { recursive: true }));
  const call = new Call(cluster);
  const browser = await launchChromium(context);
  const link = await cluster.fetchMeetingLink(call.room, 'Ada', 'Ada', '', true);
  const { page } = await (await Client.open(browser, 'Ada', link)).join();

  const findDirectory = () =>
    readdirSync(outputDirectory)
      .map((name) => join(outputDirectory, name))
      .find((path) => existsSync(join(path, 'manifest.json')));
  /** @returns {{status: string, startTime: string, tracks: Track[]}} */
  const readManifest = () => JSON.parse(readFileSync(join(String(findDirectory()), 'manifest.json'), 'utf8'));
  /** @param {number} trackCount */
  const waitForTracks = (trackCount) => {
    const minTime = Date.now() + 2000;
    const hasFreshTracks = () => {
      const { startTime, tracks } = readManifest();
      const freshTracks = tracks.filter(
        ({ startMs, durationMs }) => Date.parse(startTime) + startMs + durationMs > minTime,
      );
      return freshTracks.length === trackCount;
    };
    return waitUntil(`${trackCount} files have fresh media`, () => findDirectory() && hasFreshTracks(), TIMEOUT_MS);
  };

  // This canvas stops changing before it is published.
  await page.evaluate(async () => {
    const canvas = Object.assign(document.createElement('canvas'), { width: 320, height: 180 });
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d'));
    const [track] = canvas.captureStream().getVideoTracks();
    for (const colour of ['red', 'lime', 'blue']) {
      context.fillStyle = colour;
      context.fillRect(0, 0, canvas.width, canvas.height);
      await new Promise((resolve) => setTimeout(resolve, 300));
    }
    await probe.room.localParticipant.publishTrack('screen', track);
  });
  await page.click('[aria-controls=people-panel]');
  // A slow machine can miss the recorder's timeout.
  const startRecording = async () => {
    await clickPanelButton(page, '#record-button');
    await page.waitForFunction(() => document.querySelector('#host-status')?.textContent !== 'Sending…');
    return page.evaluate(() => probe.room.isRecording);
  };
  await waitUntil('the recording has started', startRecording, TIMEOUT_MS);
  await page.waitForSelector('#recording:not([hidden])');
  await waitUntil(
    'the idle screen has a file',
    () => findDirectory() && readManifest().tracks.some((track) => isIdleScreen(track) && track.file),
    TIMEOUT_MS,
  );
  await page.evaluate(() => probe.room.localParticipant.setScreenShareEnabled(false));

  // The guest's camera starts as VP9, which the recorder does not accept.
  const guest = await call.addClient(browser, NAME, { codec: 'vp9' });
  assert.ok(await guest.page.$('#recording:not([hidden])'));
  assert.equal(await guest.page.evaluate(() => probe.room.remoteParticipants.size), 1);
  await guest.page.evaluate(async () => {
    const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: true });
    const [[track], [audioTrack]] = [stream.getVideoTracks(), stream.getAudioTracks()];
    await probe.room.localParticipant.publishTrack('screen', track, { audioTrack });
  });
  await waitForTracks(6);
  cluster.failProcess(await cluster.waitUntilProtected(call.room, 3), 'SIGKILL');
  await waitForTracks(6);
  for (const each of [page, guest.page]) assert.ok(await each.$('#recording:not([hidden])'));
  if (process.env.SCREENSHOT_DIRECTORY)
    await page.screenshot({ path: `${process.env.SCREENSHOT_DIRECTORY}/recording.png` });

  await clickPanelButton(page, '#record-button');
  for (const each of [page, guest.page]) await each.waitForSelector('#recording[hidden]');
  await waitUntil('the recording is complete', () => readManifest().status === 'complete', TIMEOUT_MS);
  for (const each of [page, guest.page]) await each.close();

  const [directory, { tracks }] = [String(findDirectory()), readManifest()];
  assert.deepEqual(tracks.map(({ identity, source }) => `${identity} ${source}`).sort(), [
    ...['camera', 'microphone', 'screen', 'screen-audio'].map((source) => `${NAME} ${source}`),
    ...['camera', 'microphone', 'screen'].map((source) => `Ada ${source}`),
  ]);
  assert.ok(decodeFile(join(directory, String(tracks.find(isIdleScreen)?.file))) > 0);
  for (const { file, durationMs } of tracks.filter((track) => !isIdleScreen(track))) {
    const path = join(directory, String(file));
    const [frameCount, laterFrameCount] = [decodeFile(path), decodeFile(path, durationMs / 2000)];
    assert.ok(
      laterFrameCount > 0 && laterFrameCount < frameCount,
      `${file}: ${laterFrameCount} of ${frameCount} frames`,
    );
  }
  const composedPath = join(outputDirectory, 'call.mp4');
  execFileSync(buildCommand('cmd/steadycall'), ['compose', directory, composedPath, '--height', '180'], {
    stdio: 'pipe',
  });
  const streams = execFileSync('ffprobe', [
    '-v',
    'error',
    '-show_entries',
    'stream=codec_type',
    '-of',
    'csv=p=0',
    composedPath,
  ]);
  assert.deepEqual(String(streams).trim().split('\n'), ['video', 'audio']);
});

test('the page says that nobody records, until the next recorder continues', async (context) => {
  const outputDirectory = mkdtempSync(join(tmpdir(), 'steadycall-recording-'));
  const cluster = await Cluster.start(context);
  const startRecorder = () => {
    const flags = ['--url', cluster.gatewayUrls.join(), '--secrets.token-key-files', cluster.tokenKeyFile];
    const recorder = spawn(buildCommand('cmd/steadycall'), ['record', ...flags, '--output', outputDirectory]);
    context.after(() => recorder.kill('SIGKILL'));
    return recorder;
  };
  const recorder = startRecorder();
  context.after(() => rmSync(outputDirectory, { recursive: true, force: true, maxRetries: 5 }));
  const { room } = new Call(cluster);
  const link = await cluster.fetchMeetingLink(room, 'Ada', 'Ada', '', true);
  const { page } = await (await Client.open(await launchChromium(context), 'Ada', link)).join();
  await page.click('[aria-controls=people-panel]');
  const startRecording = () =>
    cluster.postOperation('start-recording', { room }).then(
      () => true,
      () => false,
    );
  await waitUntil('the recording has started', startRecording, TIMEOUT_MS);
  await page.waitForSelector('#recording:not([hidden])');

  recorder.kill('SIGKILL');
  await page.waitForSelector('#recording-interrupted:not([hidden])');
  assert.ok(await page.$('#recording[hidden]'));
  assert.ok(await page.$('#record-button[aria-pressed=true]'));
  assert.match(String(await page.$eval('#host-status', (status) => status.textContent)), /nothing is recorded/);

  const successor = startRecorder();
  await page.waitForSelector('#recording:not([hidden])');
  assert.ok(await page.$('#recording-interrupted[hidden]'));
  successor.kill('SIGKILL');
  await page.waitForSelector('#recording-interrupted:not([hidden])');
  await clickPanelButton(page, '#record-button');
  await page.waitForSelector('#recording-interrupted[hidden]');
});
