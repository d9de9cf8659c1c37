// These tests run the MediaSupervisor in virtual time, with a node that sends speech, one tile and beacons.
/** @import { TestContext } from 'node:test' */
/** @import { Answer, Rejoin } from '../../web/sdk/protocol.js' */
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate as runPendingTasks } from 'node:timers/promises';
import { MediaSupervisor } from '../../web/sdk/media.js';
import { FakeConnection } from './fake-peer-connection.js';

const TICK_MS = 10;
/** A worker's clock has its own origin. */
const WORKER_START_MS = -12_345;
const RIGHTS = { publish: true, subscribe: true, data: true };
const TILE = /** @type {const} */ ({ memberId: 2, source: 'camera', slot: 0 });
const getSsrc = (/** @type {number} */ epoch, /** @type {number} */ offset) => 2 ** 28 + 128 * epoch + offset;
const formatCredentials = (/** @type {number} */ generation) => `a=ice-ufrag:u${generation}\r\na=ice-pwd:$&\r\n`;
const formatCandidate = (/** @type {number} */ port) => `a=candidate:1 1 udp 1 127.0.0.1 ${port} typ host\r\n`;
const formatSdp = (/** @type {number} */ generation, /** @type {number} */ epoch) =>
  `o=- 1 ${generation + epoch} IN\r\n${formatCredentials(generation)}m=audio\r\n${formatCandidate(epoch)}` +
  `m=audio\r\na=msid:beacon beacon\r\na=ssrc:${getSsrc(epoch, 15)} cname:beacon\r\n`;

/** @typedef {{hasWorker?: boolean, hasTransform?: boolean, isHidden?: boolean}} Environment */

/** @type {Record<string, Environment>} */
const ENVIRONMENTS = {
  'with beacons': {},
  'in a hidden tab': { isHidden: true },
  'without a worker': { hasWorker: false },
  'in a hidden tab without transforms': { isHidden: true, hasTransform: false },
};

class Listener {
  now = 0;
  /** What the node sends, and what of it arrives. */
  node = { epoch: 1, isSpeechSent: true, countsKeyframes: false, ageMs: 0 };
  path = { hasPackets: true, hasAudio: true, hasDeltaFrames: true, hasUndecodableFrames: false };
  reachesOwner = true;
  /** @type {{ownerAlive?: boolean, ownerDown?: boolean}} */
  ownerReport = { ownerAlive: true };
  /** How long the worker's messages wait for the page. */
  pageDelayMs = 0;
  /** @type {(Rejoin & {time: number})[]} */
  requests = [];
  /** @type {Answer[]} */
  answers = [];
  /** @type {string[]} */
  events = [];
  /** @type {(error: Error & {code: string}) => void} */
  handleError = (error) => assert.ifError(error);
  isWorkerTerminated = false;
  #generation = 1;
  /** @type {{time: number, run: () => void}[]} */
  #timers = [];
  /** @type {((message: object) => void) | undefined} */
  #postBeacon;
  expectedMessageCount = 0;
  supervisor = new MediaSupervisor({
    send: ({ answer }) => void (answer && this.answers.push(answer)),
    getSignalling: () => ({
      reachesOwner: this.reachesOwner,
      sendRejoin: (rejoin) => void this.requests.push({ ...rejoin, time: this.now }),
      probeGateway: () => {},
      redialIfStalled: () => {},
      dialIfGatewayIsSilent: () => {},
      expectMessage: () => void this.expectedMessageCount++,
    }),
    handleRejoinStart: (cause) => this.events.push(cause),
    handleRejoinEnd: () => this.events.push('end'),
    handleError: (error) => this.handleError(error),
    getLocalTrack: () => null,
    prepareConnection: async () => {},
    handleTakeover: () => {},
    handleReceivers: () => {},
    handleSample: () => {},
  });

