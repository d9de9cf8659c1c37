import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate as runPendingTasks } from 'node:timers/promises';
import { LocalParticipant } from '../../web/sdk/local-participant.js';

class FakeTrack extends EventTarget {
  kind = 'video';
  readyState = 'live';

  stop() {
    this.readyState = 'ended';
  }

  unplugDevice() {
    this.stop();
    this.dispatchEvent(new Event('ended'));
  }
}

class FakeStream extends Set {
  getTracks = () => [...this];
  addTrack = this.add;
  removeTrack = this.delete;
}

/** @returns {any} */
const createTrack = () => new FakeTrack();

/** Returns a LocalParticipant whose captures stay pending until the test settles them. */
function createFixture() {
  /** @type {{constraints: any, resolve: (stream: FakeStream) => void, reject: (error: Error) => void}[]} */
  const captures = [];
  /** @param {MediaStreamConstraints} constraints */
  const getUserMedia = (constraints) =>
    new Promise((resolve, reject) => captures.push({ constraints: structuredClone(constraints), resolve, reject }));
  Object.assign(globalThis, { MediaStream: FakeStream, MediaStreamTrack: FakeTrack });
  Object.defineProperty(globalThis, 'navigator', { value: { mediaDevices: { getUserMedia } }, configurable: true });
  /** @type {string[]} */
  const events = [];
  const local = new LocalParticipant({
    handleChange: () => void events.push(local.isCameraEnabled ? 'on' : 'off'),
    handleDeviceLoss: (_, replacement) => void events.push(replacement ? 'replaced' : 'lost'),
  });
  const completeCapture = async () => {
    await runPendingTasks();
    const track = new FakeTrack();
    captures[captures.length - 1].resolve(new FakeStream([track]));
    await runPendingTasks();
    return track;
  };
  return { local, captures, events, completeCapture };
}

test('a source that is disabled while its device starts is never published', async () => {
  const { local, events, completeCapture } = createFixture();
  const enabling = local.setCameraEnabled(true);
  await runPendingTasks();
  void local.setCameraEnabled(false);
  const track = await completeCapture();
  assert.deepEqual([await enabling, track.readyState, events], [undefined, 'ended', []]);
});

test('the last of on, off and on wins while the device starts', async () => {
  const { local, events, completeCapture } = createFixture();
  for (const isEnabled of [true, false, true]) {
    void local.setCameraEnabled(isEnabled);
    await runPendingTasks();
  }
  const tracks = [await completeCapture(), await completeCapture()];
  assert.deepEqual([...tracks.map(({ readyState }) => readyState), ...events], ['ended', 'live', 'on']);
});

test('an unplugged device is replaced by any other, but not in a loop', async () => {
  const { local, captures, events, completeCapture } = createFixture();
  void local.setCameraEnabled(true, { deviceId: { exact: 'usb' } });
  (await completeCapture()).unplugDevice();
  (await completeCapture()).unplugDevice();
  await runPendingTasks();
  assert.deepEqual(
    captures.map(({ constraints }) => constraints.video.deviceId),
    [{ exact: 'usb' }, undefined],
  );
  assert.deepEqual(events, ['on', 'on', 'replaced', 'off', 'lost']);
});

test('unplugging the only device disables the source', async () => {
  const { local, captures, events, completeCapture } = createFixture();
  void local.setCameraEnabled(true);
  (await completeCapture()).unplugDevice();
  await runPendingTasks();
  captures[1].reject(new DOMException('no device', 'NotFoundError'));
  await runPendingTasks();
  assert.deepEqual(events, ['on', 'off', 'lost']);
});

test('a supplied track replaces the device until unpublishTrack, and is never stopped', async () => {
  const { local, captures, completeCapture } = createFixture();
  void local.setCameraEnabled(true);
  const deviceTrack = await completeCapture();
  const suppliedTrack = createTrack();
  await local.publishTrack('camera', suppliedTrack);
  await local.setCameraEnabled(false);
  assert.equal((await local.setCameraEnabled(true))?.mediaStreamTrack, suppliedTrack);
  local.unpublishTrack('camera');
  assert.deepEqual([deviceTrack.readyState, suppliedTrack.readyState, captures.length], ['ended', 'live', 1]);
  void local.setCameraEnabled(true);
  assert.equal(await completeCapture(), local.tracks.get('camera')?.mediaStreamTrack);
});

test('the end of a supplied track never exposes the unprocessed camera', async () => {
  const { local, captures, events } = createFixture();
  const suppliedTrack = createTrack();
  await local.publishTrack('camera', suppliedTrack);
  suppliedTrack.unplugDevice();
  await assert.rejects(local.setCameraEnabled(true), /supplied camera track has ended/);
  assert.deepEqual([events, captures], [['on', 'off'], []]);
});

test('an invalid request names its cause and changes nothing', async () => {
  const { local, events } = createFixture();
  const suppliedTrack = createTrack();
  await local.publishTrack('camera', suppliedTrack);
  await assert.rejects(local.publishTrack('microphone', createTrack()), /kind audio/);
  await assert.rejects(local.publishTrack('camera', /** @type {any} */ (undefined)), /needs a MediaStreamTrack/);
  await assert.rejects(local.publishTrack(/** @type {any} */ ('webcam'), createTrack()), /source "webcam"/);
  await assert.rejects(local.setCameraEnabled(true, { height: 360 }), /call unpublishTrack first/);
  local.rights.publish = false;
  await assert.rejects(local.publishTrack('screen', createTrack()), { code: 'forbidden' });
  assert.deepEqual(events, ['on']);
  assert.equal(local.tracks.get('camera')?.mediaStreamTrack, suppliedTrack);
});
