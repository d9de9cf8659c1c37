/** @import { TestContext } from 'node:test' */
/** @import { Browser } from 'puppeteer-core' */
/** @import { ClientOptions } from './client.js' */
/** @import { Cluster } from './cluster.js' */
/** @typedef {{name: string, time: number, epoch: number}} Fault `epoch` is that of the failed owner. */
import assert from 'node:assert/strict';
import { setTimeout as sleep } from 'node:timers/promises';
import { Client } from './client.js';
import { assertCausedByStall, MAJOR_STALL, MINOR_STALL } from './stalls.js';

/** Promise 3. */
const MAX_AUDIO_GAP_MS = 1000;
const MAX_VIDEO_GAP_MS = 3000;
/**
 * A rejoin is needless unless a gap has reached this share of its limit. The SDK's margin, the intervals of the
 * beacons and the statistics, and the node's allowance for capture times take up to 730 ms of the audio limit.
 */
const MIN_GAP_SHARE = 0.25;
/**
 * Nor is one needless whose link has withheld the node's evidence for this long: the client must then ask, although its
 * jitter buffer may still play. The node's and the page's sampling take up to 400 ms of the SDK's 900.
 */
const MIN_EVIDENCE_LAG_MS = 500;
/** How late a busy page may send a request after the gap that caused it. */
const PAGE_DELAY_MS = 1000;
/** After this time a takeover counts as failed, and the client may negotiate. */
const TAKEOVER_TIMEOUT_MS = 15_000;

/**
 * Returns the longest interval between `startTime` and `endTime` that contains none of `times`.
 * @param {number[]} times In ascending order.
 * @param {number} startTime
 * @param {number} endTime
 */
function findLongestGap(times, startTime, endTime) {
  const edges = [startTime, ...times.filter((time) => time > startTime && time < endTime), endTime];
  return Math.max(...edges.slice(1).map((time, index) => time - edges[index]));
}

/** The clients of one room. */
export class Call {
  room = 'standup';
  /** @type {Client[]} */
  clients = [];
  /** The video sources that every client publishes. */
  sources = ['camera'];

  /** @param {Cluster} cluster */
  constructor(cluster) {
    this.cluster = cluster;
  }

  /**
   * @param {Browser} browser
   * @param {string} identity
   * @param {ClientOptions & {region?: string}} [options]
   */
  async addClient(browser, identity, options) {
    const client = await Client.open(
      browser,
      identity,
      await this.cluster.fetchMeetingLink(this.room, identity, identity, options?.region),
      options,
    );
    this.clients.push(client);
    return client.join();
  }

  /** @param {Client} receiver */
  getRemoteTiles(receiver) {
    return this.clients
      .filter((client) => client !== receiver)
      .flatMap(({ identity }) => this.sources.map((source) => `${identity}/${source}`));
  }

  /** Waits until every client sees and hears every other. */
  async waitForMedia() {
    await Promise.all(
      this.clients.flatMap((client) => [
        client.waitForAudio(this.clients.length - 1),
        ...this.getRemoteTiles(client).map((tile) => client.waitForVideo(tile)),
      ]),
    );
  }

  /**
   * Fails the room's owner once every client is protected, and returns each client's gaps.
   * @param {NodeJS.Signals} signal
   */
  async failOwner(signal) {
    const owner = await this.waitUntilProtected();
    const faultTime = this.cluster.failProcess(owner, signal);
    return Promise.all(
      this.clients.map(async (client) => ({
        identity: client.identity,
        ...(await client.measureGaps(faultTime, this.getRemoteTiles(client), owner.epoch)),
        requestCount: await client.page.evaluate(() => probe.rejoinTimes.length),
      })),
    );
  }

  /**
   * Fails the owner, and asserts that every client moves to a standby without a negotiation.
   * @param {TestContext} context
   * @param {NodeJS.Signals} signal
   */
  async assertTakeover(context, signal) {
    const owner = await this.waitUntilProtected();
    await this.withholdNegotiation();
    const fault = { name: signal, time: this.cluster.failProcess(owner, signal), epoch: owner.epoch };
    await Promise.all(this.clients.map((client) => this.assertRecovery(context, client, fault)));
    await this.waitForMedia();
    await this.assertUninterrupted();
  }

