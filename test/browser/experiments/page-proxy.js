/** @import { AddressInfo } from 'node:net' */
/** @import { Scope } from '../harness/process.js' */
import { once } from 'node:events';
import { createServer } from 'node:http';

/**
 * Serves a meeting link's page without its Content-Security-Policy, which forbids the
 * payload counter's worker, and returns the new link. Signalling uses the link's `gateways`.
 * @param {Scope} scope
 * @param {string} meetingLink
 */
export async function proxyMeetingPage(scope, meetingLink) {
  const { origin, hash } = new URL(meetingLink);
  const server = createServer(async (request, response) => {
    const upstream = await fetch(origin + request.url).catch(() => new Response(null, { status: 502 }));
    response.writeHead(upstream.status, { 'Content-Type': upstream.headers.get('Content-Type') ?? '' });
    response.end(Buffer.from(await upstream.arrayBuffer()));
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  scope.after(() => server.close());
  return `http://127.0.0.1:${/** @type {AddressInfo} */ (server.address()).port}/${hash}`;
}
