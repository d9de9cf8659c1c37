/** @import { AddressInfo } from 'node:net' */
/** @import { Scope } from '../harness/process.js' */
import { createHmac, randomBytes, randomInt } from 'node:crypto';
import { once } from 'node:events';
import { readFile } from 'node:fs/promises';
import { createServer } from 'node:http';
import { basename, join } from 'node:path';
import { Cluster } from '../harness/cluster.js';
import { buildCommand, startProcess, waitUntil } from '../harness/process.js';

const ROOM = 'benchmark';

/**
 * @typedef {object} Server
 * @property {string} driver The page's module for this server.
 * @property {string} url
 * @property {string} pageUrl
 * @property {string[]} mediaAddresses
 * @property {(identity: string) => Promise<string>} createToken
 */

/**
 * Serves the benchmark's page, and returns its URL.
 * @param {Scope} scope
 * @param {(path: string) => Promise<string | Buffer>} readSdkFile
 */
async function servePage(scope, readSdkFile) {
  const server = createServer(async ({ url = '' }, response) => {
    if (!url.endsWith('.js')) return response.setHeader('Content-Type', 'text/html').end('<body style="margin: 0">');
    const body = url.startsWith('/page/')
      ? readFile(join(import.meta.dirname, 'page', basename(url)))
      : readSdkFile(url);
    return response.setHeader('Content-Type', 'text/javascript').end(await body);
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  scope.after(() => server.close());
  return `http://127.0.0.1:${/** @type {AddressInfo} */ (server.address()).port}/`;
}

/**
 * @param {Scope} scope
 * @param {string} executable The page uses the SDK that this binary serves.
 * @returns {Promise<Server>}
 */
export async function startSteadycall(scope, executable = buildCommand('cmd/steadycall')) {
  /** @type {Cluster} */
  const cluster = Object.assign(new Cluster(), await startProcess(scope, executable, ['dev', '--json']).readJson());
  const [url] = cluster.gatewayUrls;
  return {
    driver: 'steadycall',
    url,
    pageUrl: await servePage(scope, async (path) => (await fetch(url + path)).text()),
    mediaAddresses: cluster.mediaAddresses,
    createToken: (identity) => cluster.fetchToken(ROOM, identity),
  };
}

/**
 * @param {Scope} scope
 * @param {string} executable
 * @param {string} clientPath The file livekit-client.esm.mjs.
 * @param {boolean} isTuned Selects the settings with the least still time that we found, in place of the defaults.
 * @returns {Promise<Server>}
 */
export async function startLiveKit(scope, executable, clientPath, isTuned) {
  const port = randomInt(20_000, 30_000);
  const secret = randomBytes(32).toString('hex');
  const config = {
    port,
    bind_addresses: ['127.0.0.1'],
    keys: { benchmark: secret },
    logging: { level: 'error' },
    room: isTuned ? { sync_streams: true, playout_delay: { enabled: true, min: 300, max: 2000 } } : {},
    rtc: {
      udp_port: port,
      tcp_port: 0,
      node_ip: '127.0.0.1',
      use_external_ip: false,
      // A full agent would reach the browser directly, and not through the emulated link.
      use_ice_lite: true,
      enable_loopback_candidate: true,
      ips: { includes: ['127.0.0.1/32'] },
      // With an empty list, LiveKit gives its clients public STUN servers.
      stun_servers: [`127.0.0.1:${port}`],
      congestion_control: isTuned ? { use_send_side_bwe: true } : {},
    },
  };
  startProcess(scope, executable, ['--config-body', JSON.stringify(config)]);
  await waitUntil('LiveKit listens', () => fetch(`http://127.0.0.1:${port}`).catch(() => undefined));
  return {
    driver: 'livekit',
    url: `ws://127.0.0.1:${port}`,
    pageUrl: await servePage(scope, () => readFile(clientPath)),
    mediaAddresses: [`127.0.0.1:${port}`],
    async createToken(identity) {
      const exp = Math.floor(Date.now() / 1000) + 3600;
      const claims = { iss: 'benchmark', sub: identity, exp, video: { room: ROOM, roomJoin: true } };
      const body = [{ alg: 'HS256', typ: 'JWT' }, claims]
        .map((part) => Buffer.from(JSON.stringify(part)).toString('base64url'))
        .join('.');
      return `${body}.${createHmac('sha256', secret).update(body).digest('base64url')}`;
    },
  };
}