  /**
   * Returns a listener that has played media for 5 s.
   * @param {TestContext} context
   * @param {Environment} environment
   */
  static async start(context, { hasWorker = true, hasTransform = true, isHidden = false } = {}) {
    const listener = new Listener();
    listener.#installGlobals(context, hasWorker, hasTransform, isHidden);
    const { supervisor } = listener;
    supervisor.handleMessage({ joined: { room: '', memberId: 1, rights: RIGHTS, resumeToken: '', rosterVersion: 1 } });
    supervisor.handleMessage({ slots: { tiles: [TILE], downlinkBitrate: 1e6 } });
    listener.setSpeech(true);
    const standby = { epoch: 2, addresses: ['127.0.0.1:2'] };
    supervisor.handleMessage({
      offer: { sessionId: 1, generation: 1, epoch: 1, sdp: formatSdp(1, 1), standby },
    });
    await listener.runFor(5000);
    assert.deepEqual(listener.requests, []);
    return listener;
  }

  get connection() {
    return /** @type {FakeConnection} */ (/** @type {unknown} */ (this.supervisor.connection));
  }

  /** @param {boolean} isSpeechSent */
  setSpeech(isSpeechSent) {
    this.node.isSpeechSent = isSpeechSent;
    this.supervisor.handleMessage({ speakers: { dominant: 2, active: isSpeechSent ? [2] : [] } });
  }

  followTakeover() {
    this.connection.remote.port = ++this.node.epoch;
    this.supervisor.handleMessage({ takeover: { epoch: this.node.epoch } });
  }

  receiveRestart() {
    const { epoch } = this.node;
    const generation = ++this.#generation;
    const sdp = formatCredentials(generation) + formatCandidate(epoch);
    this.supervisor.handleMessage({ offer: { sessionId: 1, generation, epoch, sdp, fragment: true } });
  }

  /**
   * Checks that the first request and its event came within `maxDelayMs`.
   * @param {string} expectedReason
   * @param {number} maxDelayMs
   */
  async assertRejoin(expectedReason, maxDelayMs, faultTime = this.now) {
    await this.runFor(faultTime + maxDelayMs - this.now);
    const [{ time, ...request } = { time: Infinity }] = this.requests;
    assert.deepEqual(request, { sessionId: 1, reason: expectedReason, keepSession: true });
    assert.ok(time - faultTime >= maxDelayMs / 2, `the request came after only ${time - faultTime} ms`);
    assert.deepEqual(this.events, [expectedReason]);
  }

  /** @param {number} durationMs */
  async runFor(durationMs) {
    for (const endTime = this.now + durationMs; this.now < endTime;) {
      this.now += TICK_MS;
      if (this.path.hasPackets) this.#receivePackets();
      if (this.now % 300 === 0) this.supervisor.handleMessage({ heartbeat: { rosterVersion: 1, ...this.ownerReport } });
      for (const timer of this.#timers.splice(0)) {
        if (timer.time <= this.now) timer.run();
        else this.#timers.push(timer);
      }
      await runPendingTasks();
    }
  }

