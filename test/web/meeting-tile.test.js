import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Tile } from '../../web/meeting/tile.js';
import { RemoteVideoTrack } from '../../web/sdk/index.js';
import './fake-browser.js';

/** Stands for the document and for each element of a tile. */
class FakeElement {
  content = this;
  firstElementChild = this;
  dataset = {};
  classList = { toggle: () => {} };
  /** @type {Set<unknown>} */
  insertedNodes = new Set();
  importNode = () => this;
  querySelector = () => this;
  after = (/** @type {unknown} */ node) => this.insertedNodes.add(node);
  onemptied = () => {};
  onloadeddata = () => {};
  onresize = () => {};
}

for (const trigger of ['load', 'pause', 'unpublish']) {
  test(`a tile whose element is emptied shows its track's snapshot until the ${trigger}`, () => {
    const element = new FakeElement();
    const classNames = ['Element', 'HTMLElement', 'HTMLTemplateElement', 'HTMLVideoElement', 'HTMLButtonElement'];
    Object.assign(globalThis, { document: element }, ...classNames.map((name) => ({ [name]: FakeElement })));
    const canvas = { remove: () => element.insertedNodes.delete(canvas) };
    const track = Object.assign(Object.create(RemoteVideoTrack.prototype), { attach() {}, detach() {} });
    const tile = new Tile(/** @type {any} */ ({ participant: {}, source: 'camera' }), () => {});
    tile.setTrack(track);
    track.handleSnapshot(canvas);
    element.onemptied();
    assert.deepEqual([...element.insertedNodes], [canvas]);

    if (trigger === 'load') element.onloadeddata();
    if (trigger === 'unpublish') tile.setTrack(undefined);
    if (trigger === 'pause') track.pauseReason = 'sender';
    element.onresize();
    assert.equal(element.insertedNodes.size, 0);
  });
}
