import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Devices } from '../../web/meeting/devices.js';
import { findReachableAddress, importDisabledSources, listEnabledSources } from '../../web/meeting/link.js';
import { Room } from '../../web/sdk/index.js';
import './fake-browser.js';

class FakeElement {
  content = this;
  firstElementChild = this;
  importNode = () => this;
  querySelector = () => this;
  querySelectorAll = () => [];
}

class OpeningSocket {
  onopen = () => {};
  constructor() {
    queueMicrotask(() => this.onopen());
  }
  close() {}
}

/**
 * Installs the globals of a page at href, with an empty localStorage and a gateway that has failed.
 * @param {string} href
 */
function installPage(href) {
  const location = new URL(href);
  const items = new Map();
  const globals = {
    location,
    history: { replaceState: (/** @type {string[]} */ ...values) => (location.hash = values[2]) },
    localStorage: { getItem: items.get.bind(items), setItem: items.set.bind(items) },
    fetch: () => Promise.reject(new TypeError('connection refused')),
    WebSocket: OpeningSocket,
    navigator: {},
    Audio: EventTarget,
    document: new FakeElement(),
    Element: FakeElement,
    HTMLElement: FakeElement,
    HTMLTemplateElement: FakeElement,
  };
  for (const [name, value] of Object.entries(globals))
    Object.defineProperty(globalThis, name, { value, configurable: true });
}

const LINK = `https://a.test/#token=a.${btoa('{ }')}.c&gateways=https://b.test`;

test('a muted microphone stays off when Join again loads another origin', async (context) => {
  context.mock.timers.enable({ apis: ['setTimeout'] });
  installPage(LINK);
  localStorage.setItem('microphone', 'off');
  installPage(String(await findReachableAddress()));
  assert.equal(location.host, 'b.test');
  importDisabledSources();
  assert.deepEqual(listEnabledSources(), ['camera']);

  localStorage.setItem('microphone', 'on');
  importDisabledSources();
  assert.deepEqual(listEnabledSources(), ['microphone', 'camera']);
});

test('restoreChoices opens no device once the join has started', async (context) => {
  for (const hasStartedJoin of [false, true]) {
    installPage(LINK);
    const room = new Room();
    const { mock } = context.mock.method(room.localParticipant, 'setSourceEnabled', async () => {});
    const devices = new Devices(room, assert.fail);
    if (hasStartedJoin) room.emit('connectionStateChanged', 'connecting');
    await devices.restoreChoices();
    assert.equal(mock.callCount(), hasStartedJoin ? 0 : 2);
  }
});

test('a choice lasts for the page if the browser blocks site data', () => {
  installPage(`${LINK}&microphone=off`);
  Object.defineProperty(globalThis, 'localStorage', {
    get() {
      throw new DOMException('The operation is insecure.', 'SecurityError');
    },
  });
  importDisabledSources();
  assert.deepEqual(listEnabledSources(), ['camera']);
});
