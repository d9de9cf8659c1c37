/** @import { Scope } from './process.js' */
import { buildCommand, startProcess } from './process.js';

/** @typedef {[startMs: number, kbps: number][]} RateSteps */

/**
 * @typedef {object} LinkConditions
 * @property {RateSteps} [down] 100 Mbps by default, as is `up`.
 * @property {RateSteps} [up]
 * @property {number} [roundTripMs]
 * @property {number} [queueMs]
 * @property {number} [loss] The share of packets lost in each direction.
 */

/**
 * The link that a scenario file gives to the participant with `index` among those of `profile`.
 * @typedef {{scenario: string, seed: number, profile: string, index: number}} ProfileDraw
 */

/** One browser's emulated access link: a relay process in front of each server's media address. */
export class Link {
  /**
   * The relay's address for each server's, both as "ip:port".
   * @type {Record<string, string>}
   */
  addresses = {};
  roundTripMs = 0;
  #relay;

  /** @param {Scope} scope */
  constructor(scope) {
    this.#relay = startProcess(scope, buildCommand('test/browser/relay'), []);
  }

  /**
   * @param {Scope} scope
   * @param {string[]} serverAddresses
   * @param {LinkConditions | ProfileDraw} conditions
   */
  static async start(scope, serverAddresses, conditions) {
    const link = new Link(scope);
    await ('profile' in conditions ? link.#sendRequest({ draw: conditions }) : link.setConditions(conditions));
    for (const server of serverAddresses) link.addresses[server] = (await link.#sendRequest({ server })).address;
    return link;
  }

  /** @param {LinkConditions} conditions Their steps count from now. */
  async setConditions({ down = [[0, 100_000]], up = [[0, 100_000]], roundTripMs = 0, queueMs = 200, loss = 0 }) {
    const shared = { delayMs: roundTripMs / 2, queueMs, loss };
    this.roundTripMs = roundTripMs;
    await this.#sendRequest({ down: { ...shared, steps: down }, up: { ...shared, steps: up } });
  }

  /**
   * Returns the URL that reaches `url` through the link.
   * @param {string} url
   */
  async proxyUrl(url) {
    const { host } = new URL(url);
    return url.replace(host, (await this.#sendRequest({ tcpServer: host.replace('localhost', '127.0.0.1') })).address);
  }

  /**
   * Delays every copy of each received VP8 delta frame whose RTP timestamp leaves `remainder`.
   * @param {{modulus: number, remainder: number, delayMs: number}} filter
   */
  async delayFrames(filter) {
    await this.#sendRequest({ delay: filter });
  }

  /** Changes the address from which the servers see the browser, as a NAT or a new network does. */
  async rebind() {
    await this.#sendRequest({ rebind: true });
  }

  /**
   * Returns how far the link has held the browser's evidence of a working node behind the node's beacons, at most, in an
   * interval. That evidence is the latest beacon that has arrived, less the time without audio before its arrival.
   * @param {number} startTime
   * @param {number} endTime
   */
  async measureEvidenceLag(startTime, endTime) {
    /** @type {{beacons?: {entryTime: number, exitTime: number, audioTime: number}[]}} */
    const { beacons = [] } = await this.#sendRequest({ report: true });
    const delivered = beacons.filter(({ exitTime, audioTime }) => exitTime > 0 && audioTime > 0);
    const lags = beacons
      .filter(({ entryTime }) => entryTime >= startTime && entryTime <= endTime)
      .map((latest) => {
        const evidenceTimes = delivered
          .filter(({ exitTime }) => exitTime <= latest.entryTime)
          .map(({ entryTime, exitTime, audioTime }) => entryTime - (exitTime - audioTime));
        return evidenceTimes.length > 0 ? latest.entryTime - Math.max(...evidenceTimes) : 0;
      });
    return Math.max(0, ...lags);
  }

  /** @param {object} request */
  #sendRequest(request) {
    this.#relay.writeJson(request);
    return this.#relay.readJson();
  }
}
