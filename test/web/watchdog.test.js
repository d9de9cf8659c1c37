import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Recovery } from '../../web/sdk/recovery.js';
import { Watchdog } from '../../web/sdk/watchdog.js';

const POLL_INTERVAL_MS = 100;
const SILENCE_START_MS = 2000;
const SILENCE = {
  isConnected: true,
  hasFailed: false,
  hasReceived: false,
  hasReceivedMedia: false,
  hasReceivedSpeech: false,
  hasSentSpeech: false,
  pictures: [],
  roundTripMs: 0,
};

/**
 * Runs a session that falls silent, and returns how long after that it rejoins, or undefined.
 * @param {{silenceMs?: number, linkOutageMs?: number, ownerLifetimeMs?: number, hasReports?: boolean}} scenario
 */
function getRejoinDelay({ silenceMs = Infinity, linkOutageMs = 0, ownerLifetimeMs = 0, hasReports = false }) {
  let isPingPending = false;
  const watchdog = new Watchdog(0, () => (isPingPending = true), new Recovery());
  for (let now = 0; now < 20_000; now += POLL_INTERVAL_MS) {
    const elapsedMs = now - SILENCE_START_MS;
    if (isPingPending && elapsedMs >= linkOutageMs) {
      isPingPending = false;
      watchdog.handleSignalling(now, { ownerAlive: elapsedMs < ownerLifetimeMs, silenceReply: true });
    }
    const hasReceivedMedia = elapsedMs <= 0 || elapsedMs >= silenceMs;
    const hasReceived = hasReceivedMedia || hasReports;
    const verdict = watchdog.checkSample({
      ...SILENCE,
      time: now,
      hasReceived,
      hasReceivedMedia,
      hasReceivedSpeech: hasReceivedMedia,
    });
    if (verdict && !verdict.isDeferred) return elapsedMs;
  }
  return undefined;
}

for (const [name, scenario, expected] of /** @type {const} */ ([
  ['rejoins within 1 s of a node failure', {}, 700],
  ['waits out a takeover', { silenceMs: 700 }, undefined],
  ["waits out an outage of the client's link", { silenceMs: 5200, linkOutageMs: 5000 }, undefined],
  ['rejoins if only signalling returns from an outage', { linkOutageMs: 5000 }, 5300],
  ['waits longer while the owner is alive', { ownerLifetimeMs: Infinity }, 6000],
  ['keeps an idle session', { hasReports: true, ownerLifetimeMs: Infinity }, undefined],
  ['leaves an owner that sends but does not receive', { hasReports: true }, 800],
  ['stops waiting when the owner dies', { ownerLifetimeMs: 2000 }, 2200],
])) {
  test(`the watchdog ${name}`, () => assert.equal(getRejoinDelay(scenario), expected));
}

test('the watchdog abandons a session that never connects', () => {
  const watchdog = new Watchdog(0, () => {}, new Recovery());
  const check = (/** @type {number} */ time) => watchdog.checkSample({ ...SILENCE, time, isConnected: false });
  assert.deepEqual(check(700), { reason: 'media-silence', isDeferred: true });
  watchdog.handleSignalling(3900);
  assert.equal(check(4000), undefined);
  assert.deepEqual(check(8000), { reason: 'connect-failure', isDeferred: false });
});

test('the watchdog ignores a report that may predate the silence', () => {
  for (const silenceReply of [false, true]) {
    const watchdog = new Watchdog(0, () => {}, new Recovery());
    watchdog.checkSample({ ...SILENCE, time: 0 });
    watchdog.handleSignalling(690, { ownerAlive: true, silenceReply });
    assert.equal(watchdog.checkSample({ ...SILENCE, time: 700 })?.reason, silenceReply ? undefined : 'media-silence');
  }
});

test('a request waits for the snapshots of an overloaded node', () => {
  const recovery = new Recovery();
  recovery.handleTiles([{ memberId: 2, source: 'camera', slot: 0, paused: 'overload' }], 1e6);
  recovery.handleTakeover(0, 0);
  recovery.handleSpeakers(0, { dominant: 0, active: [] }, { id: 1, canSubscribe: true });
  recovery.handleSample({ ...SILENCE, time: 2550 }, 2450);
  assert.deepEqual(
    [7500, 7550].map((now) => recovery.shouldPostponeRequest(now)),
    [true, false],
  );
});