  #receivePackets() {
    const { epoch, isSpeechSent, countsKeyframes, ageMs } = this.node;
    const { streams } = this.connection;
    const getStream = (/** @type {number} */ ssrc, /** @type {string} */ kind) =>
      (streams[ssrc] ??= {
        type: 'inbound-rtp',
        ssrc,
        kind,
        packetsReceived: 0,
        framesReceived: 0,
        framesDecoded: 0,
        keyFramesDecoded: 0,
      });
    if (isSpeechSent && this.path.hasAudio) {
      getStream(getSsrc(epoch, 1), 'audio').packetsReceived++;
      this.connection.audioSources = [{ source: getSsrc(epoch, 1) }];
    }
    const video = getStream(getSsrc(epoch, 16), 'video');
    if (this.path.hasDeltaFrames) video.framesDecoded++;
    if (this.path.hasDeltaFrames || this.path.hasUndecodableFrames) video.framesReceived++;
    // Firefox counts the keyframes that its decoder refuses.
    if (this.path.hasUndecodableFrames && this.now % 1000 === 0) video.keyFramesDecoded++;
    this.connection.bytesReceived++;
    if (this.now % 100 !== 0) return;
    const payload = Buffer.from(new ArrayBuffer(11));
    payload.writeUInt32BE(this.now);
    payload.writeUInt16BE(ageMs, 4);
    payload.writeUInt8(Number(isSpeechSent) | (Number(countsKeyframes) << 1), 8);
    this.#postBeacon?.({ ssrc: getSsrc(epoch, 15), payload: payload.buffer });
  }

  /** @type {(context: TestContext, hasWorker: boolean, hasTransform: boolean, isHidden: boolean) => void} */
  #installGlobals = (context, hasWorker, hasTransform, isHidden) => {
    const listener = this;
    class FakeWorker {
      onmessage = (/** @type {{data: unknown}} */ _) => {};
      constructor() {
        if (!hasWorker) throw new DOMException('', 'SecurityError');
        queueMicrotask(() => this.onmessage({ data: 'started' }));
      }
      postMessage = (/** @type {{timerId: number, delayMs: number}} */ { timerId, delayMs }) =>
        listener.#timers.push({ time: listener.now + delayMs, run: () => this.postEvent({ timerId }) });
      /** @param {object} event */
      postEvent(event) {
        const data = { ...event, workerTime: listener.now - WORKER_START_MS };
        if (!listener.pageDelayMs) return this.onmessage({ data });
        listener.#timers.push({ time: listener.now + listener.pageDelayMs, run: () => this.onmessage({ data }) });
      }
      terminate = () => (listener.isWorkerTerminated = true);
    }
    /** @type {(worker: FakeWorker, options: object) => void} */
    function FakeTransform(worker, options) {
      listener.#postBeacon = (message) => worker.postEvent({ ...options, ...message });
    }
    Object.assign(globalThis, {
      RTCPeerConnection: FakeConnection,
      Worker: FakeWorker,
      RTCRtpScriptTransform: hasTransform ? FakeTransform : undefined,
    });
    const timerStepMs = isHidden ? 1000 : 1;
    /** @type {(callback: Function, delayMs: number, ...values: unknown[]) => object} */
    const setPageTimer = (callback, delayMs, ...values) => {
      const time = Math.ceil((this.now + delayMs) / timerStepMs) * timerStepMs;
      const timer = { time, run: () => callback(...values) };
      this.#timers.push(timer);
      return timer;
    };
    context.mock.method(globalThis, 'setTimeout', setPageTimer);
    context.mock.method(globalThis, 'clearTimeout', (timer = {}) => Object.assign(timer, { run: () => {} }));
    // mock.method would record each of the many calls.
    performance.now = () => this.now;
    context.after(() => Reflect.deleteProperty(performance, 'now'));
  };
}

for (const [name, environment] of Object.entries(ENVIRONMENTS)) {
  test(`${name}, a silence is followed by a request within 1 s, although the owner is reported alive`, async (context) => {
    for (const phaseMs of [0, 30, 60, 90]) {
      const listener = await Listener.start(context, environment);
      await listener.runFor(phaseMs);
      listener.path.hasPackets = false;
      await listener.assertRejoin('media-silence', 950);
    }
  });
}