  /** Waits until every client is protected, and returns the owner. */
  waitUntilProtected() {
    return this.cluster.waitUntilProtected(this.room, this.clients.length);
  }

  withholdNegotiation() {
    return Promise.all(this.clients.map((client) => client.withholdNegotiation()));
  }

  /**
   * Asserts that `client` plays the media of a new owner while its negotiation is withheld, and returns its gaps.
   * @param {Client} client
   * @param {Fault} fault
   */
  async waitForNewOwner(client, { name, time, epoch }) {
    const gaps = client.measureGaps(time, this.getRemoteTiles(client), epoch);
    if (await Promise.race([gaps, sleep(TAKEOVER_TIMEOUT_MS, false, { ref: false })])) return gaps;
    gaps.catch(() => {}); // The assertion may end the test first.
    const message = `${name}: no takeover has restored the media; ${await client.describeState()}`;
    // A longer lookback would include the stalls of the joins.
    const threshold = { ...MAJOR_STALL, lookbackMs: MINOR_STALL.lookbackMs };
    await assertCausedByStall(this.clients, threshold, message, time, time + MAX_VIDEO_GAP_MS);
    await client.releaseNegotiation();
    return gaps;
  }

  /**
   * Is `waitForNewOwner`, and also releases the negotiation and asserts promise 3's limits.
   * The fallback stream alone does not suffice.
   * @param {TestContext} context
   * @param {Client} client
   * @param {Fault} fault
   */
  async assertRecovery(context, client, fault) {
    const { name: faultName, time: faultTime } = fault;
    const { audioMs, videoMs, videoSlotMs } = await this.waitForNewOwner(client, fault);
    await client.releaseNegotiation();
    const requestCount = await client.page.evaluate(() => probe.rejoinTimes.length);
    const summary = `${faultName}: ${client.identity}'s audio gap is ${audioMs} ms, video gap ${videoMs} ms (${videoSlotMs} ms in the video slot), after ${requestCount} rejoin requests`;
    context.diagnostic(summary);
    if (audioMs > MAX_AUDIO_GAP_MS) await this.assertDelayedByStall(summary, faultTime, faultTime + MAX_AUDIO_GAP_MS);
    if (videoSlotMs > MAX_VIDEO_GAP_MS)
      await this.assertDelayedByStall(summary, faultTime, faultTime + MAX_VIDEO_GAP_MS);
  }

  /**
   * Fails with `message` unless the host has stalled in an interval or shortly before it.
   * @param {string} message
   * @param {number} startTime
   * @param {number} [endTime]
   */
  assertDelayedByStall(message, startTime, endTime) {
    return assertCausedByStall(this.clients, MINOR_STALL, message, startTime, endTime);
  }

  /**
   * Fails the owner of one client's section, in a room that has a section for each client. Asserts promise 3's limits
   * for that client, and for the others' pictures of it.
   * @param {TestContext} context
   * @param {NodeJS.Signals} signal
   * @param {number} index
   */
  async assertSectionTakeover(context, signal, index) {
    const owners = await this.cluster.waitForSections(this.room, this.clients.length);
    const moved = this.clients[index];
    await moved.withholdNegotiation();
    const faultTime = this.cluster.failProcess(owners[index], signal);
    await this.assertRecovery(context, moved, { name: signal, time: faultTime, epoch: owners[index].epoch });
    await this.assertOthersShow(moved, faultTime);
    await this.waitForMedia();
    await this.assertUninterrupted();
  }

