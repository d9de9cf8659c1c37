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
