import assert from 'node:assert/strict';
import { test } from 'node:test';
import { ScreenRecovery } from '../../web/sdk/screen-recovery.js';

const MEMBER_ID = 7;
const TIME_STEP_MS = 100;

/**
 * Subscribes one screen at time 0, in virtual time.
 * @param {import('node:test').TestContext} context
 * @param {object} trackProperties
 */
function startRecovery(context, trackProperties) {
  let now = 0;
  context.mock.timers.enable({ apis: ['setInterval'] });
  context.mock.method(performance, 'now', () => now);
  /** @type {any} */
  const track = {
    memberId: MEMBER_ID,
    mediaStreamTrack: {},
    connectTime: 0,
    keyframeTime: 100,
    isWaiting: true,
    ...trackProperties,
  };
  /** @type {string[]} */
  const changes = [];
  const recovery = new ScreenRecovery(
    () => new Map([[track, track.isWaiting]]),
    () => {
      recovery.setScreens([MEMBER_ID]);
      changes.push(`${now} ${recovery.omittedMemberIds.has(MEMBER_ID) ? 'off' : 'on'}`);
    },
  );
  recovery.setScreens([MEMBER_ID]);
  /**
   * Returns the changes of the subscription until `endTime`.
   * @param {number} endTime
   */
  function collectChanges(endTime) {
    while (now < endTime) {
      now += TIME_STEP_MS;
      context.mock.timers.tick(TIME_STEP_MS);
    }
    return changes.splice(0);
  }
  return { track, collectChanges };
}

test('a screen that awaits a frame after its keyframe is subscribed again, with a backoff', (context) => {
  const { collectChanges } = startRecovery(context, {});
  assert.deepEqual(collectChanges(30_000), ['1200 off', '1400 on', '5200 off', '5400 on', '21200 off', '21400 on']);
});

test('a screen whose slot does not confirm its keyframe is subscribed again, even if it shows a snapshot', (context) => {
  const { collectChanges } = startRecovery(context, { mediaStreamTrack: null, isWaiting: false });
  assert.deepEqual(collectChanges(10_000), ['1600 off', '1800 on', '7600 off', '7800 on']);
});

test('the first keyframe of a subscription has 16 s to arrive', (context) => {
  const { collectChanges } = startRecovery(context, { keyframeTime: -500 });
  assert.deepEqual(collectChanges(20_000), ['16000 off', '16200 on']);
});

for (const [state, trackProperties] of Object.entries({
  'has a frame': { isWaiting: false },
  'is paused': { pauseReason: 'downlink' },
  'has no slot': { mediaStreamTrack: null, keyframeTime: -Infinity },
})) {
  test(`a screen that ${state} keeps its subscription`, (context) => {
    assert.deepEqual(startRecovery(context, trackProperties).collectChanges(30_000), []);
  });
}

for (const { connectTime, expectedChanges } of [
  { connectTime: 1400, expectedChanges: ['3000 off', '3200 on'] },
  { connectTime: 0, expectedChanges: ['6000 off', '6200 on'] },
]) {
  test(`only a frame of a connection after the attempt ends the backoff: connectTime ${connectTime}`, (context) => {
    const { track, collectChanges } = startRecovery(context, {});
    collectChanges(1400);
    Object.assign(track, { isWaiting: false, connectTime });
    collectChanges(2000);
    Object.assign(track, { isWaiting: true, connectTime: 2000 });
    assert.deepEqual(collectChanges(6400), expectedChanges);
  });
}
