/** @import { VideoCodec } from '../sdk/encodings.js' */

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
