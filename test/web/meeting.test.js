import assert from 'node:assert/strict';
import { test } from 'node:test';
import { computeLayout, getPageSize, promoteToFirstPage } from '../../web/meeting/layout.js';
import { parseMeetingLink } from '../../web/meeting/link.js';
import {
  describeCaptureError,
  describeChatError,
  describeJoinError,
  describeRequestError,
  describeRoomError,
} from '../../web/meeting/messages.js';
import { SteadycallError } from '../../web/sdk/index.js';

const TILE_GAP = 8;

test('every page of tiles fits the stage', () => {
  for (let width = 280; width <= 2600; width += 97) {
    for (let height = 200; height <= 1400; height += 89) {
      for (const hasFeaturedTile of [false, true]) {
        for (let tileCount = 1; tileCount <= getPageSize({ width, height }, hasFeaturedTile); tileCount++) {
          const { tile, featuredHeight } = computeLayout(tileCount, { width, height }, hasFeaturedTile);
          const rowCount = Math.ceil(tileCount / Math.floor((width + TILE_GAP) / (tile.width + TILE_GAP)));
          const usedHeight = rowCount * (tile.height + TILE_GAP) + (hasFeaturedTile ? featuredHeight : -TILE_GAP);
          assert.ok(usedHeight <= height, `${tileCount} tiles use ${usedHeight} px of a ${width}×${height} stage`);
        }
      }
    }
  }
});

test('a speaker replaces the lowest-ranked tile of the first page, and no other tile moves', () => {
  const ranks = [9, 1, 0, 1, 0, 1, 5];
  promoteToFirstPage(ranks, 4, (rank) => rank);
  assert.deepEqual(ranks, [9, 1, 5, 1, 0, 1, 0]);
});

test("a meeting link yields the token's claims and each gateway once", () => {
  const claims = { room: 'café?', sub: 'ada', rights: { publish: false } };
  const token = `a.${Buffer.from(JSON.stringify(claims)).toString('base64url')}.c`;
  assert.deepEqual(
    parseMeetingLink(`https://b.test/#token=${token}&gateways=https://a.test,https://b.test&codec=VP9`),
    {
      token,
      gatewayUrls: ['https://b.test', 'https://a.test'],
      room: 'café?',
      videoCodec: 'vp9',
      name: '',
      canPublish: false,
    },
  );
});

test('a damaged meeting link names its defect', () => {
  assert.throws(() => parseMeetingLink('https://a.test/'), /no #token/);
  assert.throws(() => parseMeetingLink('https://a.test/#token=a.eyJyb29t'), /damaged/);
});

test("no message of the page has an error's own text", (context) => {
  context.mock.method(console, 'error', () => {});
  const describers = [describeRequestError, describeRoomError, describeChatError, describeJoinError];
  for (const code of /** @type {const} */ ([
    'bad-request',
    'too-large',
    'forbidden',
    'room-locked',
    'negotiation-failed',
  ])) {
    const error = new SteadycallError(code, 'field x is 7');
    for (const text of [...describers.map((describe) => describe(error)), describeCaptureError('camera', error)])
      assert.doesNotMatch(text, /field x/);
  }
  assert.equal(describeJoinError(new Error('The token is damaged.')), 'The token is damaged.');
});