test('the watchdog ignores a report that the previous owner is alive', () => {
  const watchdog = new Watchdog(0, () => {}, new Recovery());
  watchdog.checkSample({ ...SILENCE, time: 0 });
  watchdog.handleTakeover(0, 2);
  watchdog.handleSignalling(500, { ownerAlive: true, epoch: 1 });
  assert.deepEqual(watchdog.checkSample({ ...SILENCE, time: 800 }), { reason: 'media-silence', isDeferred: false });
});

/**
 * Runs a session that is taken over 200 ms after a failure at time 0 and then receives packets.
 * Returns the time of its rejoin, or undefined.
 * @param {{speakers?: object, sample?: object, paused?: 'downlink' | 'overload', senderUnreachable?: boolean, canSubscribe?: boolean, isSpeaker?: boolean}} scenario
 */
function getRecoveryRejoinTime({
  speakers,
  sample,
  paused,
  senderUnreachable,
  canSubscribe = true,
  isSpeaker = false,
}) {
  const recovery = new Recovery();
  const watchdog = new Watchdog(0, () => {}, recovery);
  const self = { id: 1, canSubscribe };
  const tile = /** @type {const} */ ({ memberId: 2, source: 'camera', slot: 0 });
  const playing = { ...SILENCE, hasReceived: true, hasReceivedMedia: true, hasReceivedSpeech: true };
  recovery.handleSpeakers(0, { dominant: 2, active: [2] }, self);
  recovery.handleTiles([tile], 1e6);
  const pictures = [{ slot: 0, ssrc: 10, frameCount: 1 }];
  for (const time of [-200, 0]) {
    watchdog.checkSample({ ...playing, time, hasReceivedSpeech: !isSpeaker, hasSentSpeech: isSpeaker, pictures });
  }
  watchdog.handleTakeover(200, 2);
  recovery.handleSpeakers(200, { dominant: 2, active: [2], ...speakers }, self);
  recovery.handleTiles([{ ...tile, paused, senderUnreachable }], 1e6);
  for (let time = 250; time < 10_000; time += 50) {
    watchdog.handleSignalling(time);
    const verdict = watchdog.checkSample({
      ...playing,
      time,
      pictures: [{ slot: 0, ssrc: 20, frameCount: 1 }],
      hasSentSpeech: isSpeaker,
      ...sample,
    });
    if (verdict) return time;
  }
  return undefined;
}

const NO_SPEECH = { hasReceivedSpeech: false };
const SENDER_MISSING = { active: [], senderMissing: true };
for (const [name, scenario, expected] of /** @type {const} */ ([
  ['keeps a session whose media is back', {}, undefined],
  ['rejoins if a listed speaker is inaudible', { sample: NO_SPEECH }, 800],
  ['accepts a silence that the owner confirms', { sample: NO_SPEECH, speakers: { active: [] } }, undefined],
  ['rejoins if a sender has not moved and the room is silent', { sample: NO_SPEECH, speakers: SENDER_MISSING }, 800],
  [
    'tells a speaker too that a sender is missing',
    { sample: NO_SPEECH, isSpeaker: true, speakers: SENDER_MISSING },
    800,
  ],
  ['expects no audio without the right to it', { sample: NO_SPEECH, canSubscribe: false }, undefined],
  [
    'rejoins if a tile has only its old picture',
    { sample: { pictures: [{ slot: 0, ssrc: 10, frameCount: 1 }] } },
    2550,
  ],
  ['waits for an unreachable sender', { sample: { pictures: [] }, senderUnreachable: true }, undefined],
  ['rejoins if the node withholds a tile', { sample: { pictures: [] }, paused: 'overload' }, 2550],
  ['rejoins if no tile is back', { sample: { pictures: [] }, paused: 'downlink' }, 2550],
])) {
  test(`after a takeover the watchdog ${name}`, () => assert.equal(getRecoveryRejoinTime(scenario), expected));
}

for (const [name, frameRate, expected] of /** @type {const} */ ([
  ['keeps a session whose tile plays', 30, undefined],
  ['rejoins if a tile is frozen', 0, 6050],
])) {
  test(`while the owner is degraded the watchdog ${name}`, () => {
    const recovery = new Recovery();
    const watchdog = new Watchdog(0, () => {}, recovery);
    recovery.handleTiles([{ memberId: 2, source: 'camera', slot: 0 }], 1e6);
    const times = Array.from({ length: 200 }, (_, index) => 50 * index);
    const rejoinTime = times.find((time) => {
      watchdog.handleSignalling(time, { ownerAlive: time < 4600, ownerDown: time >= 4600 });
      const pictures = [{ slot: 0, ssrc: 10, frameCount: 1 + Math.min(time, 4000) + frameRate * time }];
      return watchdog.checkSample({ ...SILENCE, time, hasReceived: true, hasReceivedMedia: true, pictures });
    });
    assert.equal(rejoinTime, expected);
  });
}

