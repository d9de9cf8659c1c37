import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Chat } from '../../web/meeting/chat.js';
import { bindShortcuts } from '../../web/meeting/controls.js';

const ENTRY_HEIGHT_PX = 50;

/** Has one child for each selector, and scrolls as a list of the inserted entries. */
class FakeElement extends EventTarget {
  content = this;
  dataset = /** @type {Record<string, string>} */ ({});
  hidden = false;
  textContent = '';
  ariaKeyShortcuts = 'Control+D M';
  ariaPressed = 'true';
  clientHeight = 200;
  childElementCount = 0;
  #scrollTop = 0;
  #children = new Map();
  importNode = () => new FakeElement();
  createElement = () => new FakeElement();
  insertBefore = () => this.childElementCount++;
  checkVisibility = () => true;
  click = () => (this.ariaPressed = String(this.ariaPressed !== 'true'));
  querySelectorAll = (/** @type {string} */ selector) => [this.querySelector(selector)];
  append() {}
  focus() {}

  get scrollHeight() {
    return Math.max(this.clientHeight, this.childElementCount * ENTRY_HEIGHT_PX);
  }
  get scrollTop() {
    return Math.min(this.#scrollTop, this.scrollHeight - this.clientHeight);
  }
  set scrollTop(value) {
    this.#scrollTop = Math.min(value, this.scrollHeight - this.clientHeight);
  }

  /**
   * @param {string} selector
   * @returns {FakeElement}
   */
  querySelector(selector) {
    if (!this.#children.has(selector)) this.#children.set(selector, new FakeElement());
    return this.#children.get(selector);
  }
}

function installPage() {
  for (const name of ['', 'Template', 'TextArea', 'Form', 'Button'])
    Reflect.set(globalThis, `HTML${name}Element`, FakeElement);
  const page = { document: new FakeElement(), notifyResize: () => {} };
  Object.assign(globalThis, {
    document: page.document,
    Element: FakeElement,
    HTMLSelectElement: class {},
    ResizeObserver: class {
      constructor(/** @type {() => void} */ callback) {
        page.notifyResize = callback;
      }
      observe() {}
    },
  });
  return page;
}

function openLongChat() {
  const page = installPage();
  const listeners = new Map();
  const room = { on: listeners.set.bind(listeners), localParticipant: { rights: { data: true } } };
  new Chat(/** @type {any} */ (room), () => {});
  const log = page.document.querySelector('#chat-log');
  const receiveMessage = () => listeners.get('dataReceived')({ topic: 'chat', text: 'hello' });
  for (let index = 0; index < 10; index++) receiveMessage();
  const readState = () => ({
    hiddenPx: log.scrollHeight - log.scrollTop - log.clientHeight,
    badge: page.document.querySelector('#unread-count').textContent,
  });
  return { page, log, receiveMessage, readState };
}

test('an open chat shows the newest message after its list has shrunk', () => {
  const { page, log, receiveMessage, readState } = openLongChat();
  log.clientHeight -= 40;
  page.notifyResize();
  assert.deepEqual(readState(), { hiddenPx: 0, badge: '' });
  // A message can precede the notification.
  log.clientHeight -= 40;
  receiveMessage();
  assert.deepEqual(readState(), { hiddenPx: 0, badge: '' });
});

test('an open chat that is scrolled up keeps its position, and counts new messages until they are in view', () => {
  const { log, receiveMessage, readState } = openLongChat();
  log.scrollTop -= 100;
  receiveMessage();
  receiveMessage();
  assert.deepEqual(readState(), { hiddenPx: 200, badge: '2' });
  log.scrollTop += 200;
  log.dispatchEvent(new Event('scroll'));
  assert.deepEqual(readState(), { hiddenPx: 0, badge: '' });
});

for (const [platform, key, modifiers, expectedStates] of /** @type {const} */ ([
  ['Linux', 'd', { ctrlKey: true }, ['false', 'true']],
  ['Linux', 'm', {}, ['true', 'true']],
  ['MacIntel', 'd', { metaKey: true }, ['false', 'true']],
  ['MacIntel', 'd', { ctrlKey: true }, ['false', 'false']],
])) {
  test(`in a text field on ${platform}, ${JSON.stringify({ key, ...modifiers })} sets the microphone to ${expectedStates}`, () => {
    const { document } = installPage();
    Object.defineProperty(globalThis, 'navigator', { value: { platform }, configurable: true });
    const button = document.querySelector('#controls').querySelector('button');
    button.dataset.source = 'microphone';
    bindShortcuts(() => {});
    const textField = document.querySelector('.panel:not([hidden]) :is(input, textarea)');
    for (const expected of expectedStates) {
      const event = Object.assign(new Event('keydown'), { key, ...modifiers });
      document.dispatchEvent(Object.defineProperty(event, 'target', { value: textField }));
      assert.equal(button.ariaPressed, expected);
    }
  });
}
