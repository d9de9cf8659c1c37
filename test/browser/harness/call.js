/** @import { TestContext } from 'node:test' */
/** @import { Browser } from 'puppeteer-core' */
/** @import { ClientOptions } from './client.js' */
/** @import { Cluster } from './cluster.js' */
/** @typedef {{name: string, time: number, epoch: number}} Fault `epoch` is that of the failed owner. */
import assert from 'node:assert/strict';
import { Client } from './client.js';
import { assertWithinLimit, measureStall } from './stalls.js';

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
  waitForNewOwner(client, { time, epoch }) {
    return client.measureGaps(time, this.getRemoteTiles(client), epoch);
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
    assertWithinLimit(summary, faultTime, audioMs, MAX_AUDIO_GAP_MS);
    assertWithinLimit(summary, faultTime, videoSlotMs, MAX_VIDEO_GAP_MS);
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
    for (const other of this.clients.filter((client) => client !== moved))
      await this.assertVideoGaps(other, `${moved.identity}/camera`, faultTime, endTime, MAX_VIDEO_GAP_MS);
  }

  /**
   * Asserts that no gap of a tile that starts between `startTime` and `endTime` exceeds `limitMs`.
   * @param {Client} client
   * @param {string} tile "identity/source".
   * @param {number} startTime
   * @param {number} endTime
   * @param {number} limitMs
   */
  async assertVideoGaps(client, tile, startTime, endTime, limitMs) {
    const frameTimes = await client.waitUntil(`${client.identity} shows ${tile}`, async () => {
      const times = (await client.getFrames(tile, startTime)).map(({ time }) => time);
      return times.some((time) => time > endTime) ? times : undefined;
    });
    let gapTime = startTime;
    for (const time of frameTimes) {
      assertWithinLimit(`${client.identity}'s gap of ${tile}`, gapTime, time - gapTime, limitMs);
      if (time > endTime) return;
      gapTime = time;
    }
  }

  /**
   * Asserts that each rejoin of `client`, even an ICE restart, followed a gap in what the page played or in what its
   * link delivered. The host's stalls count as such a gap.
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
      const lagMs = (await client.link?.measureEvidenceLag(requestTime - PAGE_DELAY_MS, requestTime)) ?? 0;
      const stallMs = measureStall(requestTime - MAX_AUDIO_GAP_MS - PAGE_DELAY_MS, requestTime);
      assert.ok(
        audioMs + stallMs >= MIN_GAP_SHARE * MAX_AUDIO_GAP_MS ||
          videoMs + stallMs >= MIN_GAP_SHARE * MAX_VIDEO_GAP_MS ||
          lagMs + stallMs >= MIN_EVIDENCE_LAG_MS,
        `${client.identity} rejoined after gaps of only ${audioMs} ms in audio, ${videoMs} ms in video and ${lagMs} ms on its link, with ${stallMs} ms of the host's stalls`,
      );
    }
  }

  /** Asserts that every client is connected, and has had one peer connection, no error and no needless rejoin. */
  async assertUninterrupted() {
    for (const client of this.clients) {
      const isConnected = () => client.page.evaluate(() => probe.room.state === 'connected');
      await client.waitUntil(`${client.identity} is connected`, isConnected);
      await this.assertNoErrors(client);
      if ((await client.page.evaluate(() => probe.connections.length)) > 1)
        assert.fail(`${client.identity} replaced its peer connection; ${await client.describeState()}`);
      await this.assertNoNeedlessRejoin(client);
    }
  }

  /** @param {Client} client */
  async assertNoErrors(client) {
    assert.deepEqual(client.pageErrors, [], `exceptions of ${client.identity}`);
    assert.deepEqual(await client.getEvents('error'), [], `errors of ${client.identity}`);
  }
}
