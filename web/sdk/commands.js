/** @import { DisconnectReason } from './events.js' */
/** @import { Participant } from './participant.js' */
/** @import { Command, CommandResult, SendMessage, Source } from './protocol.js' */
import { SteadycallError } from './errors.js';
import { COMMAND_TIMEOUT_MS, MAX_PENDING_COMMANDS, SOURCES } from './protocol.js';

/**
 * The state of a stored command.
 * @typedef {object} Enforcement
 * @property {boolean} enforced No node can serve the command's members without it.
 * @property {string[]} pending The identities for which that is not proven.
 */

/** @param {Source[]} sources */
export function encodeSources(sources) {
  if (!Array.isArray(sources) || sources.length === 0 || !sources.every((source) => SOURCES.includes(source))) {
    const message = `sources is ${JSON.stringify(sources)}, expected a list of any of ${SOURCES.join(', ')}`;
    throw new SteadycallError('bad-request', message);
  }
  return Object.fromEntries(sources.map((source) => [source, true]));
}

/** @param {Participant} participant */
export function getIdentity(participant) {
  if (typeof participant?.identity === 'string' && participant.identity) return participant.identity;
  throw new SteadycallError('bad-request', 'participant is not a Participant of the room');
}

/** A host's commands. Each is repeated after every confirmed Joined, until its result or its timeout. */
export class CommandSender {
  #send;
  #sequence = 0;
  #isConfirmed = false;
  /** @type {Map<number, {command: Command, handleResult: (result: Enforcement | SteadycallError) => void}>} */
  #pending = new Map();

  /** @param {SendMessage} send */
  constructor(send) {
    this.#send = send;
  }

  /**
   * @param {Omit<Command, 'sequence'>} content
   * @returns {Promise<Enforcement>}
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
      /** @param {Enforcement | SteadycallError} result */
      const handleResult = (result) => {
        clearTimeout(timer);
        this.#pending.delete(command.sequence);
        if (result instanceof SteadycallError) reject(result);
        else resolve(result);
      };
      this.#pending.set(command.sequence, { command, handleResult });
      if (this.#isConfirmed) this.#send({ command });
    });
  }

  /** @param {boolean} isConfirmed Whether the Joined is not provisional. */
  handleJoined(isConfirmed) {
    this.#isConfirmed = isConfirmed;
    if (isConfirmed) for (const { command } of this.#pending.values()) this.#send({ command });
  }

  /** @param {CommandResult} result */
  handleResult({ sequence, enforced, pending = [], error }) {
    const result = error ? new SteadycallError(error.code, error.message) : { enforced, pending };
    this.#pending.get(sequence)?.handleResult(result);
  }

  /** @param {DisconnectReason} [reason] The sender's own leave confirms an end, since it is the last. */
  close(reason) {
    const error = new SteadycallError('disconnected', 'the room disconnected before the command had a result');
    for (const { command, handleResult } of this.#pending.values())
      handleResult(command.action === 'end' && reason === 'room-ended' ? { enforced: false, pending: [] } : error);
  }
}
