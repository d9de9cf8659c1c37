import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Emitter } from '../../web/sdk/emitter.js';
import { RemoteMembers } from '../../web/sdk/remote-members.js';

test('a camera that is published again gets the slot and pause reason of the last Slots message', (context) => {
  for (const name of ['IntersectionObserver', 'ResizeObserver', 'MediaStream']) {
    Reflect.set(
      globalThis,
      name,
      class {
        disconnect() {}
        getTracks = () => [];
      },
    );
  }
  Reflect.set(globalThis, 'document', new EventTarget());
  const members = new RemoteMembers(() => true, new Emitter());
  const setAssignments = context.mock.method(members.slotRouter, 'setAssignments');
  /** @param {boolean} camera */
  const setCamera = (camera) =>
    members.putMember({ id: 2, identity: 'ada', publishing: { camera, microphone: false, screen: false } });

  setCamera(true);
  members.handleSlots([{ memberId: 2, source: 'camera', slot: 4, paused: 'downlink' }]);
  setCamera(false);
  setCamera(true);
  const track = members.participants.get(2)?.videoTracks.get('camera');
  assert.ok(track);
  assert.deepEqual([setAssignments.mock.calls.at(-1)?.arguments[0]?.get(track), track.pauseReason], [4, 'downlink']);
  members.close();
});

const [CAMERA, SCREEN] = /** @type {const} */ (['camera', 'screen']).map((source) => ({ memberId: 2, source }));
const OTHER_CAMERA = { ...CAMERA, memberId: 3 };

for (const { name, tiles, slotCount, expected } of [
  { name: 'is behind its screen', tiles: [SCREEN, CAMERA], slotCount: 1, expected: [-1, 'no-slot'] },
  { name: 'is replaced by its screen', tiles: [SCREEN], slotCount: 2, expected: [-1, undefined] },
  { name: 'fits beside its screen', tiles: [SCREEN, CAMERA], slotCount: 2, expected: [0, undefined] },
  { name: 'is behind another member', tiles: [OTHER_CAMERA, CAMERA], slotCount: 1, expected: [0, undefined] },
]) {
  test(`a camera that ${name} has slot ${expected[0]} before the next Slots message`, (context) => {
    Reflect.set(globalThis, 'MediaStream', class {});
    const members = new RemoteMembers(() => true, new Emitter());
    context.after(() => members.close());
    context.mock.getter(members.slotRouter, 'slotCount', () => slotCount);
    const setAssignments = context.mock.method(members.slotRouter, 'setAssignments');
    members.putMember({ id: 2, identity: 'ada', publishing: { camera: true, microphone: false, screen: true } });
    const track = members.participants.get(2)?.videoTracks.get('camera');
    assert.ok(track);
    const getState = () => [setAssignments.mock.calls.at(-1)?.arguments[0]?.get(track), track.pauseReason];

    members.subscriber.tiles = tiles.map((tile) => ({ ...tile, height: 90 }));
    members.handleSlots([{ ...CAMERA, slot: 0 }]);
    assert.deepEqual(getState(), expected);
    members.subscriber.sendSubscription();
    assert.deepEqual(getState(), [0, undefined], 'expected the listed slot after a subscription without the screen');
  });
}

test("a screen's tile awaits marked keyframes only from a node that marks them", (context) => {
  Reflect.set(globalThis, 'MediaStream', class {});
  const members = new RemoteMembers(() => true, new Emitter());
  context.after(() => members.close());
  members.putMember({ id: 2, identity: 'ada', publishing: { camera: true, microphone: false, screen: true } });
  const tracks = members.participants.get(2)?.videoTracks;
  const tiles = [CAMERA, SCREEN].map((tile, slot) => ({ ...tile, slot }));
  for (const marksScreens of [true, false]) {
    members.handleSlots(tiles, marksScreens);
    assert.deepEqual([tracks?.get('camera')?.isMarked, tracks?.get('screen')?.isMarked], [false, marksScreens]);
  }
});
