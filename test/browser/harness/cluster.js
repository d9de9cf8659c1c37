/** @import { Scope } from './process.js' */
import { buildCommand, startProcess, waitUntil } from './process.js';

/** @typedef {{name: string, role: string, region?: string, pid: number, address: string, statusUrl: string, url?: string, mediaAddress?: string}} ClusterProcess */
/** @typedef {{Name: string, Section?: number, Epoch: number, ProtectedCount: number}} RoomStatus */

/** A `steadycall dev` cluster of real processes. */
export class Cluster {
  joinUrl = '';
  adminToken = '';
  tokenKeyFile = '';
  /** @type {string[]} */
  gatewayUrls = [];
  /**
   * The processes that have not been failed.
   * @type {ClusterProcess[]}
   */
  processes = [];

  /**
   * @param {Scope} scope
   * @param {string[]} flags
   */
  static async start(scope, ...flags) {
    const description = await startProcess(scope, buildCommand('cmd/steadycall'), [
      'dev',
      '--json',
      ...flags,
    ]).readJson();
    return /** @type {Cluster} */ (Object.assign(new Cluster(), description));
  }

  get mediaAddresses() {
    return this.processes.flatMap(({ mediaAddress }) => mediaAddress ?? []);
  }

  /**
   * @param {string} room
   * @param {string} identity
   * @param {string} [name]
   * @param {string} [region]
   * @param {boolean} [isHost]
   */
  async fetchMeetingLink(room, identity, name = identity, region = '', isHost = false) {
    const query = new URLSearchParams({ room, identity, name, region, host: String(isHost) });
    const url = `${this.joinUrl.split('?')[0]}?${query}`;
    return String((await fetch(url, { redirect: 'manual' })).headers.get('location'));
  }

  /**
   * @param {string} room
   * @param {string} identity
   */
  async fetchToken(room, identity) {
    return String(new URLSearchParams((await this.fetchMeetingLink(room, identity)).split('#')[1]).get('token'));
  }

  /**
   * Waits until `memberCount` members of a room are connected to its standby, and returns the owner.
   * @param {string} room
   * @param {number} memberCount
   */
  waitUntilProtected(room, memberCount) {
    return waitUntil(`${memberCount} members of room ${room} are protected`, async () => {
      for (const node of this.processes.filter(({ role }) => role === 'sfu')) {
        if ((await this.#fetchRoom(node, room))?.ProtectedCount === memberCount) return node;
      }
      return undefined;
    });
  }

  /**
   * Waits until each of the `sectionCount` sections of a room has a protected member, and returns their owners.
   * @param {string} room
   * @param {number} sectionCount
   */
  waitForSections(room, sectionCount) {
    return waitUntil(`${sectionCount} sections of room ${room} are protected`, async () => {
      const owners = [];
      for (let section = 0; section < sectionCount; section++) {
        for (const node of this.processes.filter(({ role }) => role === 'sfu')) {
          if ((await this.#fetchRoom(node, room, 'OwnedRooms', section))?.ProtectedCount) owners.push(node);
        }
      }
      return owners.length === sectionCount ? owners : undefined;
    });
  }

  /**
   * Waits until both standbys of a room reach `memberCount` members, and returns them, first rank first.
   * @param {string} room
   * @param {number} memberCount
   */
  waitForStandbys(room, memberCount, section = 0) {
    return waitUntil(`two standbys reach ${memberCount} members of room ${room}`, async () => {
      const standbys = [];
      for (const node of this.processes.filter(({ role }) => role === 'sfu')) {
        const status = await this.#fetchRoom(node, room, 'StandbyRooms', section);
        if (status?.ProtectedCount === memberCount) standbys.push({ node, epoch: status.Epoch });
      }
      return standbys.length === 2 ? standbys.sort((a, b) => a.epoch - b.epoch).map(({ node }) => node) : undefined;
    });
  }

  /**
   * @param {ClusterProcess} node
   * @param {string} room
   * @param {'OwnedRooms' | 'StandbyRooms'} list
   */
  async #fetchRoom(node, room, list = 'OwnedRooms', section = 0) {
    const response = await fetch(node.statusUrl, { headers: { Authorization: `Bearer ${this.adminToken}` } });
    /** @type {RoomStatus[]} */
    const rooms = (await response.json()).SFU[list] ?? [];
    return rooms.find(({ Name, Section = 0 }) => Name === room && Section === section);
  }

  /**
   * Calls the server API.
   * @param {string} operation
   * @param {Record<string, string>} parameters
   * @param {string} [body]
   */
  async postOperation(operation, parameters, body) {
    const url = `${this.gatewayUrls[0]}/v1/admin/${operation}?${new URLSearchParams(parameters)}`;
    const response = await fetch(url, {
      method: 'POST',
      body,
      headers: { Authorization: `Bearer ${this.adminToken}` },
    });
    if (!response.ok) throw new Error(`${operation} failed with status ${response.status}: ${await response.text()}`);
  }

  /**
   * Kills, stops or drains a process, and returns the time.
   * @param {ClusterProcess} target
   * @param {NodeJS.Signals} signal
   */
  failProcess(target, signal) {
    this.processes = this.processes.filter((other) => other !== target);
    const time = Date.now();
    process.kill(target.pid, signal);
    return time;
  }
}
