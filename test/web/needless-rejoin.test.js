import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Recovery } from '../../web/sdk/recovery.js';
import { Watchdog } from '../../web/sdk/watchdog.js';

const SAMPLE_INTERVAL_MS = 50;
const SELF = { id: 1, canSubscribe: true };
const REPORTS_ONLY = {
  isConnected: true,
  hasFailed: false,
  hasReceived: true,
  hasReceivedMedia: false,
  hasReceivedSpeech: false,
  hasSentSpeech: false,
  pictures: [],
  roundTripMs: 0,
};
const SPEECH = { hasReceivedMedia: true, hasReceivedSpeech: true };

/** A listener's watchdog, whose gateway answers each ping and reports a new owner as alive only after 2 s. */
class Listener {
  now = 0;
  epoch = 1;
  ownerChangeTime = -Infinity;
  /** @type {number | undefined} */
  firstVerdictTime;
  hasRequestedRejoin = false;
  recovery = new Recovery();
  #isPingPending = false;
  watchdog = new Watchdog(0, () => (this.#isPingPending = true), this.recovery);

  constructor() {
    this.watchdog.limitTakeoverEpoch(this.epoch);
  }

  /**
   * @param {number} durationMs
   * @param {(time: number) => object} getSample
   */
  runFor(durationMs, getSample = () => ({})) {
    for (const endTime = this.now + durationMs; this.now < endTime;) {
      this.now += SAMPLE_INTERVAL_MS;
      if (this.#isPingPending || this.now % 1000 === 0) {
        const ownerAlive = this.now - this.ownerChangeTime > 2000;
        this.watchdog.handleSignalling(this.now, {
          ownerAlive,
          ownerNew: !ownerAlive,
          silenceReply: true,
          epoch: this.epoch,
        });
      }
      this.#isPingPending = false;
      const verdict = this.watchdog.checkSample({ ...REPORTS_ONLY, time: this.now, ...getSample(this.now) });
      if (verdict) this.firstVerdictTime ??= this.now;
      if (verdict && !verdict.isDeferred) this.hasRequestedRejoin = true;
    }
  }

  /** @param {number[]} active */
  receiveSpeakers(active) {
    this.recovery.handleSpeakers(this.now, { dominant: 2, active }, SELF);
  }

  followTakeover() {
    this.ownerChangeTime = this.now;
    this.watchdog.handleTakeover(this.now, ++this.epoch);
  }
}

// A mute is reported at once, and a pause after the hangover. Noise is forwarded and never listed.
for (const reportDelayMs of [0, 100, 500, undefined]) {
  for (const speechMs of [0, 50, 200, 1000]) {
    test(`a pause ${speechMs} ms after a takeover, reported after ${reportDelayMs} ms, causes no notice`, () => {
      const listener = new Listener();
      listener.receiveSpeakers([2]);
      listener.runFor(5000, () => SPEECH);
      listener.followTakeover();
      listener.receiveSpeakers(reportDelayMs === undefined ? [] : [2]);
      listener.runFor(speechMs, () => SPEECH);
      if (reportDelayMs !== undefined) {
        listener.runFor(reportDelayMs);
        listener.receiveSpeakers([]);
      }
      listener.runFor(8000);
      assert.equal(listener.firstVerdictTime, undefined);
    });
  }
}

// The list is incomplete until each silent microphone has sent its next comfort noise.
for (const [listDelayMs, expectedNoticeTime] of /** @type {const} */ ([
  [450, undefined],
  [1000, 5700],
])) {
  test(`a takeover in a silent room, whose list is complete after ${listDelayMs} ms, causes no rejoin`, () => {
    const listener = new Listener();
    listener.runFor(5000);
    listener.watchdog.handleJoined();
    listener.followTakeover();
    listener.watchdog.handleFailureAge(listener.now, 100);
    listener.recovery.handleSpeakers(listener.now, { dominant: 2, active: [], senderMissing: true }, SELF);
    listener.runFor(listDelayMs);
    listener.receiveSpeakers([]);
    listener.runFor(8000);
    assert.equal(listener.firstVerdictTime, expectedNoticeTime);
    assert.equal(listener.hasRequestedRejoin, false);
  });
}

test('a new session in a silent room is kept while its owner is new', () => {
  const listener = new Listener();
  listener.ownerChangeTime = 0;
  listener.runFor(8000);
  assert.equal(listener.firstVerdictTime, undefined);
});

test('a new owner that fails during a pause is reported within 1 s', () => {
  const listener = new Listener();
  listener.runFor(5000, () => SPEECH);
  listener.followTakeover();
  listener.runFor(200, () => SPEECH);
  listener.receiveSpeakers([]);
  listener.runFor(2000, () => ({ hasReceived: false }));
  assert.equal(listener.firstVerdictTime, 5900);
});

for (const [name, frameRate, expected] of /** @type {const} */ ([
  ['counts the pictures of the owner', 1, undefined],
  ['still expects its tiles', 0, 7550],
])) {
  test(`after a return from a standby the watchdog ${name}`, () => {
    const listener = new Listener();
    listener.recovery.handleTiles([{ memberId: 2, source: 'camera', slot: 0 }], 1e6);
    const getSample = (/** @type {number} */ frameCount) => ({
      hasReceivedMedia: true,
      pictures: [{ slot: 0, ssrc: 10, frameCount }],
    });
    listener.runFor(5000, getSample);
    listener.watchdog.handleTakeover(listener.now, 3);
    listener.watchdog.limitTakeoverEpoch(1);
    listener.watchdog.handleSignalling(listener.now, { ownerAlive: true, epoch: 1 });
    listener.runFor(8000, (time) => getSample(5000 + frameRate * time));
    assert.equal(listener.firstVerdictTime, expected);
  });
}
