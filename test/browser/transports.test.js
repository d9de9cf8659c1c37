/** @import { AddressInfo } from 'node:net' */
/** @import { Scope } from './harness/process.js' */
import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, rmSync } from 'node:fs';
import { connect, createServer } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { pipeline } from 'node:stream';
import { test } from 'node:test';
import { launchChromium, launchFirefox } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';
import { waitUntil } from './harness/process.js';

/**
 * Runs in the page, and leaves the browser one transport, as a firewall would.
 * @param {string} transport "tcp" or "tls".
 */
function restrictTransport(transport) {
  const { setRemoteDescription } = RTCPeerConnection.prototype;
  /** @param {RTCSessionDescriptionInit} description */
  RTCPeerConnection.prototype.setRemoteDescription = function ({ type, sdp = '' }) {
    if (transport === 'tls') this.setConfiguration({ ...this.getConfiguration(), iceTransportPolicy: 'relay' });
    else sdp = sdp.replace(/^a=candidate:\S+ 1 udp .*\r\n/gm, '');
    return Reflect.apply(setRemoteDescription, this, [{ type, sdp }]);
  };
}

/**
 * Returns the settings that give each node a self-signed TLS certificate.
 * @param {Scope} scope
 */
function createTLSSettings(scope) {
  const directory = mkdtempSync(join(tmpdir(), 'steadycall-tls-'));
  scope.after(() => rmSync(directory, { recursive: true }));
  const options =
    '-x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -addext subjectAltName=DNS:localhost';
  execFileSync('openssl', ['req', ...options.split(' '), '-keyout', 'key.pem', '-out', 'cert.pem'], {
    cwd: directory,
    stdio: 'pipe',
  });
  return `sfu.tls_cert_file=${join(directory, 'cert.pem')},sfu.tls_key_file=${join(directory, 'key.pem')}`;
}

/**
 * Starts a TCP proxy that delays the start of each connection, and returns its port.
 * @param {Scope} scope
 * @param {number} serverPort
 * @param {number} delayMs
 */
async function startDelayingProxy(scope, serverPort, delayMs) {
  const proxy = createServer((client) =>
    setTimeout(() => pipeline(client, connect(serverPort, '127.0.0.1'), client, () => {}), delayMs),
  );
  await once(proxy.listen(0, '127.0.0.1'), 'listening');
  scope.after(() => proxy.close());
  return /** @type {AddressInfo} */ (proxy.address()).port;
}

/**
 * Runs in the page, and replaces the ports of the TURN endpoints.
 * @param {Record<string, number>} proxyPorts By the endpoint's own port.
 */
function redirectRelays(proxyPorts) {
  const { setConfiguration } = RTCPeerConnection.prototype;
  /** @param {RTCConfiguration} [configuration] */
  RTCPeerConnection.prototype.setConfiguration = function (configuration) {
    const iceServers = configuration?.iceServers?.map((server) => ({
      ...server,
      urls: String(server.urls).replace(/\d+/, (port) => String(proxyPorts[port] ?? port)),
    }));
    setConfiguration.call(this, { ...configuration, iceServers });
  };
}

/**
 * Returns the protocol between a client and its node.
 * @param {Client} client
 */
async function getTransport(client) {
  const [transport] = await client.getStats('transport');
  const pair = (await client.getStats('candidate-pair')).find(
    ({ id, selected }) => selected || id === transport?.selectedCandidatePairId,
  );
  const candidate = (await client.getStats('local-candidate')).find(({ id }) => id === pair?.localCandidateId);
  return candidate?.relayProtocol ?? candidate?.protocol;
}

for (const transport of ['tcp', 'tls']) {
  test(`with UDP blocked, Chromium and Firefox hold a call over ${transport} through a crash`, async (context) => {
    // Firefox binds a random TCP port without checking that it is free. On ::1 it cannot meet the
    // machine's other loopback connections.
    const flags = transport === 'tls' ? ['--set', createTLSSettings(context)] : ['--media-ip', '::1'];
    // The fourth node becomes a standby after the crash, which takes an ICE restart.
    const call = new Call(await Cluster.start(context, '--sfus', '4', ...flags));
    for (const [identity, browser] of Object.entries({
      chromium: await launchChromium(context),
      firefox: await launchFirefox(context),
    })) {
      const client = await Client.open(browser, identity, await call.cluster.fetchMeetingLink(call.room, identity));
      await client.page.evaluate(restrictTransport, transport);
      call.clients.push(await client.join());
    }
    await call.waitForMedia();
    await call.assertTakeover(context, 'SIGKILL');
    await call.cluster.waitForStandbys(call.room, call.clients.length);
    for (const client of call.clients) {
      // Firefox reports no selected pair during the ICE restart that adds the next standby.
      const actual = await waitUntil(`${client.identity} has a selected pair`, () => getTransport(client));
      assert.equal(actual, transport, `transport of ${client.identity}`);
    }
    await call.assertUninterrupted();
  });
}

test('over TLS, Chromium reaches standbys whose connections open at different times', async (context) => {
  const cluster = await Cluster.start(context, '--set', createTLSSettings(context));
  /** @type {Record<string, number>} */
  const proxyPorts = {};
  for (const [index, address] of cluster.mediaAddresses.entries()) {
    // `steadycall dev` puts a node's TLS endpoint on the port after its media port.
    const tlsPort = Number(address.split(':')[1]) + 1;
    proxyPorts[tlsPort] = await startDelayingProxy(context, tlsPort, 500 * index);
  }
  const link = await cluster.fetchMeetingLink('standup', 'chromium');
  const client = await Client.open(await launchChromium(context), 'chromium', link, { sources: [] });
  await client.page.evaluate(restrictTransport, 'tls');
  await client.page.evaluate(redirectRelays, proxyPorts);
  await client.join();
  await cluster.waitForStandbys('standup', 1);
  assert.equal(await getTransport(client), 'tls');
});
