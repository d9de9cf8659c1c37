/** @import { DisconnectReason } from './events.js' */
/** @import { Participant } from './participant.js' */
/** @import { Command, CommandResult, Right, SendMessage, Source, StoredAudiencePage } from './protocol.js' */
import { checkLimit, checkText, countBytes } from './data.js';
import { SteadycallError } from './errors.js';
import {
  COMMAND_RETRY_DELAY_MS,
  COMMAND_TIMEOUT_MS,
  MAX_END_DELAY_MS,
  MAX_PENDING_COMMANDS,
  MAX_ROOM_ATTRIBUTE_BYTES,
  RIGHTS,
  SOURCES,
} from './protocol.js';

/**
 * The state of a stored command.
 * @typedef {object} Enforcement
 * @property {boolean} enforced No node can serve the command's members without it.
 * @property {string[]} pending The identities for which that is not proven.
 */

/** @typedef {Enforcement & {token?: string, audience?: StoredAudiencePage}} CommandReply */

/**
 * @typedef {object} PendingCommand
 * @property {Command} command
 * @property {boolean} isSent
 * @property {boolean} awaitsEchoes Nobody would receive the earlier messages of the sender of an end after it.
 * @property {number} sendCount Above 1, an earlier transmission may have taken effect, so `rate-limited` is no result.
 * @property {(result: CommandReply | SteadycallError) => void} handleResult
 */

/** No other action undoes these, so their order does not matter. */
const UNORDERED_ACTIONS = ['mute', 'mute-all', 'remove', 'end', 'invite', 'list-audience'];

/**
 * @param {string} parameter
 * @param {string[]} names
 * @param {string[]} knownNames
 */
function encodeFlags(parameter, names, knownNames) {
  if (!Array.isArray(names) || names.length === 0 || !names.every((name) => knownNames.includes(name))) {
    const message = `${parameter} is ${JSON.stringify(names)}, expected a list of any of ${knownNames.join(', ')}`;
    throw new SteadycallError('bad-request', message);
  }
  return Object.fromEntries(names.map((name) => [name, true]));
}

/** @param {Source[]} sources */
export const encodeSources = (sources) => encodeFlags('sources', sources, SOURCES);

/** @param {Right[]} rights */
export const encodeRights = (rights) => encodeFlags('rights', rights, RIGHTS);

/**
 * Returns a copy of `patch`. The server checks the exact limit, but closes the connection of a much larger message.
 * @param {Record<string, string>} patch
 */
export function encodeAttributes(patch) {
  if (typeof patch !== 'object' || patch === null || Array.isArray(patch))
    throw new SteadycallError('bad-request', 'attributes is not an object of strings');
  for (const [key, value] of Object.entries(patch)) {
    checkText('an attribute key', key);
    checkText(`attribute ${JSON.stringify(key)}`, value);
  }
  checkLimit('the byte count of attributes', countBytes(JSON.stringify(patch)), MAX_ROOM_ATTRIBUTE_BYTES);
  return { ...patch };
}

/**
 * Returns whether `command` must wait for the result of `earlier`, so that they take effect in order.
 * @param {Command} command
 * @param {Command} earlier
 */
function mustFollow(command, earlier) {
  if (UNORDERED_ACTIONS.includes(command.action) || UNORDERED_ACTIONS.includes(earlier.action)) return false;
  return !command.identity || !earlier.identity || command.identity === earlier.identity;
}

/** @param {Participant} participant */
export function getIdentity(participant) {
  if (typeof participant?.identity === 'string' && participant.identity) return participant.identity;
  throw new SteadycallError('bad-request', 'participant is not a Participant of the room');
}

/** A member's commands. Each is repeated after every confirmed Joined and `unavailable`, until its result or its timeout. */
export class CommandSender {
  #send;
  #waitForEchoes;
  #handleLastResult;
  #sequence = 0;
  #isConfirmed = false;
  /** @type {number | undefined} */
  #endSequence;
  /** @type {Map<number, PendingCommand>} */
  #pending = new Map();

  /**
   * @param {SendMessage} send
   * @param {() => Promise<unknown> | undefined} [waitForEchoes]
   * @param {() => void} [handleLastResult] Follows the result or timeout that leaves no command pending, unless `close` causes that.
   */
  constructor(send, waitForEchoes, handleLastResult) {
    this.#handleLastResult = handleLastResult;
    this.#send = send;
    this.#waitForEchoes = waitForEchoes;
  }

