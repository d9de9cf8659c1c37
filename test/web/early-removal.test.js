import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate } from 'node:timers/promises';
import { LocalTrack } from '../../web/sdk/track.js';

/** The callbacks of the observers that have a target. */
const mutationCallbacks = new Set();

Object.assign(globalThis, {
  MediaStream: class {},
  MutationObserver: class {
    constructor(/** @type {() => void} */ callback) {
      this.observe = () => mutationCallbacks.add(callback);
    }
  },
});

/** An element that has no frame yet, so `autoplay` has not started it. As in HTML, a removal fires `pause` only if it plays. */
class EmptyVideo extends EventTarget {
  paused = true;
  isConnected = true;
  getRootNode = () => ({ nodeType: 9 });

  async play() {
    this.#setPaused(false);
  }

  removeFromDocument() {
    this.isConnected = false;
    for (const callback of mutationCallbacks) callback();
    this.#setPaused(true);
  }

  #setPaused(/** @type {boolean} */ isPaused) {
    if (isPaused === this.paused) return;
    this.paused = isPaused;
    void setImmediate().then(() => this.dispatchEvent(new Event(isPaused ? 'pause' : 'play')));
  }
}

const createTrack = () => new LocalTrack('camera', /** @type {any} */ ('camera'));

for (const isReinsertedBeforeEvent of [false, true]) {
  const order = isReinsertedBeforeEvent ? 'before' : 'after';
  test(`an element that is removed before its first frame plays if it returns ${order} the pause event`, async () => {
    const video = new EmptyVideo();
    createTrack().attach(/** @type {any} */ (video));
    video.removeFromDocument();
    video.isConnected = isReinsertedBeforeEvent;
    await setImmediate();
    assert.equal(video.paused, false);
  });
}

test('attaching an element to a live track reports that the autoplay policy blocks it', async (context) => {
  const handleBlockedPlayback = context.mock.fn();
  const play = () => Promise.reject(new DOMException('', 'NotAllowedError'));
  const video = /** @type {any} */ (Object.assign(new EmptyVideo(), { play }));
  Object.assign(createTrack(), { handleBlockedPlayback }).attach(video);
  await setImmediate();
  assert.equal(handleBlockedPlayback.mock.callCount(), 1);
});
