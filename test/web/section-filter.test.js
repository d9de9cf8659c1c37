import assert from 'node:assert/strict';
import { test } from 'node:test';
import { SectionFilter } from '../../web/sdk/section-filter.js';

const listRange = (/** @type {number} */ start, /** @type {number} */ end) => [...Array(end).keys()].slice(start);

/** @param {number[]} mids With 18 video slots, the fallback slots start at 24 and the beacon is 41. */
function createOffer(mids) {
  const sections = mids.map((mid) => `m=${[0, 3, 4, 5, 41].includes(mid) ? 'audio' : 'video'}\r\na=mid:${mid}\r\n`);
  return `v=0\r\na=group:BUNDLE ${mids.join(' ')}\r\n${sections.join('')}`;
}

test('slots are appended as the room grows, and never removed', () => {
  const offer = createOffer(listRange(0, 42));
  const filter = new SectionFilter();
  const initialMids = [...listRange(0, 9), 24, 25, 40, 41];
  assert.equal(filter.filterOffer(offer), createOffer(initialMids));
  assert.equal(filter.lacksSlots, false);

  filter.videoCount = 1;
  assert.equal(filter.lacksSlots, true);
  const grownOffer = createOffer([...initialMids, 9, 10, 11, 26, 27, 28]);
  assert.equal(filter.filterOffer(offer), grownOffer);
  filter.videoCount = 0;
  assert.equal(filter.filterOffer(offer), grownOffer);

  filter.videoCount = 15;
  assert.equal(filter.filterOffer(offer).length, offer.length);
});

test('an offer of protocol version 1 loses only video slots', () => {
  const filter = Object.assign(new SectionFilter(), { videoCount: 2 });
  assert.equal(filter.filterOffer(createOffer(listRange(0, 24))), createOffer(listRange(0, 11)));
});