  /**
   * Asserts promise 3's limit for the other clients' pictures of `moved`, whose section has failed at `faultTime`.
   * @param {Client} moved
   * @param {number} faultTime
   */
  async assertOthersShow(moved, faultTime) {
    const endTime = faultTime + MAX_VIDEO_GAP_MS + PAGE_DELAY_MS;
    for (const other of this.clients.filter((client) => client !== moved)) {
      const frameTimes = await other.waitUntil(`${other.identity} shows ${moved.identity}`, async () => {
        const frames = await other.page.evaluate((tile) => probe.frames[tile], `${moved.identity}/camera`);
        return frames.some(({ time }) => time > endTime) ? frames.map(({ time }) => time) : undefined;
      });
      const videoMs = findLongestGap(frameTimes, faultTime, endTime);
      if (videoMs > MAX_VIDEO_GAP_MS)
        await this.assertDelayedByStall(`${other.identity}'s video gap is ${videoMs} ms`, faultTime, endTime);
    }
  }

  /**
   * Asserts that each rejoin of `client`, even an ICE restart, followed a gap in what the page played or in what its
   * link delivered, or a stall.
   * @param {Client} client
   */
  async assertNoNeedlessRejoin(client) {
    const { rejoinTimes, events, audioTimes, frames } = await client.page.evaluate(() => {
      const { rejoinTimes, events, audioTimes, frames } = probe;
      return { rejoinTimes, events, audioTimes, frames };
    });
    const tileTimes = this.getRemoteTiles(client)
      .filter((tile) => frames[tile])
      .map((tile) => frames[tile].map(({ time }) => time));
    // A request is repeated until its rejoin ends.
    const firstRequestTimes = rejoinTimes.filter(
      (requestTime, index) =>
        index === 0 ||
        events.some(({ name, time }) => name === 'reconnected' && time > rejoinTimes[index - 1] && time < requestTime),
    );
    for (const requestTime of firstRequestTimes) {
      const audioMs = findLongestGap(audioTimes, requestTime - MAX_AUDIO_GAP_MS - PAGE_DELAY_MS, requestTime);
      const videoMs = Math.max(
        0,
        ...tileTimes.map((times) => findLongestGap(times, requestTime - MAX_VIDEO_GAP_MS - PAGE_DELAY_MS, requestTime)),
      );
      if (audioMs >= MIN_GAP_SHARE * MAX_AUDIO_GAP_MS || videoMs >= MIN_GAP_SHARE * MAX_VIDEO_GAP_MS) continue;
      const lagMs = (await client.link?.measureEvidenceLag(requestTime - PAGE_DELAY_MS, requestTime)) ?? 0;
      if (lagMs >= MIN_EVIDENCE_LAG_MS) continue;
      const message = `${client.identity} rejoined after gaps of only ${audioMs} ms in audio, ${videoMs} ms in video and ${lagMs} ms on its link`;
      await this.assertDelayedByStall(message, requestTime - MAX_VIDEO_GAP_MS, requestTime);
    }
  }

  /**
   * Asserts that every client is connected, and has had no error. Only a stall may have caused a needless rejoin, and
   * only a major one a second peer connection.
   */
  async assertUninterrupted() {
    for (const client of this.clients) {
      const isConnected = () => client.page.evaluate(() => probe.room.state === 'connected');
      await client.waitUntil(`${client.identity} is connected`, isConnected);
      await this.assertNoErrors(client);
      for (const time of await client.page.evaluate(() => probe.connectionTimes.slice(1))) {
        const message = `${client.identity} replaced its peer connection; ${await client.describeState()}`;
        await assertCausedByStall(this.clients, MAJOR_STALL, message, time);
      }
      await this.assertNoNeedlessRejoin(client);
    }
  }

  /**
   * Asserts that `client` has had no error, except that a major stall has kept its session from connecting in time.
   * @param {Client} client
   */
  async assertNoErrors(client) {
    assert.deepEqual(client.pageErrors, [], `exceptions of ${client.identity}`);
    for (const { name, detail, time } of await client.page.evaluate(() => probe.events)) {
      if (name !== 'error') continue;
      const message = `${client.identity} had the error "${detail}"`;
      assert.match(detail, /no media session has connected/, message);
      await assertCausedByStall(this.clients, MAJOR_STALL, message, time);
    }
  }
}
