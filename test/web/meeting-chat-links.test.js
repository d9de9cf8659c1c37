import assert from 'node:assert/strict';
import { test } from 'node:test';
import { splitLinks } from '../../web/meeting/chat-links.js';

for (const [text, ...expectedLinks] of [
  ['see https://münchen.example/x.', 'https://münchen.example/x'],
  ['https://example.com/wiki/Zürich, or http://b.example?', 'https://example.com/wiki/Zürich', 'http://b.example'],
  ['https://example.com/wiki/Go_(game)', 'https://example.com/wiki/Go_(game)'],
  ['(see https://example.com/wiki/Go_(game)).', 'https://example.com/wiki/Go_(game)'],
  ['[https://[::1]:80/a]', 'https://[::1]:80/a'],
  ['Https://Example.com/a!', 'Https://Example.com/a'],
  ['「https://例え.example/頁」を見て', 'https://例え.example/頁'],
  ['<https://example.com/a?b=c&d=@e>', 'https://example.com/a?b=c&d=@e'],
  ['https://bank.example@other.example/'],
  ['https:///bank.example@other.example/'],
  ['https://other.example\\.bank.example/'],
  ['https://bank\u200b.example/'],
  ['https://other.example/\u202eelpmaxe.knab'],
  ['https://... and javascript:alert(1)'],
]) {
  test(`the links of ${JSON.stringify(text)}`, () => {
    const parts = splitLinks(text);
    assert.equal(parts.join(''), text);
    assert.deepEqual(
      parts.filter((_, index) => index % 2 === 1),
      expectedLinks,
    );
  });
}
