import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate } from 'node:timers/promises';
import { LocalTrack } from '../../web/sdk/track.js';

/** A document or shadow root. It reports mutations only to its own observers. */
class FakeRoot {
  nodeType = 9;
  /** @type {Set<() => void>} */
  callbacks = new Set();
}

Object.assign(globalThis, {
  MediaStream: class {},
  MutationObserver: class {
    constructor(/** @type {() => void} */ callback) {
      this.observe = (/** @type {FakeRoot} */ root) => root.callbacks.add(callback);
      this.disconnect = () => {};
    }
  },
});

class FakeVideo extends EventTarget {
  paused = true;
  isConnected = false;
  ownerDocument = new FakeRoot();
  #root = new FakeRoot();
  getRootNode = () => this.#root;

  async play() {
    this.setPaused(false);
  }

  pause() {
    this.setPaused(true);
  }

  insertInto(/** @type {FakeRoot} */ root) {
    const callbacks = [...(this.isConnected ? this.#root.callbacks : []), ...root.callbacks];
    this.#root = root;
    this.isConnected = true;
    for (const callback of callbacks) queueMicrotask(callback);
  }

  /** As in HTML, the pause follows the observers, and only if the element is still disconnected. */
  remove() {
    for (const callback of this.#root.callbacks) queueMicrotask(callback);
    this.#root = new FakeRoot();
    this.isConnected = false;
    return Promise.resolve().then(() => this.isConnected || this.setPaused(true));
  }

  /** What the browser and its controls do, without a call of `play` or `pause`. */
  setPaused(/** @type {boolean} */ isPaused) {
    if (isPaused === this.paused) return;
    this.paused = isPaused;
    void setImmediate().then(() => this.dispatchEvent(new Event(isPaused ? 'pause' : 'play')));
  }
}

/** Maps a description to the expected `paused`, and to an action on an element that has just been inserted into `root`. */
const CASES = /** @type {Record<string, [boolean, (video: FakeVideo, root: FakeRoot) => unknown]>} */ ({
  'pause()': [true, (video) => video.pause()],
  'pause() and a removal': [true, (video) => (video.pause(), video.remove())],
  'a removal and pause()': [true, (video) => video.remove().then(() => video.pause())],
  'a reinsertion': [false, (video, root) => video.remove().then(() => video.insertInto(root))],
  'pause(), play() and a reinsertion': [
    false,
    (video, root) => (video.pause(), video.play(), video.remove().then(() => video.insertInto(root))),
  ],
  "pause(), the user's play and a removal": [
    false,
    async (video) => {
      video.pause();
      video.setPaused(false);
      await setImmediate();
      await video.remove();
    },
  ],
  "the user's pause during playback": [
    true,
    (video) => (video.dispatchEvent(new Event('timeupdate')), video.setPaused(true)),
  ],
});

for (const [description, [expectedPaused, runAction]] of Object.entries(CASES)) {
  for (const rootName of ['the document', 'a shadow root']) {
    for (const order of ['before', 'after']) {
      test(`paused is ${expectedPaused} after ${description}, with an insertion into ${rootName} ${order} the play event`, async () => {
        const video = new FakeVideo();
        const root = rootName === 'the document' ? video.ownerDocument : new FakeRoot();
        new LocalTrack('camera', /** @type {any} */ ('camera')).attach(/** @type {any} */ (video));
        if (order === 'after') await setImmediate();
        video.insertInto(root);
        await runAction(video, root);
        await setImmediate();
        assert.equal(video.paused, expectedPaused);
      });
    }
  }
}

/** As in Chromium, an adoption by another document discards the queued events and restarts `autoplay`. */
class AdoptableVideo extends FakeVideo {
  #queuedEvents = new Set();
  #isAutoplayPending = false;

  /** @override */
  insertInto(/** @type {FakeRoot} */ root) {
    super.insertInto(root);
    if (root === this.ownerDocument) return;
    this.ownerDocument = root;
    this.#queuedEvents.clear();
    this.#queueEvent('emptied');
    this.paused = this.#isAutoplayPending = true;
    void setImmediate().then(() => this.#isAutoplayPending && this.setPaused(false));
  }

  /** A pause cancels `autoplay`, with no event if the element is already paused. @override */
  setPaused(/** @type {boolean} */ isPaused) {
    this.#isAutoplayPending = false;
    if (isPaused === this.paused) return;
    this.paused = isPaused;
    this.#queueEvent(isPaused ? 'pause' : 'play');
  }

  #queueEvent(/** @type {string} */ type) {
    const event = new Event(type);
    this.#queuedEvents.add(event);
    void setImmediate().then(() => this.#queuedEvents.delete(event) && this.dispatchEvent(event));
  }
}

for (const [rootName, removalCount] of /** @type {const} */ ([
  ['its document', 2],
  ['another document', 1],
  ['another document', 2],
])) {
  test(`an element plays after its insertion into ${rootName}, removalCount ${removalCount}`, async () => {
    const video = new AdoptableVideo();
    const root = rootName === 'its document' ? video.ownerDocument : new FakeRoot();
    new LocalTrack('camera', /** @type {any} */ ('camera')).attach(/** @type {any} */ (video));
    video.insertInto(video.ownerDocument);
    await setImmediate();
    assert.equal(video.paused, false);
    for (let index = 0; index < removalCount; index++) {
      // Each insertion precedes the pause event of its removal.
      await video.remove();
      video.insertInto(root);
    }
    await setImmediate();
    await setImmediate();
    assert.equal(video.paused, false, 'expected playback after the last insertion');
  });
}

/** As in Chromium, an element loses its event listeners when the window that shows it closes. */
class PopupVideo extends AdoptableVideo {
  /** @type {[string, any][]} */
  #listeners = [];

  /** @override @type {EventTarget['addEventListener']} */
  addEventListener(type, listener, options) {
    this.#listeners.push([type, listener]);
    super.addEventListener(type, listener, options);
  }

  closeWindow() {
    for (const [type, listener] of this.#listeners.splice(0)) this.removeEventListener(type, listener);
  }
}

test('an element that has returned from a closed window plays after a reinsertion', async () => {
  const video = new PopupVideo();
  const root = video.ownerDocument;
  new LocalTrack('camera', /** @type {any} */ ('camera')).attach(/** @type {any} */ (video));
  for (const runStep of [
    () => video.insertInto(root),
    () => video.insertInto(new FakeRoot()),
    () => video.closeWindow(),
    () => video.insertInto(root),
    () => video.remove(),
    () => video.insertInto(root),
  ]) {
    await runStep();
    await setImmediate();
    await setImmediate();
  }
  assert.equal(video.paused, false);
});

test(
  'an element that was created in a closed window plays after a reinsertion',
  { todo: "the SDK's listeners do not return; this test assumes that the closed window's addEventListener has no effect" },
  async () => {
    const video = new PopupVideo();
    const page = new FakeRoot();
    new LocalTrack('camera', /** @type {any} */ ('camera')).attach(/** @type {any} */ (video));
    for (const runStep of [
      () => video.insertInto(video.ownerDocument),
      () => (video.closeWindow(), Object.assign(video, { addEventListener: () => {} })),
      () => video.insertInto(page),
      () => video.setPaused(false),
      () => video.remove(),
      () => video.insertInto(page),
    ]) {
      await runStep();
      await setImmediate();
      await setImmediate();
    }
    assert.equal(video.paused, false);
  },
);
