import assert from 'node:assert/strict';
import { createHmac } from 'node:crypto';
import { createSocket } from 'node:dgram';
import { once } from 'node:events';
import { test } from 'node:test';
import { launchChromium, launchFirefox, openPage } from './harness/browsers.js';
import { Cluster } from './harness/cluster.js';
import { waitUntil } from './harness/process.js';

const USERNAME_ATTRIBUTE = 0x0006;
const INTEGRITY_ATTRIBUTE = 0x0008;
const HEADER_SIZE = 20;
const PASSWORD = '0123456789abcdef0123456789abcdef';
const SDP = `a=ice-ufrag:node\r\na=ice-pwd:${PASSWORD}\r\na=fingerprint:sha-256 ${Array(32).fill('AB').join(':')}\r\n`;

/**
 * Returns the receiver's username fragment of a STUN request, and whether it is signed with PASSWORD (RFC 8489, 14.5).
 * @param {Buffer} packet
 */
function parseRequest(packet) {
  const request = { username: '', isSigned: false };
  for (let offset = HEADER_SIZE; offset < packet.length;) {
    const [type, length] = [packet.readUInt16BE(offset), packet.readUInt16BE(offset + 2)];
    const value = packet.subarray(offset + 4, offset + 4 + length);
    if (type === USERNAME_ATTRIBUTE) request.username = value.toString().split(':')[0];
    if (type === INTEGRITY_ATTRIBUTE) {
      const signed = Buffer.from(packet.subarray(0, offset));
      signed.writeUInt16BE(offset + 4 + length - HEADER_SIZE, 2);
      request.isSigned = createHmac('sha1', PASSWORD).update(signed).digest().equals(value);
    }
    offset += 4 + Math.ceil(length / 4) * 4;
  }
  return request;
}

/**
 * Runs in the page.
 * @param {string} sdp
 * @param {string} address
 * @param {string} method
 */
async function sendReport(sdp, address, method) {
  const { SilenceReporter } = await import(String('/sdk/silence-report.js'));
  const reporter = new SilenceReporter();
  reporter.handleOffer({ sdp, silenceAddresses: [address] });
  reporter[method]();
  reporter.close();
}

test('a report of silence is an ICE check that is signed for the node', async (context) => {
  const cluster = await Cluster.start(context);
  for (const [name, launchBrowser] of Object.entries({ Chromium: launchChromium, Firefox: launchFirefox })) {
    await context.test(`in ${name}`, async (subtest) => {
      const page = await openPage(await launchBrowser(subtest));
      await page.goto(`${cluster.gatewayUrls[0]}/sdk/index.js`);
      for (const [method, username] of Object.entries({ reportSilence: 'node+silent', reportGap: 'node+gap' })) {
        const socket = createSocket('udp4');
        subtest.after(() => socket.close());
        await once(socket.bind(0, '127.0.0.1'), 'listening');
        /** @type {Buffer[]} */
        const packets = [];
        socket.on('message', (packet) => packets.push(packet));
        // A report may expire before a busy browser has sent it.
        const packet = await waitUntil('a report has arrived', async () => {
          if (packets.length === 0) await page.evaluate(sendReport, SDP, `127.0.0.1:${socket.address().port}`, method);
          return packets[0];
        });
        assert.deepEqual(parseRequest(packet), { username, isSigned: true });
      }
    });
  }
});
