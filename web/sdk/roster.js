/** @import { RosterChange, SendMessage, VersionRange } from './protocol.js' */

/** Delivers each roster change once and in version order, and requests the missing ones. */
export class RosterSequencer {
  /** The version of the last delivered change. */
  version = 0;
  #send;
  #deliver;
  #lastSyncVersion = -1;

  /**
   * @param {SendMessage} send
   * @param {(change: RosterChange) => void} deliver
   */
  constructor(send, deliver) {
    this.#send = send;
    this.#deliver = deliver;
  }

  /**
   * Returns whether `range` has advanced the version.
   * @param {RosterChange[]} changes
   * @param {VersionRange} [range] Its other versions concern only the audience.
   */
  handleChanges(changes, range) {
    const isInRange = range !== undefined && range.after <= this.version && this.version < range.through;
    for (const change of changes) {
      if (change.version === this.version + 1 || (isInRange && change.version > this.version)) {
        this.version = change.version;
        this.#deliver(change);
      } else if (change.version > this.version && this.#lastSyncVersion !== this.version) {
        this.#requestSync();
      }
    }
    if (isInRange) this.version = range.through;
    return isInRange;
  }

  /**
   * A heartbeat also repeats a Sync that got no reply.
   * @param {number} rosterVersion
   */
  handleHeartbeat(rosterVersion) {
    if (rosterVersion > this.version) this.#requestSync();
  }

  #requestSync() {
    this.#lastSyncVersion = this.version;
    this.#send({ sync: { rosterVersion: this.version, acceptsRange: true } });
  }
}
