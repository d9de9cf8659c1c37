import assert from 'node:assert/strict';
import { test } from 'node:test';
import { configureFallbackSender, requestKeyframe } from '../../web/sdk/senders.js';

class FakeTrack {
  isStopped = false;
  isEnabled = true;
  get enabled() {
    return this.isEnabled;
  }
  set enabled(isEnabled) {
    this.isEnabled = isEnabled;
  }
  settings = { width: 1280, height: 720 };
  /** @type {FakeTrack[]} */
  clones = [];
  clone() {
    this.clones.push(Object.assign(new FakeTrack(), { settings: this.settings, isEnabled: this.isEnabled }));
    return this.clones.at(-1);
  }
  getSettings = () => this.settings;
  /** @param {{width: number, height: number}} constraints As in Chromium, a further track prevents a larger size. */
  async applyConstraints(constraints) {
    if (this.clones.some(({ isStopped }) => !isStopped)) throw new DOMException('', 'OverconstrainedError');
    this.settings = constraints;
  }
  stop() {
    this.isStopped = true;
  }
}
Reflect.set(globalThis, 'MediaStreamTrack', FakeTrack);

function createSender() {
  /** @type {any} */
  const sender = { track: null, encodings: [{}], keyframeCount: 0 };
  sender.getParameters = () => structuredClone({ encodings: sender.encodings });
  sender.setParameters = async (/** @type {any} */ { encodings }, /** @type {any} */ options) => {
    sender.encodings = encodings;
    if (options?.encodingOptions[0].keyFrame) sender.keyframeCount++;
  };
  sender.replaceTrack = async (/** @type {unknown} */ track) => (sender.track = track);
  return sender;
}

test("the fallback uplink sends 90p as the node steers it, and is off without the node's steering", async () => {
  const [sender, camera] = [createSender(), /** @type {any} */ (new FakeTrack())];
  await configureFallbackSender(sender, camera, { active: true, maxBitrate: 16_000 });
  const [{ active, maxBitrate, scaleResolutionDownBy }] = sender.encodings;
  assert.deepEqual([active, maxBitrate, scaleResolutionDownBy], [true, 16_000, 8]);
  await requestKeyframe(sender);
  await configureFallbackSender(sender, camera, undefined);
  await requestKeyframe(sender);
  assert.deepEqual([sender.encodings[0].active, sender.keyframeCount], [false, 1]);
  await configureFallbackSender(sender, null, { active: true });
  assert.equal(sender.track, null);
});

test("the fallback uplink's track is disabled and stopped with the camera's", async () => {
  const [sender, camera] = [createSender(), /** @type {any} */ (new FakeTrack())];
  await configureFallbackSender(sender, camera, { active: true });
  assert.notEqual(sender.track, camera);
  camera.enabled = false;
  camera.stop();
  for (const track of [camera, sender.track]) assert.deepEqual([track.isEnabled, track.isStopped], [false, true]);
});

test('the camera can be reconfigured, and the fallback uplink follows it', async () => {
  const [sender, camera] = [createSender(), /** @type {any} */ (new FakeTrack())];
  await configureFallbackSender(sender, camera, { active: true });
  camera.enabled = false;
  const sizes = [
    { width: 640, height: 360 },
    { width: 1920, height: 1080 },
  ];
  await Promise.all(sizes.map((size) => camera.applyConstraints(size)));
  assert.deepEqual([sender.track.settings, sender.track.isStopped, sender.track.isEnabled], [sizes[1], false, false]);
  camera.stop();
  assert.ok(sender.track.isStopped);
});
