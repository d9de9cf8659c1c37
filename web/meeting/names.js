/** @import { Participant, Room } from '../sdk/index.js' */
import { batchPerFrame, setText } from './dom.js';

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
const SUFFIX_PATTERN = /\((you|screen)\)|#\d/;

/**
 * Returns the mark that follows an ambiguous name. An ellipsis can cut off the identity, but this is short and always shown.
 * @param {Participant} participant
 */
export const formatNumber = ({ id }) => ` #${id}`;

/**
 * Returns the name for a question or a result. The identity and number follow an ambiguous one.
 * @param {HTMLElement} row
 */
export const readLabel = (row) =>
  `${row.querySelector('bdi')?.textContent}${row.querySelector('.suffix')?.textContent}`;

/**
 * @param {Participant} participant
 * @param {number} namesakeCount Includes `participant`.
 */
function formatQualifier({ name, identity }, namesakeCount) {
  return namesakeCount > 1 || SUFFIX_PATTERN.test(getNameKey(name)) ? ` [\u2068${identity}\u2069]` : '';
}

/** Finds the members whose name could mean someone else. An event costs only as much as its member has namesakes. */
export class Namesakes {
  /** @type {Map<string, Set<Participant>>} */
  #groups = new Map();
  /** @type {Set<(participant: Participant) => void>} */
  #listeners = new Set();
  /** @type {Map<'guests' | 'viewers', [Participant, HTMLElement][]>} */
  #lists = new Map();
  #scheduleListRender = batchPerFrame(() => this.#renderLists());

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
  getQualifier(participant) {
    return formatQualifier(participant, this.#groups.get(getNameKey(participant.name))?.size ?? 0);
  }

  /**
   * Names the rows of a host's list, and qualifies each name that a member or another listed person has too.
   * @param {'guests' | 'viewers'} listName
   * @param {[Participant, HTMLElement][]} entries
   */
  setList(listName, entries) {
    this.#lists.set(listName, entries);
    this.#renderLists();
  }

  #renderLists() {
    const entries = [...this.#lists.values()].flat();
    const keys = entries.map(([{ name }]) => getNameKey(name));
    // A person who has just been admitted or promoted is in two lists.
    const idsByKey = new Map(keys.map((key) => [key, new Set([...(this.#groups.get(key) ?? [])].map(({ id }) => id))]));
    for (const [index, [{ id }]] of entries.entries()) idsByKey.get(keys[index])?.add(id);
    for (const [index, [participant, row]] of entries.entries()) {
      const qualifier = formatQualifier(participant, idsByKey.get(keys[index])?.size ?? 0);
      setText('bdi', participant.name + qualifier, row);
      setText('.suffix', qualifier && formatNumber(participant), row);
      row.title = participant.identity;
    }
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
    if ([...this.#lists.values()].some((entries) => entries.length > 0)) this.#scheduleListRender();
  }
}
