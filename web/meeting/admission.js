// Chooses the token to join with: that of the link or, once it has expired, a renewed one.

/** @import { Room, SteadycallError } from '../sdk/index.js' */
/** @import { MeetingLink } from './link.js' */
import { checkToken, renewToken } from '../sdk/index.js';

/** @param {MeetingLink} link */
const getStorageKey = (link) => `resumeToken:${link.token}`;

/**
 * Keeps the room's resume token for this tab, across reloads.
 * @param {MeetingLink} link
 * @param {Room} room
 */
export function saveResumeToken(link, room) {
  sessionStorage.setItem(getStorageKey(link), room.resumeToken);
}

/** @param {MeetingLink} link */
export const getResumeToken = (link) => sessionStorage.getItem(getStorageKey(link));

/**
 * Resolves to the token to join with, or rejects if a gateway refuses the link.
 * @param {MeetingLink} link
 */
export async function fetchValidToken(link) {
  const resumeToken = getResumeToken(link);
  /** @type {SteadycallError | undefined} */
  const refusal = await checkToken(link.gatewayUrls, link.token).catch((error) => error);
  // Without a verdict the page goes on, because Room.connect retries.
  if (!refusal || isTemporary(refusal)) return link.token;
  if (!resumeToken || refusal.code !== 'token-expired') throw refusal;
  return renewToken(link.gatewayUrls, resumeToken).catch((error) => {
    throw isTemporary(error) ? error : refusal;
  });
}

/** @param {SteadycallError} error */
const isTemporary = ({ code }) => code === 'unreachable' || code === 'unavailable';
