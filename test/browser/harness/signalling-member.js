/** @import { Cluster } from './cluster.js' */
/** @import { Scope } from './process.js' */
import { randomUUID } from 'node:crypto';
import { once } from 'node:events';
import WebSocket from 'ws';

/**
 * Joins a member who has a roster entry and no media, and returns the function that sends its messages.
 * @param {Scope} scope
 * @param {Cluster} cluster
 * @param {string} room
 * @param {string} identity Also the display name.
 */
export async function joinWithoutMedia(scope, cluster, room, identity) {
  const token = await cluster.fetchToken(room, identity);
  const socket = new WebSocket(`${cluster.processes.findLast(({ url }) => url)?.url}/v1/signal`);
  const send = (/** @type {object} */ message) => socket.send(JSON.stringify(message));
  await once(socket, 'open');
  send({ join: { token, requestId: randomUUID(), attempt: 1, signallingOnly: true } });
  const pingTimer = setInterval(() => send({ ping: {} }), 1000);
  socket.on('close', () => clearInterval(pingTimer));
  scope.after(() => socket.terminate());
  await new Promise((resolve, reject) =>
    socket.on('message', (text) => {
      const { joined, error } = JSON.parse(String(text));
      if (joined) resolve(joined);
      if (error) reject(new Error(`${identity} was refused: ${error.message}`));
    }),
  );
  return send;
}
