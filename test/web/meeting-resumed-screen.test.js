import assert from 'node:assert/strict';
import { test } from 'node:test';
import { PAUSE_MESSAGES } from '../../web/meeting/messages.js';
import { Tile } from '../../web/meeting/tile.js';
import { RemoteParticipant, RemoteVideoTrack } from '../../web/sdk/index.js';

/** As a video element, it has a picture and presents no further frame. */
class FakeElement {
  content = this;
  dataset = {};
  videoWidth = 960;
  style = { setProperty() {} };
  #children = new Map();
  #classStates = new Map();
  classList = {
    toggle: this.#classStates.set.bind(this.#classStates),
    contains: this.#classStates.get.bind(this.#classStates),
  };
  importNode = () => this;
  addEventListener() {}
  toggleAttribute() {}
  requestVideoFrameCallback() {}

  /** @param {string} selector */
  querySelector(selector) {
    if (!this.#children.has(selector)) this.#children.set(selector, new FakeElement());
    return this.#children.get(selector);
  }
}

test('a tile shows a resumed screen whose last frame preceded the end of the pause', () => {
  for (const name of ['Element', 'HTMLElement', 'HTMLTemplateElement', 'HTMLVideoElement', 'HTMLButtonElement'])
    Reflect.set(globalThis, name, FakeElement);
  Object.assign(globalThis, {
    document: new FakeElement(),
    MediaStream: class {},
    MutationObserver: class {
      observe() {}
      disconnect() {}
    },
  });
  const track = new RemoteVideoTrack(2, 'screen', { observe() {}, unobserve() {} });
  const participant = Object.setPrototypeOf(
    { id: 2, identity: 'ada', name: 'Ada', isSpeaking: false, videoTracks: new Map([['screen', track]]) },
    RemoteParticipant.prototype,
  );
  const tile = new Tile({ key: '2/screen', participant, source: 'screen' }, () => {});
  const renderState = () => {
    tile.render({ isFeatured: true, isPinned: false });
    return [tile.element.classList.contains('playing'), tile.element.querySelector('.tile-status')?.textContent];
  };

  track.pauseReason = 'sender';
  assert.deepEqual(renderState(), [false, PAUSE_MESSAGES.sender]);
  track.pauseReason = undefined;
  assert.deepEqual(renderState(), [true, '']);
});