for (const [name, environment] of Object.entries(ENVIRONMENTS)) {
  test(`${name}, speech that a takeover does not restore is followed by a request within 1 s`, async (context) => {
    const listener = await Listener.start(context, environment);
    const faultTime = listener.now;
    listener.path.hasPackets = false;
    await listener.runFor(500);
    listener.followTakeover();
    Object.assign(listener.path, { hasPackets: true, hasAudio: false });
    await listener.assertRejoin('media-silence', 950, faultTime);
  });

  test(`${name}, a tile with only a still picture is followed by a request within 3 s`, async (context) => {
    const listener = await Listener.start(context, environment);
    const faultTime = listener.now;
    listener.followTakeover();
    listener.path.hasDeltaFrames = false;
    await listener.runFor(1000);
    Object.assign(listener.connection.streams[getSsrc(2, 16)], { framesDecoded: 1, keyFramesDecoded: 1 });
    await listener.assertRejoin('recovery-timeout', 2950, faultTime);
  });

  test(`${name}, a takeover causes no rejoin, whenever the speech ends`, async (context) => {
    for (const speechEndMs of [-3000, -100, 0, 250, 500, 1200]) {
      const listener = await Listener.start(context, environment);
      for (let elapsedMs = -3000; elapsedMs < 5000; elapsedMs += 50) {
        if (elapsedMs === speechEndMs) listener.setSpeech(false);
        if (elapsedMs === 400) listener.followTakeover();
        listener.path.hasPackets = elapsedMs < 0 || elapsedMs >= 400;
        await listener.runFor(50);
      }
      assert.deepEqual(listener.events, [], `the speech ends ${speechEndMs} ms after the failure`);
    }
  });

  test(`${name}, the supervisor samples on after a getStats request that never settles`, async (context) => {
    const listener = await Listener.start(context, environment);
    const { connection } = listener;
    const lostRequest = context.mock.method(connection, 'getStats', () => new Promise(() => {}), { times: 1 });
    const previousCount = connection.statsCount;
    await listener.runFor(5000);
    assert.equal(lostRequest.mock.callCount(), 1);
    assert.ok(connection.statsCount - previousCount >= 35, `${connection.statsCount - previousCount} samples in 5 s`);
    assert.deepEqual(listener.events, []);
  });

  test(`${name}, a takeover that takes 700 ms causes no rejoin`, async (context) => {
    const listener = await Listener.start(context, environment);
    listener.path.hasPackets = false;
    await listener.runFor(700 - TICK_MS);
    listener.followTakeover();
    listener.path.hasPackets = true;
    await listener.runFor(5000);
    assert.deepEqual(listener.events, []);
  });

  test(`${name}, a new owner that fails during a pause in speech is reported within 1 s`, async (context) => {
    const listener = await Listener.start(context, environment);
    listener.followTakeover();
    await listener.runFor(200);
    listener.setSpeech(false);
    listener.path.hasPackets = false;
    await listener.assertRejoin('media-silence', 950);
  });

  for (const isPlaying of [true, false]) {
    test(`${name}, the owner's tile ${isPlaying ? 'counts' : 'is expected'} after a return from a standby`, async (context) => {
      const listener = await Listener.start(context, environment);
      const faultTime = listener.now;
      listener.path.hasDeltaFrames = isPlaying;
      listener.connection.remote.port = 2;
      await listener.runFor(300);
      listener.connection.remote.port = 1;
      listener.receiveRestart();
      if (!isPlaying) return listener.assertRejoin('recovery-timeout', 2950, faultTime);
      await listener.runFor(8000);
      assert.deepEqual(listener.events, []);
    });
  }

  test(`${name}, a frozen tile of a degraded owner is followed by a request within 3 s`, async (context) => {
    const listener = await Listener.start(context, environment);
    const faultTime = listener.now;
    listener.path.hasDeltaFrames = false;
    await listener.runFor(600);
    listener.ownerReport = { ownerDown: true };
    await listener.assertRejoin('recovery-timeout', 2950, faultTime);
  });

  test(`${name}, an outage of the client's link keeps the session`, async (context) => {
    const listener = await Listener.start(context, environment);
    const { connection } = listener;
    listener.path.hasPackets = listener.reachesOwner = false;
    await listener.runFor(8000);
    // The browser selects a standby for a while, and returns to the owner.
    connection.remote.port = 2;
    listener.reachesOwner = true;
    await listener.runFor(300);
    listener.receiveRestart();
    connection.remote.port = 1;
    listener.path.hasPackets = true;
    await listener.runFor(8000);
    assert.deepEqual(listener.events, ['media-silence', 'end']);
    assert.ok(listener.requests.every(({ keepSession }) => keepSession));
    assert.equal(listener.connection, connection);
  });
}

