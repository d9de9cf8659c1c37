/** @import { Participant, Room } from '../sdk/index.js' */

/**
 * Returns a key that is equal for names that read alike.
 * @param {string} name
 */
export const getNameKey = (name) =>
  name
    .normalize('NFKC')
    .toLowerCase()
    .replace(/[\s\p{Default_Ignorable_Code_Point}]/gu, '');

/** The page's own marks after a name. */
const SUFFIX_PATTERN = /\((you|screen)\)/;

/** Finds the members whose name could mean someone else. An event costs only as much as its member has namesakes. */
export class Namesakes {
  /** @type {Map<string, Set<Participant>>} */
  #groups = new Map();
  /** @type {Set<(participant: Participant) => void>} */
  #listeners = new Set();

  /** @param {Room} room */
  constructor(room) {
    room
      .on('participantConnected', (participant) => this.#setPresence(participant, true))
      .on('participantDisconnected', (participant) => this.#setPresence(participant, false));
    for (const participant of [room.localParticipant, ...room.remoteParticipants.values()])
      this.#setPresence(participant, true);
  }

  /** @param {(participant: Participant) => void} listener Called for a member whose `getQualifier` may have changed. */
  addListener(listener) {
    this.#listeners.add(listener);
  }

  /**
   * Returns the identity, to show after an ambiguous name, or the empty string.
   * @param {Participant} participant
   */
  getQualifier({ name, identity }) {
    const key = getNameKey(name);
    const isAmbiguous = (this.#groups.get(key)?.size ?? 0) > 1 || SUFFIX_PATTERN.test(key);
    return isAmbiguous ? ` [\u2068${identity}\u2069]` : '';
  }

  /**
   * @param {Participant} participant
   * @param {boolean} isPresent
   */
  #setPresence(participant, isPresent) {
    const key = getNameKey(participant.name);
    const group = this.#groups.get(key) ?? new Set();
    if (isPresent) group.add(participant);
    else group.delete(participant);
    if (group.size > 0) this.#groups.set(key, group);
    else this.#groups.delete(key);
    if (group.size <= 2) for (const member of group) this.#listeners.forEach((listener) => listener(member));
  }
}
