/** @import { TestContext } from 'node:test' */
/** @import { Browser } from 'puppeteer-core' */
/** @import { ClientOptions } from './client.js' */
/** @import { Cluster } from './cluster.js' */
import assert from 'node:assert/strict';
import { Client } from './client.js';
import { waitUntil } from './process.js';

/** Promise 3. */
const MAX_AUDIO_GAP_MS = 1000;
const MAX_VIDEO_GAP_MS = 3000;
/**
 * A rejoin is needless unless a gap has reached this share of its limit. The SDK's margin, the intervals of the
 * beacons and the statistics, and the node's allowance for capture times take up to 730 ms of the audio limit.
 */
const MIN_GAP_SHARE = 0.25;
/** How late a busy page may send a request after the gap that caused it. */
const PAGE_DELAY_MS = 1000;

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
    const owner = await this.cluster.waitUntilProtected(this.room, this.clients.length);
    const faultTime = this.cluster.failProcess(owner, signal);
    return Promise.all(
      this.clients.map(async (client) => ({
        identity: client.identity,
        ...(await client.measureGaps(faultTime, this.getRemoteTiles(client))),
        requestCount: await client.page.evaluate(() => probe.rejoinTimes.length),
      })),
    );
  }

  /**
   * Fails the owner, and asserts that every client moves to the standby within promise 3's limits.
   * The fallback stream alone does not suffice.
   * @param {TestContext} context
   * @param {NodeJS.Signals} signal
   */
  async assertTakeover(context, signal) {
    for (const { identity, audioMs, videoMs, videoSlotMs, requestCount } of await this.failOwner(signal)) {
      const summary = `${signal}: ${identity}'s audio gap is ${audioMs} ms, video gap ${videoMs} ms (${videoSlotMs} ms in the video slot), after ${requestCount} rejoin requests`;
      context.diagnostic(summary);
      assert.ok(audioMs <= MAX_AUDIO_GAP_MS && videoSlotMs <= MAX_VIDEO_GAP_MS, summary);
    }
    await this.waitForMedia();
    await this.assertUninterrupted();
  }

  /**
   * Fails the owner of one client's section, in a room that has a section for each client. Asserts promise 3's limits
   * for that client, and for the others' pictures of it.
   * @param {NodeJS.Signals} signal
   * @param {number} index
   */
  async assertSectionTakeover(signal, index) {
    const owners = await this.cluster.waitForSections(this.room, this.clients.length);
    const [moved, faultTime] = [this.clients[index], this.cluster.failProcess(owners[index], signal)];
    const gaps = await moved.measureGaps(faultTime, this.getRemoteTiles(moved));
    assert.ok(gaps.audioMs <= MAX_AUDIO_GAP_MS && gaps.videoSlotMs <= MAX_VIDEO_GAP_MS, JSON.stringify(gaps));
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
      const frameTimes = await waitUntil(`${other.identity} shows ${moved.identity}`, async () => {
        const frames = await other.page.evaluate((tile) => probe.frames[tile], `${moved.identity}/camera`);
        return frames.some(({ time }) => time > endTime) ? frames.map(({ time }) => time) : undefined;
      });
      const videoMs = findLongestGap(frameTimes, faultTime, endTime);
      assert.ok(videoMs <= MAX_VIDEO_GAP_MS, `${other.identity}'s video gap is ${videoMs} ms`);
    }
  }

  /**
   * Asserts that each rejoin of `client`, even an ICE restart, followed a gap in what the page played.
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
      assert.ok(
        audioMs >= MIN_GAP_SHARE * MAX_AUDIO_GAP_MS || videoMs >= MIN_GAP_SHARE * MAX_VIDEO_GAP_MS,
        `${client.identity} rejoined after an audio gap of only ${audioMs} ms and a video gap of only ${videoMs} ms`,
      );
    }
  }

  /** Asserts that every client is connected, on its first peer connection, and has had no error or needless rejoin. */
  async assertUninterrupted() {
    for (const client of this.clients) {
      const isConnected = () => client.page.evaluate(() => probe.room.state === 'connected');
      await waitUntil(`${client.identity} is connected`, isConnected);
      assert.deepEqual(
        [...client.pageErrors, ...(await client.getEvents('error'))],
        [],
        `errors of ${client.identity}`,
      );
      const connectionCount = await client.page.evaluate(() => probe.connections.length);
      assert.equal(connectionCount, 1, `${client.identity} rejoined: ${await client.getEvents('reconnecting')}`);
      await this.assertNoNeedlessRejoin(client);
    }
  }
}
