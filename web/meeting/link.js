/** @import { VideoCodec } from '../sdk/encodings.js' */

import { getSignallingUrl } from '../sdk/signalling.js';
import { getPreference, setPreference } from './preferences.js';

const PROBE_TIMEOUT_MS = 3000;
const DEVICE_SOURCES = /** @type {const} */ (['microphone', 'camera']);

/**
 * @typedef {object} MeetingLink
 * @property {string} token
 * @property {string[]} gatewayUrls The page's own gateway first.
 * @property {VideoCodec | undefined} videoCodec
 * @property {string} room From the token, unverified and for display only; as is name.
 * @property {string} name
 * @property {boolean} canPublish
 */

/**
 * Parses `#token=TOKEN&gateways=URL,URL&codec=CODEC`. A fragment is never sent to a server, so no log holds the token.
 * @param {string} href
 * @returns {MeetingLink}
 */
export function parseMeetingLink(href) {
  const parameters = new URLSearchParams(new URL(href).hash.slice(1));
  const token = parameters.get('token')?.trim();
  if (!token) throw new Error('The address has no #token=… part. Open the complete link from your invitation.');
  const gatewayUrls = [new URL('.', href).href, ...(parameters.get('gateways')?.split(',') ?? [])];
  const claims = decodeClaims(token);
  return {
    token,
    gatewayUrls: [...new Set(gatewayUrls.filter(Boolean).map((url) => url.replace(/\/$/, '')))],
    videoCodec: /** @type {VideoCodec | undefined} */ (parameters.get('codec')?.toLowerCase()),
    room: String(claims.room ?? ''),
    name: String(claims.name ?? ''),
    canPublish: claims.rights?.publish === true,
  };
}

/**
 * Returns whether the token has expired. The gateway's clock must confirm this device's, which may be wrong.
 * @param {MeetingLink} link
 */
export async function checkExpiry({ token }) {
  const expiryMs = 1000 * decodeClaims(token).exp;
  if (!(expiryMs < Date.now())) return false;
  return expiryMs < Date.parse((await fetchPageHeaders())?.get('date') ?? '');
}

/** Returns the response headers of this page, or undefined if its gateway does not serve it. */
async function fetchPageHeaders() {
  const options = { method: 'HEAD', signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) };
  const response = await fetch(location.href, options).catch(() => undefined);
  return response?.ok ? response.headers : undefined;
}

/** Returns the meeting's address at this page's gateway, or else at another that answers, or undefined. */
export async function findReachableAddress() {
  if (await fetchPageHeaders()) return location.href;
  const { gatewayUrls } = parseMeetingLink(location.href);
  const gatewayUrl = await Promise.any(gatewayUrls.slice(1).map(probeGateway)).catch(() => undefined);
  if (!gatewayUrl) return undefined;
  const parameters = new URLSearchParams(location.hash.slice(1));
  parameters.set('gateways', gatewayUrls.join(','));
  // Another origin has its own localStorage.
  for (const source of DEVICE_SOURCES) if (!listEnabledSources().includes(source)) parameters.set(source, 'off');
  const name = getPreference('name');
  if (name) parameters.set('name', name);
  return `${new URL('..', getSignallingUrl(gatewayUrl).replace('ws', 'http'))}#${parameters}`;
}

/** Returns the sources that the user has not turned off at this origin. */
export function listEnabledSources() {
  return DEVICE_SOURCES.filter((source) => getPreference(source) !== 'off');
}

/** Moves `microphone=off`, `camera=off` and `name` from the address to localStorage, so that a reload keeps later choices. */
export function importDisabledSources() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const disabledSources = DEVICE_SOURCES.filter((source) => parameters.get(source) === 'off');
  for (const key of [...disabledSources, ...(parameters.has('name') ? ['name'] : [])]) {
    setPreference(key, String(parameters.get(key)));
    parameters.delete(key);
    history.replaceState(null, '', `#${parameters}`);
  }
}

/**
 * Resolves to gatewayUrl if it accepts a WebSocket. The Content Security Policy allows no other request to another origin.
 * @param {string} gatewayUrl
 * @returns {Promise<string>}
 */
async function probeGateway(gatewayUrl) {
  const socket = new WebSocket(getSignallingUrl(gatewayUrl));
  return new Promise((resolve, reject) => {
    socket.onopen = () => resolve(gatewayUrl);
    socket.onclose = reject;
    setTimeout(reject, PROBE_TIMEOUT_MS);
  }).finally(() => socket.close());
}

/** @param {string} token */
function decodeClaims(token) {
  try {
    const payload = atob(token.split('.')[1].replaceAll('-', '+').replaceAll('_', '/'));
    return Object(
      JSON.parse(new TextDecoder().decode(Uint8Array.from(payload, (character) => character.charCodeAt(0)))),
    );
  } catch (cause) {
    throw new Error('The token in the address is damaged. Check that the whole link was copied.', { cause });
  }
}

/**
 * Returns this page's address with `token` in place of its own.
 * @param {string} token
 */
export function formatInvitationLink(token) {
  const address = new URL(location.href);
  const gateways = new URLSearchParams(address.hash.slice(1)).get('gateways');
  address.hash = String(new URLSearchParams({ token, ...(gateways && { gateways }) }));
  return address.href;
}

/**
 * Keeps the proof with which this tab continues its member after a reload, although the link has expired or is an invitation.
 * @param {MeetingLink} link
 * @param {string | undefined} returnToken
 */
export function setReturnToken({ token }, returnToken) {
  try {
    sessionStorage.setItem('return', JSON.stringify({ token, returnToken }));
  } catch {
    // A browser may refuse all storage. The link then works only until it expires.
  }
}

/**
 * @param {MeetingLink} link
 * @returns {string | undefined}
 */
export function getReturnToken(link) {
  try {
    const { token, returnToken } = JSON.parse(sessionStorage.getItem('return') ?? '{}');
    return token === link.token ? returnToken : undefined;
  } catch {
    return undefined;
  }
}
