/** @import { Scope } from './harness/process.js' */
import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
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
    const call = new Call(
      await Cluster.start(context, ...(transport === 'tls' ? ['--set', createTLSSettings(context)] : [])),
    );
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
    for (const client of call.clients) {
      // Firefox reports no selected pair during the ICE restart that adds the next standby.
      const actual = await waitUntil(`${client.identity} has a selected pair`, () => getTransport(client));
      assert.equal(actual, transport, `transport of ${client.identity}`);
    }
    await call.assertUninterrupted();
  });
}
