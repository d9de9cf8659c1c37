import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Track } from '../../web/sdk/track.js';
import { FakeBrowser } from './fake-browser.js';

/** As with `autoplay`, a new source starts the element. */
class AutoplayVideo extends EventTarget {
  paused = true;
  isConnected = true;
  getRootNode = () => ({ nodeType: 9 });
  /** @type {MediaStream | null} */
  #stream = null;

  get srcObject() {
    return this.#stream;
  }

  set srcObject(stream) {
    this.#stream = stream;
    this.paused = !stream;
  }

  async play() {
    this.paused = false;
  }

  pause() {
    this.paused = true;
  }

  playWithControls() {
    this.paused = false;
    this.dispatchEvent(new Event('play'));
  }
}

/** Pauses an attached element, and then moves its track to another slot. */
function changeSlotDuringPause() {
  new FakeBrowser();
  Object.assign(globalThis, {
    MutationObserver: class {
      observe() {}
      disconnect() {}
    },
  });
  const track = new Track();
  const video = /** @type {any} */ (new AutoplayVideo());
  track.setMediaStreamTrack(/** @type {any} */ ('first slot'));
  track.attach(video).pause();
  track.setMediaStreamTrack(null);
  track.setMediaStreamTrack(/** @type {any} */ ('second slot'));
  return { track, video };
}

/** @type {Record<string, (video: any, track: Track) => unknown>} */
const RESUME_ACTIONS = {
  'play()': (video) => video.play(),
  "the browser's controls": (video) => video.playWithControls(),
  'attach()': (video, track) => track.attach(video),
};

for (const [name, resumePlayback] of Object.entries(RESUME_ACTIONS)) {
  test(`pause() outlasts a slot change, and the new slot plays after ${name}`, () => {
    const { track, video } = changeSlotDuringPause();
    assert.deepEqual([video.paused, video.srcObject.getTracks()], [true, []]);
    resumePlayback(video, track);
    assert.deepEqual([video.paused, video.srcObject.getTracks()], [false, ['second slot']]);
  });
}

test('detach clears a paused element, which then plays a track whose media arrives later', () => {
  const { track, video } = changeSlotDuringPause();
  track.detach(video);
  assert.equal(video.srcObject, null);
  const nextTrack = new Track();
  nextTrack.attach(video);
  nextTrack.setMediaStreamTrack(/** @type {any} */ ('third slot'));
  assert.deepEqual([video.paused, video.srcObject.getTracks()], [false, ['third slot']]);
});

test("an element that is paused on a snapshot does not receive the next slot's track", () => {
  const { track, video } = changeSlotDuringPause();
  const snapshot = { stop() {} };
  const canvas = { getContext() {}, captureStream: () => ({ getTracks: () => [snapshot] }) };
  Object.assign(video, {
    readyState: 2,
    HAVE_CURRENT_DATA: 2,
    ownerDocument: { createElement: () => canvas },
    getVideoPlaybackQuality: () => ({ totalVideoFrames: 1 }),
  });
  video.play();
  track.setMediaStreamTrack(null, true);
  assert.deepEqual(video.srcObject.getTracks(), [snapshot]);
  video.pause();
  track.setMediaStreamTrack(/** @type {any} */ ('third slot'));
  assert.deepEqual([video.paused, video.srcObject.getTracks()], [true, []]);
});
