/** @import { Participant } from './participant.js' */
import { SteadycallError } from './errors.js';

/**
 * Returns an object in which each of names is true.
 * @param {string} parameter
 * @param {string[]} names
 * @param {string[]} validNames
 */
function encodeFlags(parameter, names, validNames) {
  if (!Array.isArray(names) || names.length === 0 || !names.every((name) => validNames.includes(name))) {
    const message = `${parameter} is ${JSON.stringify(names)}, expected a list of any of ${validNames.join(', ')}`;
    throw new SteadycallError('bad-request', message);
  }
  return Object.fromEntries(names.map((name) => [name, true]));
}

/** @param {string[]} names */
export const encodeRights = (names) => encodeFlags('rights', names, ['publish', 'subscribe', 'data', 'host']);

/** @param {string[]} names */
export const encodeSources = (names) => encodeFlags('sources', names, ['microphone', 'camera', 'screen']);

/** @param {Participant} participant */
export function getMemberId(participant) {
  const id = participant?.id;
  if (!id || id !== id >>> 0) throw new SteadycallError('bad-request', 'participant is not a Participant of the room');
  return id;
}
