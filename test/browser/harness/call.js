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
   * @param {ClientOptions} [options]
   */
  async addClient(browser, identity, options) {
    const client = await Client.open(
      browser,
      identity,
      await this.cluster.fetchMeetingLink(this.room, identity),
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
   * @param {TestContext} context
   * @param {NodeJS.Signals} signal
   */
  async assertTakeover(context, signal) {
    for (const { identity, audioMs, videoMs, requestCount } of await this.failOwner(signal)) {
      const summary = `${signal}: ${identity}'s audio gap is ${audioMs} ms, video gap ${videoMs} ms, after ${requestCount} rejoin requests`;
      context.diagnostic(summary);
      assert.ok(audioMs <= MAX_AUDIO_GAP_MS && videoMs <= MAX_VIDEO_GAP_MS, summary);
    }
    await this.waitForMedia();
    await this.assertUninterrupted();
  }

  /** Asserts that every client is connected, on its first peer connection, and has had no error. */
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
    }
  }
}
