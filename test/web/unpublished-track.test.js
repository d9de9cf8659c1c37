import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Emitter } from '../../web/sdk/emitter.js';
import { RemoteMembers } from '../../web/sdk/remote-members.js';

/** Reports each observed element as visible. */
class VisibleObserver {
  /** @param {(entries: object[]) => void} callback */
  constructor(callback) {
    this.observe = () => callback([{ isIntersecting: true }]);
  }
  disconnect() {}
}

/** @returns {any} */
function createElement(/** @type {number} */ clientHeight) {
  const defaultView = { ResizeObserver: VisibleObserver, IntersectionObserver: VisibleObserver };
  const ownerDocument = Object.assign(new EventTarget(), { defaultView });
  return Object.assign(new EventTarget(), { ownerDocument, clientWidth: 1920, clientHeight, paused: true });
}

test('an element that is attached to an unpublished track adds no tile to the subscription', (context) => {
  context.mock.timers.enable({ apis: ['setTimeout', 'setInterval'] });
  Object.assign(globalThis, { MediaStream: class {}, MutationObserver: VisibleObserver });
  /** @type {unknown[]} */
  const messages = [];
  const members = new RemoteMembers((message) => messages.push(message), new Emitter());
  const setCamera = (/** @type {boolean} */ camera) => {
    members.putMember({ id: 2, identity: 'ada', publishing: { microphone: false, camera, screen: false } });
    return members.participants.get(2)?.videoTracks.get('camera');
  };
  const [unpublished, , published] = [true, false, true].map(setCamera);

  unpublished?.attach(createElement(720));
  published?.attach(createElement(180));
  context.mock.timers.tick(100);
  assert.deepEqual(messages, [{ subscribe: { tiles: [{ memberId: 2, source: 'camera', height: 180 }] } }]);
});
