import assert from 'node:assert/strict';
import { test } from 'node:test';
import { parseLayout } from '../../web/sdk/layout.js';
import { SectionFilter } from '../../web/sdk/section-filter.js';

const listRange = (/** @type {number} */ start, /** @type {number} */ end) => [...Array(end).keys()].slice(start);

/**
 * @param {number[]} mids The beacon follows `fallbackUplinkMid`.
 * @param {number} fallbackUplinkMid With 18 video slots it is 40, and the fallback slots start at 24.
 */
function createOffer(mids, fallbackUplinkMid = 40) {
  const formatSection = (/** @type {number} */ mid) =>
    `m=\r\na=${mid < 3 || mid === fallbackUplinkMid ? 'recvonly' : 'sendonly'}\r\na=mid:${mid}\r\n` +
    (mid === fallbackUplinkMid + 1 ? 'a=msid:beacon beacon\r\n' : '');
  return `v=0\r\na=group:BUNDLE ${mids.join(' ')}\r\n${mids.map(formatSection).join('')}`;
}

const OFFER = createOffer(listRange(0, 42));
const INITIAL_MIDS = [...listRange(0, 10), 24, 25, 26, 40, 41];

for (const [videoSlotCount, fallbackSlotCount] of [
  [1, 1],
  [16, 16],
  [18, 16],
  [32, 16],
]) {
  test(`an offer with ${videoSlotCount} video slots has ${fallbackSlotCount} fallback slots`, () => {
    const uplinkMid = 6 + videoSlotCount + fallbackSlotCount;
    const expected = { videoSlotCount, fallbackSlotCount, fallbackUplinkMid: String(uplinkMid) };
    assert.deepEqual(parseLayout(createOffer(listRange(0, uplinkMid + 2), uplinkMid)), expected);
  });
}

test('an offer with a beacon and no fallback uplink has only video slots, and keeps them all', () => {
  const offer = createOffer([...listRange(0, 24), 41]);
  assert.deepEqual(parseLayout(offer), { videoSlotCount: 18, fallbackSlotCount: 0 });
  assert.equal(new SectionFilter(parseLayout(offer)).filterOffer(offer), offer);
});

test('slots are appended as the room grows, and never removed', () => {
  const filter = new SectionFilter(parseLayout(OFFER));
  filter.setDemand(0, []);
  assert.equal(filter.filterOffer(OFFER), createOffer(INITIAL_MIDS));
  assert.equal(filter.lacksSlots, false);

  filter.setDemand(1, []);
  assert.equal(filter.lacksSlots, true);
  const grownOffer = createOffer([...INITIAL_MIDS, 10, 11, 12, 27, 28, 29]);
  assert.equal(filter.filterOffer(OFFER), grownOffer);
  filter.setDemand(0, []);
  assert.equal(filter.filterOffer(OFFER), grownOffer);

  filter.setDemand(14, []);
  assert.equal(filter.filterOffer(OFFER).length, OFFER.length);
});

for (const slot of [17, 33]) {
  test(`slot ${slot} is added when the node assigns it in a small room`, () => {
    const filter = new SectionFilter(parseLayout(OFFER));
    filter.filterOffer(OFFER);
    filter.setDemand(0, [slot]);
    assert.match(filter.filterOffer(OFFER), new RegExp(`a=mid:${6 + slot}\r`));
  });
}