test('the wait for audio resumes when an absent member returns', () => {
  const recovery = new Recovery();
  const self = { id: 1, canSubscribe: true };
  recovery.handleTakeover(1000, 800);
  recovery.handleSpeakers(1000, { dominant: 0, active: [] }, self);
  recovery.handleSample({ ...SILENCE, time: 9000 }, 8900);
  assert.equal(recovery.deadline, Infinity);
  recovery.handleSpeakers(9000, { dominant: 0, active: [], senderMissing: true }, self);
  assert.equal(recovery.deadline, 9400);
});

test('a request waits for a missing sender, and longer for an offline one', () => {
  for (const sendersOffline of [false, true]) {
    const requestTime = sendersOffline ? 6600 : 2850;
    const recovery = new Recovery();
    recovery.handleTakeover(1000, 800);
    recovery.handleSample({ ...SILENCE, time: 1000 }, 900);
    assert.equal(recovery.shouldPostponeRequest(1600), false);
    recovery.handleSpeakers(
      1000,
      { dominant: 0, active: [], senderMissing: true, sendersOffline },
      { id: 1, canSubscribe: true },
    );
    assert.equal(recovery.shouldPostponeRequest(requestTime - 1), true);
    assert.equal(recovery.shouldPostponeRequest(requestTime), false);
  }
});

test('speech ends the wait only if it lasts, and no sender is missing', () => {
  for (const senderMissing of [false, true]) {
    const recovery = new Recovery();
    recovery.handleConnected(0);
    recovery.handleTakeover(1000, 800);
    recovery.handleSpeakers(1000, { dominant: 2, active: [2], senderMissing }, { id: 1, canSubscribe: true });
    recovery.handleSample({ ...SILENCE, time: 1200, hasReceivedSpeech: true }, 1100);
    assert.equal(recovery.deadline, 1600);
    recovery.handleSample({ ...SILENCE, time: 1300, hasReceivedSpeech: true }, 1200);
    assert.equal(recovery.deadline, senderMissing ? 2100 : Infinity);
  }
});

test('a silence that a failing owner confirmed keeps the first deadline', () => {
  const recovery = new Recovery();
  recovery.handleTakeover(1000, 800);
  const firstDeadline = recovery.deadline;
  recovery.handleSpeakers(1100, { dominant: 0, active: [] }, { id: 1, canSubscribe: true });
  assert.ok(recovery.deadline > 3000);
  recovery.handleTakeover(1700, 1400);
  assert.equal(recovery.deadline, firstDeadline);
});

test('reports do not satisfy the watchdog while an answer may have been lost', () => {
  for (const answerTime of [-10_000, 0]) {
    const watchdog = new Watchdog(0, () => {}, new Recovery());
    watchdog.handleAnswer(answerTime);
    watchdog.handleSignalling(0);
    const verdicts = [0, 400, 800].map((time) => watchdog.checkSample({ ...SILENCE, time, hasReceived: true }));
    assert.deepEqual(verdicts[2], answerTime === 0 ? { reason: 'media-silence', isDeferred: true } : undefined);
  }
});

test('a tile that is frozen while the gateway is lost waits for the next report on the owner', () => {
  for (const ownerUnstable of [true, false]) {
    const recovery = new Recovery();
    const watchdog = new Watchdog(0, () => {}, recovery);
    const check = (/** @type {number} */ time) =>
      watchdog.checkSample({ ...SILENCE, time, hasReceived: true, hasReceivedMedia: true });
    recovery.handleTiles([{ memberId: 2, source: 'camera', slot: 0 }], 1e6);
    check(0);
    watchdog.handleSignallingLoss(1000);
    check(1000);
    watchdog.handleJoined();
    watchdog.handleSignalling(3000);
    assert.deepEqual(check(3000), { reason: 'recovery-timeout', isDeferred: true });
    watchdog.handleSignalling(3100, { ownerAlive: true, ownerUnstable });
    assert.deepEqual(check(3100), ownerUnstable ? { reason: 'recovery-timeout', isDeferred: false } : undefined);
  }
});
