/** @import { Scope } from './process.js' */
import { execFileSync } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { createServer } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { REPOSITORY_DIRECTORY, startProcess, waitUntil } from './process.js';

async function findFreePort() {
  const server = createServer().listen(0, '127.0.0.1');
  await once(server, 'listening');
  const { port } = /** @type {import('node:net').AddressInfo} */ (server.address());
  await once(server.close(), 'close');
  return port;
}

/**
 * Starts nginx with the configuration in docs/operations.md in front of two gateways, and returns its https URL.
 * @param {Scope} scope
 * @param {string[]} gatewayUrls
 */
export async function startTlsProxy(scope, gatewayUrls) {
  const directory = mkdtempSync(join(tmpdir(), 'steadycall-nginx-'));
  const port = await findFreePort();
  const certificateFlags = '-x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout meet.key -out meet.crt';
  execFileSync('openssl', ['req', ...certificateFlags.split(' ')], { cwd: directory, stdio: 'ignore' });

  const manual = readFileSync(join(REPOSITORY_DIRECTORY, 'docs/operations.md'), 'utf8');
  const upstreamServers = gatewayUrls.map((url) => `server ${new URL(url).host};`).join(' ');
  const example = manual
    .split('```nginx')[1]
    .split('```')[0]
    .replace(/(?<=upstream \w+ \{)[^}]*/, upstreamServers)
    .replace('listen 443', `listen 127.0.0.1:${port}`)
    .replaceAll('/etc/nginx/tls', directory);
  const temporaryPaths = ['client_body', 'proxy', 'fastcgi', 'uwsgi', 'scgi'].map((name) => `${name}_temp_path tmp;`);
  writeFileSync(
    join(directory, 'nginx.conf'),
    `daemon off; master_process off; pid nginx.pid; error_log stderr crit; events {}
     http { access_log off; ${temporaryPaths.join(' ')} ${example} }`,
  );
  startProcess(scope, process.env.NGINX_PATH ?? '/usr/sbin/nginx', ['-p', directory, '-c', 'nginx.conf']);
  scope.after(() => rmSync(directory, { recursive: true }));
  await waitUntil('nginx listens', () => existsSync(join(directory, 'nginx.pid')));
  return `https://127.0.0.1:${port}`;
}
