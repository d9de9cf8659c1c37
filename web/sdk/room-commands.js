/** @import { CommandReply, Enforcement } from './commands.js' */
/** @import { RoomEvents } from './events.js' */
/** @import { Participant } from './participant.js' */
/** @import { AudienceQuery, Command, Right, Source } from './protocol.js' */
import { encodeAttributes, encodeRights, encodeSources, getIdentity } from './commands.js';
import { checkLimit, checkText, countBytes } from './data.js';
import { Emitter } from './emitter.js';
import { SteadycallError } from './errors.js';
import { RemoteParticipant } from './participant.js';
import { MAX_SEARCH_BYTES } from './protocol.js';

/**
 * The methods of a Room that send a command. Each resolves once its change is stored, and needs the host right unless
 * it says otherwise. One that turns a source off also tells whether that is proven to be enforced.
 * @extends {Emitter<RoomEvents>}
 */
export class RoomCommands extends Emitter {
  #sendCommand;

  /** @param {(command: Omit<Command, 'sequence'>) => Promise<CommandReply>} sendCommand */
  constructor(sendCommand) {
    super();
    this.#sendCommand = sendCommand;
  }

  /**
   * Turns off sources of a participant, who may turn them on again.
   * @param {Participant} participant
   * @param {Source[]} [sources]
   * @returns {Promise<Enforcement>}
   */
  async muteParticipant(participant, sources = ['microphone']) {
    return this.#sendCommand({ action: 'mute', identity: getIdentity(participant), sources: encodeSources(sources) });
  }

  /**
   * Turns off sources of every other participant.
   * @param {Source[]} [sources]
   * @returns {Promise<Enforcement>}
   */
  async muteAll(sources = ['microphone']) {
    return this.#sendCommand({ action: 'mute-all', sources: encodeSources(sources) });
  }

  /**
   * Turns off sources of a participant and keeps them off, or allows them again.
   * @param {Participant} participant
   * @param {boolean} isBlocked
   * @param {Source[]} [sources]
   * @returns {Promise<Enforcement>}
   */
  async setSourcesBlocked(participant, isBlocked, sources = ['microphone']) {
    const action = isBlocked ? 'block' : 'unblock';
    return this.#sendCommand({ action, identity: getIdentity(participant), sources: encodeSources(sources) });
  }

  /**
   * Blocks sources of everyone but the hosts, later joiners included, or ends every block of them.
   * @param {boolean} isBlocked
   * @param {Source[]} [sources]
   * @returns {Promise<Enforcement>}
   */
  async setSourcesBlockedForAll(isBlocked, sources = ['microphone']) {
    return this.#sendCommand({ action: isBlocked ? 'block-all' : 'unblock-all', sources: encodeSources(sources) });
  }

  /**
   * @param {Participant} participant
   * @param {Right[]} rights Those to add.
   * @returns {Promise<Enforcement>}
   */
  async promoteParticipant(participant, rights) {
    return this.#sendCommand({ action: 'promote', identity: getIdentity(participant), rights: encodeRights(rights) });
  }

  /**
   * @param {Participant} participant
   * @param {Exclude<Right, 'subscribe'>[]} rights Those to remove.
   * @returns {Promise<Enforcement>}
   */
  async demoteParticipant(participant, rights) {
    return this.#sendCommand({ action: 'demote', identity: getIdentity(participant), rights: encodeRights(rights) });
  }

  /**
   * Removes a participant or a waiting guest, who needs a new token to join again.
   * @param {Participant} participant
   * @returns {Promise<Enforcement>}
   */
  async removeParticipant(participant) {
    return this.#sendCommand({ action: 'remove', identity: getIdentity(participant) });
  }

  /**
   * Removes every participant, the local one too.
   * @param {{revokeTokens?: boolean}} [options] Whether to refuse every token that has been issued for the room.
   */
  async endRoom({ revokeTokens = false } = {}) {
    await this.#sendCommand({ action: 'end', revoke: Boolean(revokeTokens) });
  }

  /** @param {boolean} isLocked Whether to refuse each join, except those of hosts and of participants who return. */
  async setLocked(isLocked) {
    await this.#sendCommand({ action: isLocked ? 'lock' : 'unlock' });
  }

  /** @param {boolean} isEnabled Whether such a join waits for its admission. */
  async setWaitingRoomEnabled(isEnabled) {
    await this.#sendCommand({ action: isEnabled ? 'enable-waiting-room' : 'disable-waiting-room' });
  }

  /** Resolves once a recorder has joined. If none does within 4 s, it rejects with the code `no-recorder`. */
  async startRecording() {
    await this.#sendCommand({ action: 'start-recording' });
  }

  /**
   * Removes the recorder, if there is one.
   * @returns {Promise<Enforcement>}
   */
  async stopRecording() {
    return this.#sendCommand({ action: 'stop-recording' });
  }

  /** @param {Participant} participant One of `waitingParticipants`. */
  async admitParticipant(participant) {
    await this.#sendCommand({ action: 'admit', identity: getIdentity(participant) });
  }

  async admitAll() {
    await this.#sendCommand({ action: 'admit-all' });
  }

  /**
   * @param {boolean} isRaised
   * @param {Participant} [participant] Without it, the hand is the local one, and needs no host right.
   */
  async setHandRaised(isRaised, participant) {
    const identity = participant === undefined ? undefined : getIdentity(participant);
    await this.#sendCommand({ action: isRaised ? 'raise-hand' : 'lower-hand', identity });
  }

  async lowerAllHands() {
    await this.#sendCommand({ action: 'lower-all-hands' });
  }

  /**
   * @param {Record<string, string>} patch The keys to change. An empty value deletes its key.
   * @param {Participant} [participant] Without it, the attributes are the local ones, and need only the data right.
   */
  async setAttributes(patch, participant) {
    const identity = participant === undefined ? undefined : getIdentity(participant);
    await this.#sendCommand({ action: 'set-attributes', identity, attributes: encodeAttributes(patch) });
  }

  /** @param {Record<string, string>} patch As in `setAttributes`. */
  async setRoomAttributes(patch) {
    await this.#sendCommand({ action: 'set-room-attributes', attributes: encodeAttributes(patch) });
  }

  /**
   * Resolves to up to 100 members of the audience, which the other methods accept. They get no later update.
   * @param {AudienceQuery} [query] `search` is a part of the name or identity. `raisedHand` lists only raised hands,
   *   earliest first. `after` is the `next` of the previous page, which is 0 on the last.
   */
  async listAudience({ search = '', raisedHand = false, after = 0 } = {}) {
    checkText('search', search);
    checkLimit('the byte count of search', countBytes(search), MAX_SEARCH_BYTES);
    if (!Number.isSafeInteger(after) || after < 0)
      throw new SteadycallError('bad-request', `after is ${after}, expected the next of a page`);
    const query = { search, raisedHand: Boolean(raisedHand), after };
    const { audience } = await this.#sendCommand({ action: 'list-audience', query });
    const participants = (audience?.members ?? []).map((member) => {
      const participant = new RemoteParticipant();
      participant.setMember(member);
      return participant;
    });
    return { participants, next: audience?.next ?? 0 };
  }

  /** Resolves to an access token for one guest, with the local rights except `host`. It is valid for 4 hours. */
  async createInvitation() {
    return String((await this.#sendCommand({ action: 'invite' })).token);
  }
}
