/** @import { RosterChange, SendMessage } from './protocol.js' */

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

  /** @param {RosterChange[]} changes */
  handleChanges(changes) {
    for (const change of changes) {
      if (change.version === this.version + 1) {
        this.version = change.version;
        this.#deliver(change);
      } else if (change.version > this.version && this.#lastSyncVersion !== this.version) {
        this.#requestSync();
      }
    }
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
    this.#send({ sync: { rosterVersion: this.version } });
  }
}
