import { SteadycallError } from './errors.js';
import { getSignallingUrl } from './signalling.js';

const REQUEST_TIMEOUT_MS = 5000;

/**
 * Resolves if the gateways accept an access token now, and otherwise rejects with a SteadycallError.
 * @param {string | string[]} url As for `Room.connect`.
 * @param {string} token
 */
export async function checkToken(url, token) {
  await postToken(url, 'check', token);
}

/**
 * Resolves to a new, short-lived access token for a member who is in the room, or who left or timed out in the last
 * 10 minutes. Rejects with a SteadycallError.
 * @param {string | string[]} url As for `Room.connect`.
 * @param {string} resumeToken The `resumeToken` of the member's Room.
 * @returns {Promise<string>}
 */
export async function renewToken(url, resumeToken) {
  return (await postToken(url, 'renew', resumeToken)).token;
}

/**
 * Asks every gateway at once, so that a hung one costs no time, and takes the first verdict.
 * @param {string | string[]} url
 * @param {'check' | 'renew'} operation
 * @param {string} token
 */
async function postToken(url, operation, token) {
  const endpoints = [url]
    .flat()
    .map((gatewayUrl) => new URL(`token/${operation}`, getSignallingUrl(gatewayUrl).replace('ws', 'http')));
  const replies = endpoints.map(async (endpoint) => {
    const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
    const response = await fetch(endpoint, { method: 'POST', body: token, signal });
    const reply = await response.json();
    if (response.ok || response.status === 403) return reply;
    throw new SteadycallError('unavailable', reply.message ?? `${endpoint} answered with status ${response.status}`);
  });
  const reply = await Promise.any(replies).catch((/** @type {AggregateError} */ { errors }) => {
    const refusal = errors.find((error) => error instanceof SteadycallError);
    throw refusal ?? new SteadycallError('unreachable', `no gateway answered: ${errors.join(', ')}`);
  });
  if (reply.code) throw new SteadycallError(reply.code, reply.message);
  return reply;
}