test('a tile that plays while it is listed as paused counts only from the end of the pause', async (context) => {
  const listener = await Listener.start(context);
  listener.supervisor.handleMessage({ slots: { tiles: [{ ...TILE, paused: 'sender' }], downlinkBitrate: 1e6 } });
  await listener.runFor(1500);
  listener.supervisor.handleMessage({ slots: { tiles: [TILE], downlinkBitrate: 1e6 } });
  await listener.runFor(5000);
  assert.deepEqual(listener.events, []);
  listener.supervisor.handleMessage({ slots: { tiles: [{ ...TILE, paused: 'sender' }], downlinkBitrate: 1e6 } });
  await listener.assertRejoin('recovery-timeout', 2950);
});

test('a pause that is listed late counts from the last picture before it', async (context) => {
  const listener = await Listener.start(context);
  const faultTime = listener.now;
  listener.path.hasDeltaFrames = false;
  await listener.runFor(1200);
  listener.supervisor.handleMessage({ slots: { tiles: [{ ...TILE, paused: 'sender' }], downlinkBitrate: 1e6 } });
  listener.path.hasDeltaFrames = true;
  await listener.assertRejoin('recovery-timeout', 2950, faultTime);
});

test('a paused tile that plays in a slot that is not listed does not count', async (context) => {
  const listener = await Listener.start(context);
  listener.supervisor.handleMessage({
    slots: { tiles: [{ ...TILE, slot: 1, paused: 'sender' }], downlinkBitrate: 1e6 },
  });
  await listener.assertRejoin('recovery-timeout', 2950);
});

/** @param {Listener} listener */
async function assertRejoinDespiteOldMedia(listener) {
  const faultTime = listener.now;
  for (let ageMs = 100; ageMs <= 900; ageMs += 100) {
    listener.node.ageMs = ageMs;
    await listener.runFor(100);
  }
  await listener.assertRejoin('media-silence', 950, faultTime);
}

test('media that is older than the failure does not postpone the request', async (context) => {
  await assertRejoinDespiteOldMedia(await Listener.start(context));
});

test(
  'in a page that cannot read beacons, old media does not postpone the request',
  { todo: 'only the beacon gives the age of the media' },
  async (context) => assertRejoinDespiteOldMedia(await Listener.start(context, { hasTransform: false })),
);

test('statistics that take 1.5 s cause no rejoin, and do not delay one', async (context) => {
  const listener = await Listener.start(context);
  listener.connection.statsDelayMs = 1500;
  await listener.runFor(10_000);
  assert.deepEqual(listener.events, []);
  listener.path.hasPackets = false;
  await listener.assertRejoin('media-silence', 950);
});

test('a takeover causes no rejoin if the statistics lag behind the audio', async (context) => {
  const listener = await Listener.start(context);
  listener.path.hasPackets = false;
  await listener.runFor(400);
  listener.connection.statsDelayMs = 500;
  await listener.runFor(100);
  listener.followTakeover();
  listener.path.hasPackets = true;
  await listener.runFor(5000);
  assert.deepEqual(listener.events, []);
});

test('speech that starts while the statistics are 1.5 s late causes no rejoin', async (context) => {
  const listener = await Listener.start(context);
  listener.setSpeech(false);
  await listener.runFor(2000);
  listener.connection.statsDelayMs = 1500;
  await listener.runFor(300);
  listener.setSpeech(true);
  await listener.runFor(3000);
  assert.deepEqual(listener.events, []);
});

test('a page that handles the beacons 1.5 s late does not rejoin', async (context) => {
  const listener = await Listener.start(context);
  listener.pageDelayMs = 1500;
  await listener.runFor(10_000);
  assert.deepEqual(listener.events, []);
});

