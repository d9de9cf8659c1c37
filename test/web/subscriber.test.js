/** @import { TestContext } from 'node:test' */
/** @import { Tile } from '../../web/sdk/protocol.js' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Subscriber } from '../../web/sdk/subscriber.js';

/** Reports each observed element as visible. */
class VisibleObserver {
  /** @param {(entries: object[]) => void} callback */
  constructor(callback) {
    this.observe = () => callback([{ isIntersecting: true }]);
  }
  disconnect() {}
}

/** @param {TestContext} context */
function startSubscriber(context) {
  context.mock.timers.enable({ apis: ['setTimeout', 'setInterval', 'Date'] });
  context.mock.method(performance, 'now', () => Date.now());
  let unitCount = 0;
  /** @type {Tile[]} */
  let tiles = [];
  const subscriber = new Subscriber((message) => {
    tiles = message.subscribe?.tiles ?? [];
    unitCount += 1 + Math.floor(JSON.stringify(message).length / 2048);
  });
  const defaultView = { ResizeObserver: VisibleObserver, IntersectionObserver: VisibleObserver };
  return {
    /**
     * @param {number} memberId
     * @param {number[]} size The element's width and height.
     */
    showCamera(memberId, [clientWidth, clientHeight]) {
      const ownerDocument = Object.assign(new EventTarget(), { defaultView });
      const properties = { ownerDocument, clientWidth, clientHeight, videoWidth: 0, videoHeight: 0 };
      const element = Object.assign(new EventTarget(), properties);
      subscriber.observe(/** @type {any} */ (element), /** @type {any} */ ({ memberId, source: 'camera' }));
      return element;
    },
    getUnitCount: () => unitCount,
    getTiles() {
      context.mock.timers.tick(100);
      return tiles;
    },
  };
}

test('visible tiles beyond the video slots are subscribed, up to the limit of the protocol', (context) => {
  const { showCamera, getTiles } = startSubscriber(context);
  for (let memberId = 1; memberId <= 300; memberId++) showCamera(memberId, [160, 90]);
  assert.equal(getTiles().length, 256);
});

for (const { elementSize, pictureSize, expectedHeights } of [
  { elementSize: [540, 960], pictureSize: [360, 640], expectedHeights: [360, 540] },
  { elementSize: [540, 960], pictureSize: [640, 360], expectedHeights: [360, 360] },
  { elementSize: [640, 480], pictureSize: [320, 240], expectedHeights: [360, 540] },
  { elementSize: [640, 640], pictureSize: [426, 240], expectedHeights: [360, 360] },
]) {
  test(`a picture of [${pictureSize}] in an element of [${elementSize}] requests ${expectedHeights[1]}p`, (context) => {
    const { showCamera, getTiles } = startSubscriber(context);
    const element = showCamera(1, elementSize);
    const initialHeight = getTiles()[0].height;
    [element.videoWidth, element.videoHeight] = pictureSize;
    element.dispatchEvent(new Event('resize'));
    assert.deepEqual([initialHeight, getTiles()[0].height], expectedHeights);
  });
}

for (const tileCount of [1, 256]) {
  test(`10 s of changes to ${tileCount} tiles stay within the gateway's rate limit, and the last is sent`, (context) => {
    const { showCamera, getTiles, getUnitCount } = startSubscriber(context);
    const element = showCamera(1, [1920, 90]);
    for (let memberId = 2; memberId <= tileCount; memberId++) showCamera(memberId, [160, 90]);
    for (let index = 0; index <= 250; index++) {
      element.clientHeight = index === 250 ? 1080 : 90 * (1 + (index % 7));
      element.dispatchEvent(new Event('resize'));
      context.mock.timers.tick(40);
    }
    assert.ok(getUnitCount() <= 115, `${getUnitCount()} units exceed the 115 that data messages and updates leave`);
    context.mock.timers.tick(1100);
    assert.equal(getTiles()[0].height, 1080);
  });
}

test('an element in a shadow root stays subscribed in picture-in-picture while its tab is hidden', (context) => {
  const { showCamera, getTiles } = startSubscriber(context);
  const element = showCamera(1, [640, 360]);
  const shadowRoot = { pictureInPictureElement: element };
  Object.assign(element, { getRootNode: () => shadowRoot });
  Object.assign(element.ownerDocument, { hidden: true, pictureInPictureElement: { localName: 'call-tile' } });
  element.ownerDocument.dispatchEvent(new Event('visibilitychange'));
  context.mock.timers.tick(1100);
  assert.equal(getTiles().length, 1);
  Object.assign(shadowRoot, { pictureInPictureElement: null });
  element.dispatchEvent(new Event('leavepictureinpicture'));
  context.mock.timers.tick(1100);
  assert.equal(getTiles().length, 0);
});
