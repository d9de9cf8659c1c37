/** @import { Browser, Page } from 'puppeteer-core' */
/** @import { Link } from './link.js' */
import { openPage, SMALL_CAMERA } from './browsers.js';
import { installProbe, recordPlayback, recordRoomEvents } from './probe.js';
import { waitUntil } from './process.js';

/**
 * @typedef {object} ClientOptions
 * @property {Link} [link]
 * @property {string} [codec]
 * @property {{height: number, frameRate: number}} [camera]
 * @property {{width: number, height: number}} [viewport]
 * @property {('microphone' | 'camera')[]} [sources] Both by default.
 */

/** One participant: the meeting page in its own browser window. */
export class Client {
  /**
   * The page's uncaught exceptions.
   * @type {string[]}
   */
  pageErrors = [];
  /** @type {Link | undefined} */
  link;
  #sources;

  /**
   * @param {string} identity
   * @param {Page} page
   * @param {('microphone' | 'camera')[]} sources
   */
  constructor(identity, page, sources) {
    this.identity = identity;
    this.page = page;
    this.#sources = sources;
    page.on('pageerror', (error) => this.pageErrors.push(String(error)));
  }

  /**
   * Opens a page, with the probe installed.
   * @param {Browser} browser
   * @param {string} identity
   * @param {string} url
   * @param {ClientOptions} [options]
   */
  static async open(browser, identity, url, options = {}) {
    const {
      link,
      camera = SMALL_CAMERA,
      viewport = { width: 1024, height: 700 },
      sources = ['microphone', 'camera'],
    } = options;
    const page = await openPage(await browser.createBrowserContext());
    const client = new Client(identity, page, sources);
    client.link = link;
    await page.setViewport(viewport);
    await page.evaluateOnNewDocument(installProbe, {
      camera,
      addresses: link?.addresses ?? {},
      signallingDelayMs: (link?.roundTripMs ?? 0) / 2,
    });
    await page.evaluateOnNewDocument(
      (disabledSources) => disabledSources.forEach((source) => (localStorage[source] ??= 'off')),
      ['microphone', 'camera'].filter((source) => !sources.some((enabled) => enabled === source)),
    );
    await page.goto(options.codec ? `${url}&codec=${options.codec}` : url);
    return client;
  }