test(
  'a tile that freezes while data messages congest the downlink causes no rejoin',
  { todo: 'the client cannot tell that congestion from a node that loses packets' },
  async (context) => {
    const listener = await Listener.start(context);
    listener.path.hasDeltaFrames = false;
    for (let index = 0; index < 20; index++) {
      listener.supervisor.handleMessage({ fragment: { text: 'x'.repeat(4096) } });
      await listener.runFor(200);
    }
    assert.deepEqual(listener.events, []);
  },
);

test('a hidden tab without a worker rejoins only when packets stop', async (context) => {
  const listener = await Listener.start(context, { isHidden: true, hasWorker: false });
  listener.path.hasPackets = false;
  await listener.assertRejoin('media-silence', 2000);
});

test('an ICE restart is completed from the first offer, and answered with credentials only', async (context) => {
  const listener = await Listener.start(context);
  listener.node.epoch = 3;
  listener.receiveRestart();
  listener.supervisor.handleMessage({ offer: { sessionId: 1, generation: 2, epoch: 3, sdp: '' } });
  await listener.runFor(100);
  assert.deepEqual(listener.connection.remoteSdps, [formatSdp(1, 1), formatSdp(2, 3)]);
  const expected = { sessionId: 1, generation: 2, sdp: 'a=ice-ufrag:client\r\na=ice-pwd:secret\r\n' };
  assert.deepEqual(listener.answers.slice(1), [expected, expected]);
});

test('an ICE restart that restores nothing is followed by a new session', async (context) => {
  const listener = await Listener.start(context);
  listener.path.hasPackets = false;
  await listener.runFor(1000);
  // The owner answers each repetition of the request.
  for (const durationMs of [1000, 1000, 1100]) {
    listener.receiveRestart();
    await listener.runFor(durationMs);
  }
  assert.equal(listener.requests.at(-1)?.keepSession, false);
  listener.supervisor.handleMessage({ offer: { sessionId: 2, generation: 1, epoch: 1, sdp: formatSdp(1, 1) } });
  listener.path.hasPackets = true;
  await listener.runFor(5000);
  assert.deepEqual(listener.events, ['media-silence', 'end']);
});

test('an outage of the uplink during a rejoin keeps the session', async (context) => {
  const listener = await Listener.start(context);
  listener.path.hasPackets = false;
  await listener.runFor(1000);
  listener.receiveRestart();
  // Heartbeats still arrive, and no further request does.
  await listener.runFor(20_000);
  assert.ok(listener.requests.every(({ keepSession }) => keepSession));
  listener.path.hasPackets = true;
  listener.receiveRestart();
  await listener.runFor(500);
  assert.deepEqual(listener.events, ['media-silence', 'end']);
});

test('a failed peer connection is replaced at once, without an ICE restart', async (context) => {
  const listener = await Listener.start(context);
  listener.connection.connectionState = 'failed';
  listener.connection.dispatchEvent(new Event('connectionstatechange'));
  assert.deepEqual(listener.requests, [{ sessionId: 1, reason: 'connect-failure', keepSession: false, time: 5000 }]);
  // Firefox still receives after a restart, but sends nothing.
  listener.receiveRestart();
  await listener.runFor(3000);
  assert.deepEqual(listener.events, ['connect-failure']);
  assert.ok(listener.requests.every(({ keepSession }) => !keepSession));
});

test('Chromium keeps a peer connection that has failed during an outage', async (context) => {
  const listener = await Listener.start(context);
  const descriptor = Object.getOwnPropertyDescriptor(globalThis, 'navigator');
  Object.defineProperty(globalThis, 'navigator', { value: { userAgent: 'Chrome/140' }, configurable: true });
  context.after(() => Object.defineProperty(globalThis, 'navigator', descriptor ?? { value: undefined }));
  listener.path.hasPackets = false;
  await listener.runFor(18_000);
  listener.connection.connectionState = 'failed';
  listener.connection.dispatchEvent(new Event('connectionstatechange'));
  assert.deepEqual(new Set(listener.requests.map(({ keepSession }) => keepSession)), new Set([true]));
});

