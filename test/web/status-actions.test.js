import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Actions } from '../../internal/ops/admin/page/actions.js';
import { renderCalls } from '../../internal/ops/admin/page/calls.js';

class FakeElement {
  /** @type {(string | FakeElement)[]} */
  childNodes = [];
  dataset = {};
  handleClick = async () => {};
  append = (/** @type {(string | FakeElement)[]} */ ...children) => this.childNodes.push(...children);
  addEventListener = (/** @type {string} */ _, /** @type {() => Promise<void>} */ handle) =>
    (this.handleClick = handle);
  replaceWith = (/** @type {FakeElement} */ other) => (this.childNodes = other.childNodes);
  cloneNode = () => new FakeElement();
  isEqualNode = () => false;
  querySelector = () => null;
  querySelectorAll = () => [];

  /** @returns {string} */
  toString() {
    return this.childNodes.join('');
  }
}

/** @returns {(selector: string) => FakeElement} */
function installPage() {
  const elements = new Map();
  const querySelector = (/** @type {string} */ selector) =>
    elements.get(selector) ?? elements.set(selector, new FakeElement()).get(selector);
  Object.assign(globalThis, {
    confirm: () => true,
    document: { querySelector, createElement: () => new FakeElement() },
  });
  return querySelector;
}

/** @param {unknown} button */
const clickButton = (button) => /** @type {FakeElement} */ (button).handleClick();

test('an accepted drain is reported as started', async () => {
  const findElement = installPage();
  const actions = new Actions(
    async () => new Response(),
    () => {},
  );
  await clickButton(actions.createDrainButton({ name: 'sfu-1', address: 'a' }));
  assert.match(String(findElement('#outcome span')), /: started\./);
});

test('the outcome of an unenforced removal keeps its button', async () => {
  const findElement = installPage();
  const statuses = [202, 200];
  const actions = new Actions(
    async () => new Response(null, { status: statuses.shift() }),
    () => {},
  );
  await clickButton(actions.listMemberButtons('room', { identity: 'ada' }).at(-1));
  assert.match(String(findElement('#outcome span')), /Repeat it to check\. Remove$/);
  await clickButton(findElement('#outcome span').childNodes.at(-1));
  assert.match(String(findElement('#outcome span')), /^Remove ada .*: done\.$/);
});

test('an empty search does not claim that there was no call', () => {
  const findElement = installPage();
  renderCalls(true, { calls: [], more: false, silentNodes: [] }, () => '');
  assert.equal(String(findElement('#calls')), 'No record found');
  assert.match(String(findElement('#calls-note')), /lose them when they restart/);
});
