import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Emitter } from '../../web/sdk/emitter.js';
import { Participant } from '../../web/sdk/participant.js';
import { Track } from '../../web/sdk/track.js';

/**
 * Wraps `value` as Vue's `ref()` does: it leaves alone an object that has opted out, or is not extensible.
 * @template {object} T
 * @param {T} value
 */
function makeReactive(value) {
  const isOrdinary = Object.prototype.toString.call(value) === '[object Object]' && Object.isExtensible(value);
  return isOrdinary && !Reflect.get(value, '__v_skip') ? new Proxy(value, {}) : value;
}

test('the base class of Room works in reactive state', () => {
  const emitter = makeReactive(new Emitter());
  assert.doesNotThrow(() => emitter.on('connected', () => {}));
});

for (const { name, prototype } of [Participant, Track]) {
  test(`reactive state does not wrap a ${name}`, () => {
    const instance = Object.create(prototype);
    assert.ok(makeReactive(instance) === instance);
  });
}