test('closing stops the worker and every request', async (context) => {
  const listener = await Listener.start(context);
  listener.supervisor.close();
  listener.path.hasPackets = false;
  await listener.runFor(5000);
  assert.ok(listener.isWorkerTerminated);
  assert.deepEqual(listener.requests, []);
});

test('a keyframe confirms its tile while the beacon says that no frame has followed it', async (context) => {
  const listener = await Listener.start(context, {});
  listener.followTakeover();
  listener.path.hasDeltaFrames = false;
  listener.node.countsKeyframes = true;
  await listener.runFor(2000);
  Object.assign(listener.connection.streams[getSsrc(2, 16)], { framesDecoded: 1, keyFramesDecoded: 1 });
  const keyframeTime = listener.now;
  await listener.runFor(2000);
  assert.deepEqual(listener.events, []);
  await listener.assertRejoin('recovery-timeout', 2950, keyframeTime);
});

test('sessions that do not connect cause one error', async (context) => {
  const listener = await Listener.start(context);
  /** @type {string[]} */
  const errorCodes = [];
  listener.handleError = ({ code }) => errorCodes.push(code);
  // No further connection reports its state or its tracks.
  context.mock.method(FakeConnection.prototype, 'dispatchEvent', () => true);
  for (const [index, expectedCodes] of [[], [], ['media-unreachable'], ['media-unreachable']].entries()) {
    const offer = { sessionId: 2 + index, generation: 1, epoch: 1, sdp: formatSdp(1, 1) };
    listener.supervisor.handleMessage({ offer });
    assert.deepEqual(errorCodes, expectedCodes);
    await listener.runFor(3000);
  }
});

/**
 * Returns a listener that has completed one rejoin for a tile whose frames arrive and do not decode.
 * @param {TestContext} context
 * @param {Environment} environment
 */
async function startUndecodableTile(context, environment = {}) {
  const listener = await Listener.start(context, environment);
  Object.assign(listener.path, { hasDeltaFrames: false, hasUndecodableFrames: true });
  await listener.assertRejoin('recovery-timeout', 3000);
  listener.receiveRestart();
  await listener.runFor(10_000);
  assert.deepEqual([listener.requests.splice(0).length, listener.events.splice(0)], [1, ['recovery-timeout', 'end']]);
  return listener;
}

for (const [name, environment] of Object.entries(ENVIRONMENTS)) {
  test(`${name}, undecodable video causes one rejoin, and another when its frames stop`, async (context) => {
    const listener = await startUndecodableTile(context, environment);
    listener.path.hasUndecodableFrames = false;
    await listener.assertRejoin('recovery-timeout', 3000);
  });
}

test('undecodable video causes a further rejoin after a takeover', async (context) => {
  const listener = await startUndecodableTile(context);
  listener.followTakeover();
  await listener.assertRejoin('recovery-timeout', 3000);
});

test('undecodable video causes a further rejoin after it has played', async (context) => {
  const listener = await startUndecodableTile(context);
  listener.path.hasDeltaFrames = true;
  await listener.runFor(500);
  listener.path.hasDeltaFrames = false;
  await listener.assertRejoin('recovery-timeout', 3000);
});

test('undecodable video causes no further rejoin for a sample between the two counts of a keyframe', async (context) => {
  const listener = await startUndecodableTile(context);
  const video = listener.connection.streams[getSsrc(1, 16)];
  // Firefox increments keyFramesDecoded first, which the listener does every second.
  await listener.runFor(1500 - (listener.now % 1000));
  video.framesDecoded++;
  await listener.runFor(10_000);
  assert.deepEqual([listener.requests, listener.events], [[], []]);
});

test('a subscription and the first beacon of a new owner each expect a message from the gateway', async (context) => {
  const listener = await Listener.start(context, {});
  assert.equal(listener.expectedMessageCount, 0);
  listener.followTakeover();
  await listener.runFor(500);
  assert.equal(listener.expectedMessageCount, 1);
  listener.supervisor.handleSubscription();
  assert.equal(listener.expectedMessageCount, 2);
});
