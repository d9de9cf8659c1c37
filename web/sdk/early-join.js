/** @import { ClientMessage } from './protocol.js' */

/** protocol/early_join.go has the same values. */
const SUBPROTOCOL = 'steadycall';
const MAX_EARLY_JOIN_BYTES = 1536;

/**
 * Returns the WebSocket subprotocols that carry a copy of a Join inside the upgrade request, which saves one round
 * trip. Any other message, and a large one, has none. Use it only for a first attempt: a browser fails the connection
 * if a proxy removes them.
 * @param {ClientMessage} message
 */
export function encodeEarlyJoin({ join }) {
  const bytes = new TextEncoder().encode(JSON.stringify({ join: { ...join, early: true } }));
  if (!join || bytes.length > MAX_EARLY_JOIN_BYTES) return [];
  const base64 = btoa(String.fromCharCode(...bytes));
  return [SUBPROTOCOL, `${SUBPROTOCOL}.join.${base64.replaceAll('+', '-').replaceAll('/', '_').replaceAll('=', '')}`];
}
