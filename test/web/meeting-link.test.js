import assert from 'node:assert/strict';
import { test } from 'node:test';
import { parseMeetingLink } from '../../web/meeting/link.js';

test('a meeting link permits publishing only if its token sets the right', () => {
  const canPublish = (/** @type {object | undefined} */ rights) => {
    const payload = Buffer.from(JSON.stringify({ room: 'standup', rights })).toString('base64url');
    return parseMeetingLink(`https://a.test/#token=a.${payload}.c`).canPublish;
  };
  assert.deepEqual([undefined, { subscribe: true }, { publish: true }].map(canPublish), [false, false, true]);
});