  /** Waits until the pre-join screen has opened the devices, and starts recording. */
  async waitForPreview() {
    await this.page.evaluate(recordRoomEvents);
    await this.page.evaluate(recordPlayback);
    for (const source of this.#sources)
      await this.page.waitForSelector(`#prejoin [data-source=${source}][aria-pressed=true][aria-busy=false]`);
  }

  /** Joins from the pre-join screen. */
  async join() {
    await this.waitForPreview();
    await this.page.click('#join-button');
    await this.page.waitForSelector('#call:not([hidden])');
    return this;
  }

  /**
   * Is `waitUntil`, with the page's recent history in its error.
   * @template T
   * @param {string} description
   * @param {() => T | Promise<T>} getValue
   */
  waitUntil(description, getValue) {
    return waitUntil(description, getValue).catch(async (cause) => {
      throw new Error(`${cause.message}; ${await this.describeState().catch(String)}`, { cause });
    });
  }

  /** Returns the page's latest connection events, tiles and frames, with their ages in milliseconds. */
  async describeState() {
    const state = await this.page.evaluate(() => ({
      connections: probe.connections.map(({ connectionState }) => connectionState),
      events: probe.events
        .filter(({ name }) => /^(reconnect|disconnected|error|takeover)/.test(name))
        .slice(-8)
        .map(({ time, name, detail }) => `${name} ${detail} ${Date.now() - time}`),
      tiles: probe.tiles,
      downlinkBitrate: probe.downlinkBitrate,
      frames: Object.entries(probe.frames).flatMap(([tile, frames]) =>
        frames.slice(-1).map(({ time, height }) => `${tile} ${height}p ${Date.now() - time}`),
      ),
    }));
    return `state of ${this.identity}: ${JSON.stringify(state)}`;
  }

  /** Holds the offers to the page and its rejoin requests, so that only a takeover can restore its media. */
  withholdNegotiation() {
    return this.page.evaluate(() => void (probe.withheldNegotiation = []));
  }

  /** Delivers what `withholdNegotiation` has held since `startTime`, and discards the rest. */
  releaseNegotiation(startTime = 0) {
    return this.page.evaluate((start) => {
      const messages = probe.withheldNegotiation ?? [];
      probe.withheldNegotiation = undefined;
      for (const { time, action } of messages) if (time >= start) action();
    }, startTime);
  }

  /**
   * Returns the details of the room's events with one name.
   * @param {string} name
   */
  async getEvents(name) {
    return (await this.page.evaluate(() => probe.events))
      .filter((event) => event.name === name)
      .map(({ detail }) => detail);
  }

  /**
   * Returns the frames that a tile has presented since a time.
   * @param {string} tile "identity/source".
   * @param {number} startTime
   */
  getFrames(tile, startTime) {
    return this.page.evaluate(
      (key, start) => (probe.frames[key] ?? []).filter(({ time }) => time >= start),
      tile,
      startTime,
    );
  }

  /**
   * Returns the current peer connection's statistics of one type.
   * @param {string} type
   * @returns {Promise<Record<string, any>[]>}
   */
  getStats(type) {
    return this.page.evaluate(async (expectedType) => {
      const report = await probe.room.getStats();
      return [...(report?.values() ?? [])].filter((stats) => stats.type === expectedType);
    }, type);
  }

  /**
   * Waits until a tile has presented ten consecutive frames whose height satisfies a condition.
   * @param {string} tile "identity/source".
   * @param {(height: number) => boolean} [isExpectedHeight]
   */
  async waitForVideo(tile, isExpectedHeight = () => true) {
    const startTime = Date.now();
    await this.waitUntil(`${this.identity} plays ${tile} with ${isExpectedHeight}`, async () => {
      const frames = (await this.getFrames(tile, startTime)).slice(-10);
      return frames.length === 10 && frames.every(({ height }) => isExpectedHeight(height));
    });
  }

  /**
   * Waits until `streamCount` audio streams each decode half a second of sound.
   * @param {number} streamCount
   */
  async waitForAudio(streamCount) {
    const getStreams = async () => (await this.getStats('inbound-rtp')).filter(({ kind }) => kind === 'audio');
    /** @param {Record<string, any> | undefined} stream */
    const countDecodedSamples = (stream) => (stream?.totalSamplesReceived ?? 0) - (stream?.concealedSamples ?? 0);
    const initialStreams = await getStreams();
    await this.waitUntil(`${this.identity} hears ${streamCount} streams`, async () => {
      const audibleStreams = (await getStreams()).filter((stream) => {
        const initial = initialStreams.find(({ ssrc }) => ssrc === stream.ssrc);
        return countDecodedSamples(stream) - countDecodedSamples(initial) > 24_000 && stream.audioLevel > 0.01;
      });
      return audibleStreams.length >= streamCount;
    });
  }

  /**
   * Returns the time from a node failure until audio plays, and until every tile has presented a frame,
   * from the next owner. Each owner sends on its own SSRCs, so buffered media does not count.
   * `videoSlotMs` ignores the fallback stream.
   * @param {number} faultTime
   * @param {string[]} tiles
   * @param {number} [failedEpoch] By default, the latest that has played before `faultTime`.
   */
  measureGaps(faultTime, tiles, failedEpoch) {
    return this.waitUntil(`${this.identity} plays media of the new owner`, () =>
      this.page.evaluate(
        (start, keys, epoch) => {
          // The inverse of profile.Epoch's SSRC functions.
          const getEpoch = (/** @type {number} */ ssrc) => Math.floor((ssrc - 2 ** 28) / 128);
          const audio = Object.entries(probe.firstAudioTimes).map(([ssrc, time]) => ({ ssrc: Number(ssrc), time }));
          const oldEpoch =
            epoch ?? Math.max(...audio.filter(({ time }) => time < start).map(({ ssrc }) => getEpoch(ssrc)));
          const getGap = (/** @type {{ssrc: number, time: number}[]} */ samples) =>
            Math.min(...samples.filter(({ ssrc }) => getEpoch(ssrc) > oldEpoch).map(({ time }) => time - start));
          const tiles = keys.map((key) => probe.frames[key] ?? []);
          const gaps = {
            audioMs: getGap(audio),
            videoMs: Math.max(...tiles.map(getGap)),
            videoSlotMs: Math.max(
              ...tiles.map((frames) =>
                getGap(frames.map(({ time, videoSlotSsrc }) => ({ time, ssrc: videoSlotSsrc }))),
              ),
            ),
          };
          return Object.values(gaps).every((gapMs) => gapMs < Infinity) ? gaps : undefined;
        },
        faultTime,
        tiles,
        failedEpoch,
      ),
    );
  }
}
