import assert from 'node:assert/strict';
import { test } from 'node:test';
import { LocalTrack, RemoteVideoTrack } from '../../web/sdk/track.js';

class FakeStream {
  /** @param {string[]} tracks */
  constructor(tracks = []) {
    this.getTracks = () => tracks;
  }
}

test('an element shows only the track that it was last attached to', () => {
  Reflect.set(globalThis, 'MediaStream', FakeStream);
  const observedElements = new Set();
  const remote = new RemoteVideoTrack(2, 'camera', {
    observe: (element) => observedElements.add(element),
    unobserve: (element) => observedElements.delete(element),
  });
  const local = new LocalTrack('camera', /** @type {any} */ ('first camera'));
  Object.assign(globalThis, {
    MutationObserver: class {
      observe() {}
      disconnect() {}
    },
  });
  const element = /** @type {any} */ (Object.assign(new EventTarget(), { play: async () => {} }));

  local.attach(remote.attach(element));
  remote.setMediaStreamTrack(/** @type {any} */ ('slot'));
  assert.deepEqual([element.srcObject.getTracks(), observedElements.size], [['first camera'], 0]);

  remote.attach(element);
  local.setMediaStreamTrack(/** @type {any} */ ('second camera'));
  assert.deepEqual([element.srcObject.getTracks(), observedElements.size], [['slot'], 1]);
});