  /**
   * @param {Omit<Command, 'sequence'>} content
   * @returns {Promise<CommandReply>}
   */
  sendCommand(content) {
    return new Promise((resolve, reject) => {
      if (this.#pending.size >= MAX_PENDING_COMMANDS)
        throw new SteadycallError('rate-limited', `${this.#pending.size} commands have no result yet`);
      const command = { sequence: ++this.#sequence, ...content };
      const timer = setTimeout(() => {
        const message = `the command had no result within ${COMMAND_TIMEOUT_MS} ms; it may have taken effect`;
        handleResult(new SteadycallError('unavailable', message));
      }, COMMAND_TIMEOUT_MS);
      /** @param {CommandReply | SteadycallError} result */
      const handleResult = (result) => {
        clearTimeout(timer);
        this.#pending.delete(command.sequence);
        if (result instanceof SteadycallError) reject(result);
        else resolve(result);
        this.#sendDueCommands();
        if (this.#pending.size === 0) this.#handleLastResult?.();
      };
      const echoes = command.action === 'end' ? this.#waitForEchoes?.() : undefined;
      const entry = { command, isSent: false, awaitsEchoes: Boolean(echoes), sendCount: 0, handleResult };
      this.#pending.set(command.sequence, entry);
      if (echoes) this.#releaseAfterEchoes(entry, echoes);
      this.#sendDueCommands();
    });
  }

  /**
   * @param {PendingCommand} entry
   * @param {Promise<unknown>} echoes
   */
  #releaseAfterEchoes(entry, echoes) {
    const release = () => {
      clearTimeout(timer);
      entry.awaitsEchoes = false;
      this.#sendDueCommands();
    };
    const timer = setTimeout(release, MAX_END_DELAY_MS);
    echoes.then(release);
  }

  /** Those without a result, in order. */
  get pendingCommands() {
    return [...this.#pending.values()].map(({ command }) => command);
  }

  /** @param {boolean} isConfirmed Whether the Joined is not provisional. */
  handleJoined(isConfirmed) {
    this.#isConfirmed = isConfirmed;
    for (const entry of this.#pending.values()) entry.isSent = false;
    this.#sendDueCommands();
  }

  #sendDueCommands() {
    const entries = this.#isConfirmed ? [...this.#pending.values()] : [];
    for (const [index, entry] of entries.entries()) {
      const { command } = entry;
      if (entry.isSent || entry.awaitsEchoes) continue;
      if (entries.slice(0, index).some((earlier) => mustFollow(command, earlier.command))) continue;
      entry.isSent = true;
      entry.sendCount++;
      this.#send({ command });
    }
  }

  /** @param {CommandResult} result */
  handleResult({ sequence, enforced, pending = [], token, audience, error }) {
    const entry = this.#pending.get(sequence);
    if (!entry) return;
    if (!error)
      return entry.handleResult({ enforced, pending, ...(token && { token }), ...(audience && { audience }) });
    if (error.code !== 'unavailable' && !(error.code === 'rate-limited' && entry.sendCount > 1))
      return entry.handleResult(new SteadycallError(error.code, error.message));
    setTimeout(() => {
      entry.isSent = false;
      this.#sendDueCommands();
    }, COMMAND_RETRY_DELAY_MS);
  }

  /**
   * Takes the member's leave, which precedes `close`. It confirms the end that has caused it, since it is the last.
   * @param {number} [sequence] The leave's `commandSequence`.
   */
  handleLeave(sequence) {
    this.#endSequence = sequence;
  }

  /** @param {DisconnectReason} [reason] Any end of the room does what a plain end asks for, but may revoke nothing. */
  close(reason) {
    this.#isConfirmed = false;
    this.#handleLastResult = undefined;
    const error = new SteadycallError('disconnected', 'the room disconnected before the command had a result');
    for (const { command, handleResult } of this.#pending.values()) {
      const hasEnded = command.action === 'end' && reason === 'room-ended';
      const isConfirmed = hasEnded && (!command.revoke || command.sequence === this.#endSequence);
      handleResult(isConfirmed ? { enforced: false, pending: [] } : error);
    }
  }
}
