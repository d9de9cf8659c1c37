import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Room } from '../../web/sdk/room.js';
import { readFrames } from '../../web/sdk/video-frames.js';
import { ALL_OFF, FakeBrowser } from './fake-browser.js';

/** @param {import('node:test').TestContext} context */
async function connectWithRemoteCamera(context) {
  context.mock.timers.enable({ apis: ['setTimeout', 'setInterval'] });
  const browser = new FakeBrowser();
  Audio.prototype.play = async () => {};
  const room = new Room();
  const connected = room.connect('http://127.0.0.1', 'token');
  browser.socket.onopen();
  browser.receiveSnapshot(1, ALL_OFF);
  await connected;
  const member = { id: 2, publishing: { ...ALL_OFF, camera: true } };
  browser.receive({ roster: { changes: [{ version: 2, kind: 'join', member }] } });
  const track = room.remoteParticipants.get(2)?.videoTracks.get('camera');
  assert.ok(track);
  return { room, track };
}

test('startAudio also plays the video elements, which an autoplay policy can block', async (context) => {
  const { room, track } = await connectWithRemoteCamera(context);
  const play = context.mock.fn(async () => {});
  track.attachedElements.add(/** @type {any} */ ({ play }));
  room.startAudio();
  assert.equal(play.mock.callCount(), 1);
});

test('canPlayAudio turns false when the autoplay policy blocks a later video', async (context) => {
  const { room, track } = await connectWithRemoteCamera(context);
  let errorName = '';
  track.attachedElements.add(/** @type {any} */ ({ play: () => Promise.reject(new DOMException('', errorName)) }));
  for (errorName of ['AbortError', 'NotAllowedError']) {
    track.startPlayback();
    await Promise.resolve();
    assert.equal(room.canPlayAudio, errorName === 'AbortError');
  }
});

test("startAudio also plays the hidden elements through which Firefox reads a merged tile's slots", async (context) => {
  const { room } = await connectWithRemoteCamera(context);
  const play = context.mock.fn(() => Promise.reject(new DOMException('', 'NotAllowedError')));
  const element = { play, requestVideoFrameCallback() {}, cancelVideoFrameCallback() {} };
  Object.assign(globalThis, { document: { ...globalThis.document, createElement: () => element }, MediaStream: Array });
  const stopReading = readFrames(/** @type {any} */ ({}), () => {});
  room.startAudio();
  stopReading();
  room.startAudio();
  assert.equal(play.mock.callCount(), 2);
});
