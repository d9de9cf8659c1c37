/** @import { Scope } from './process.js' */
import { buildCommand, startProcess, waitUntil } from './process.js';

/** @typedef {{name: string, role: string, pid: number, statusUrl: string, url?: string, mediaAddress?: string}} ClusterProcess */
/** @typedef {{Name: string, ProtectedCount: number}} RoomStatus */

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
    const description = await startProcess(scope, buildCommand('cmd/steadycall'), ['dev', '--json', ...flags]).readJson();
    return /** @type {Cluster} */ (Object.assign(new Cluster(), description));
  }

  get mediaAddresses() {
    return this.processes.flatMap(({ mediaAddress }) => mediaAddress ?? []);
  }

  /**
   * @param {string} room
   * @param {string} identity
   */
  getMeetingLink(room, identity) {
    return `${this.joinUrl.split('?')[0]}?${new URLSearchParams({ room, identity, name: identity })}`;
  }

  /**
   * @param {string} room
   * @param {string} identity
   */
  async fetchToken(room, identity) {
    const { headers } = await fetch(this.getMeetingLink(room, identity), { redirect: 'manual' });
    return new URLSearchParams(headers.get('location')?.split('#')[1]).get('token');
  }

  /**
   * Waits until `memberCount` members of a room are connected to its standby, and returns the owner.
   * @param {string} room
   * @param {number} memberCount
   */
  waitUntilProtected(room, memberCount) {
    return waitUntil(`${memberCount} members of room ${room} are protected`, async () => {
      for (const node of this.processes.filter(({ role }) => role === 'sfu')) {
        const response = await fetch(node.statusUrl, { headers: { Authorization: `Bearer ${this.adminToken}` } });
        /** @type {RoomStatus[]} */
        const rooms = (await response.json()).OwnedRooms ?? [];
        if (rooms.some((status) => status.Name === room && status.ProtectedCount === memberCount)) return node;
      }
      return undefined;
    });
  }

  /**
   * Kills or stops a process, and returns the time.
   * @param {ClusterProcess} target
   * @param {'SIGKILL' | 'SIGSTOP'} signal
   */
  failProcess(target, signal) {
    this.processes = this.processes.filter((other) => other !== target);
    const time = Date.now();
    process.kill(target.pid, signal);
    return time;
  }
}
