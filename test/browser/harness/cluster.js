/** @import { Scope } from './process.js' */
import { readFileSync } from 'node:fs';
import { buildCommand, startProcess, waitUntil } from './process.js';

/** @typedef {{name: string, role: string, region?: string, pid: number, address: string, statusUrl: string, logFile: string, url?: string, mediaAddress?: string}} ClusterProcess */
/** @typedef {{Name: string, Section?: number, Epoch: number, ParticipantCount: number, ProtectedCount: number}} RoomStatus */

const LOG_LINE_COUNT = 6;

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
   * The store has one member unless `flags` has --stores or --regions: three use 0.4 cores while they are idle.
   * @param {Scope} scope
   * @param {string[]} flags
   */
  static async start(scope, ...flags) {
    const description = await startProcess(scope, buildCommand('cmd/steadycall'), [
      'dev',
      '--json',
      ...(flags.includes('--regions') ? [] : ['--stores', '1']),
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
    return this.#waitUntil(`${memberCount} members of room ${room} are protected`, async () => {
      for (const node of this.processes.filter(({ role }) => role === 'sfu')) {
        const status = await this.#fetchRoom(node, room);
        if (status?.ProtectedCount === memberCount) return { ...node, epoch: status.Epoch };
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
    return this.#waitUntil(`${sectionCount} sections of room ${room} are protected`, async () => {
      const owners = [];
      for (let section = 0; section < sectionCount; section++) {
        for (const node of this.processes.filter(({ role }) => role === 'sfu')) {
          const status = await this.#fetchRoom(node, room, 'OwnedRooms', section);
          if (status?.ProtectedCount) owners.push({ ...node, epoch: status.Epoch });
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
    return this.#waitUntil(`two standbys reach ${memberCount} members of room ${room}`, async () => {
      const standbys = [];
      for (const node of this.processes.filter(({ role }) => role === 'sfu')) {
        const status = await this.#fetchRoom(node, room, 'StandbyRooms', section);
        if (status?.ProtectedCount === memberCount) standbys.push({ node, epoch: status.Epoch });
      }
      return standbys.length === 2 ? standbys.sort((a, b) => a.epoch - b.epoch).map(({ node }) => node) : undefined;
    });
  }

  /**
   * Waits until a room has an owner, and two standbys with the replica of `memberCount` or more members, whether or not they
   * reach those. Returns them in the order of their epochs.
   * @param {string} room
   * @param {number} memberCount
   */
  waitForHolders(room, memberCount) {
    return this.#waitUntil(`three nodes hold room ${room}`, async () => {
      const holders = [];
      for (const node of this.processes.filter(({ role }) => role === 'sfu')) {
        const owned = await this.#fetchRoom(node, room);
        const status = owned ?? (await this.#fetchRoom(node, room, 'StandbyRooms'));
        if (status && status.ParticipantCount >= memberCount)
          holders.push({ ...node, epoch: status.Epoch, isOwner: !!owned });
      }
      holders.sort((a, b) => a.epoch - b.epoch);
      return holders.map(({ isOwner }) => isOwner).join() === 'true,false,false' ? holders : undefined;
    });
  }

  /**
   * Returns the number of a room's members in the section with index `section`.
   * @param {string} room
   * @param {number} section
   */
  async countSectionMembers(room, section) {
    const nodes = this.processes.filter(({ role }) => role === 'sfu');
    const statuses = await Promise.all(nodes.map((node) => this.#fetchRoom(node, room, 'OwnedRooms', section)));
    return Math.max(...statuses.map((status) => status?.ParticipantCount ?? 0));
  }

  /**
   * Is `waitUntil`, with the nodes' rooms and latest log lines in its error.
   * @template T
   * @param {string} description
   * @param {() => Promise<T>} getValue
   */
  #waitUntil(description, getValue) {
    return waitUntil(description, getValue).catch(async (cause) => {
      const lines = [cause.message];
      for (const node of this.processes.filter(({ role }) => role === 'sfu')) {
        const { OwnedRooms, StandbyRooms } = await this.#fetchStatus(node).catch(() => ({}));
        lines.push(`${node.name}: ${JSON.stringify({ OwnedRooms, StandbyRooms })}`);
        lines.push(...readFileSync(node.logFile, 'utf8').trim().split('\n').slice(-LOG_LINE_COUNT));
      }
      throw new Error(lines.join('\n'), { cause });
    });
  }

  /** @param {ClusterProcess} node */
  async #fetchStatus(node) {
    const response = await fetch(node.statusUrl, { headers: { Authorization: `Bearer ${this.adminToken}` } });
    return (await response.json()).SFU;
  }

  /**
   * @param {ClusterProcess} node
   * @param {string} room
   * @param {'OwnedRooms' | 'StandbyRooms'} list
   */
  async #fetchRoom(node, room, list = 'OwnedRooms', section = 0) {
    /** @type {RoomStatus[]} */
    const rooms = (await this.#fetchStatus(node))[list] ?? [];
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
    this.processes = this.processes.filter(({ pid }) => pid !== target.pid);
    const time = Date.now();
    process.kill(target.pid, signal);
    return time;
  }
}
