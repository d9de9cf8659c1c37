import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { randomInt } from 'node:crypto';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { launchChromium, openPage } from './harness/browsers.js';
import { Cluster } from './harness/cluster.js';
import { buildCommand, REPOSITORY_DIRECTORY, startProcess, waitUntil } from './harness/process.js';

const PASSWORD = 'example';
const GUEST_NAME = '<b>Bao</b>';

test('the example application, from its tokens to its webhooks', async (context) => {
  const directory = mkdtempSync(join(tmpdir(), 'steadycall-example-'));
  context.after(() => rmSync(directory, { recursive: true }));
  const secretPath = join(directory, 'webhook.key');
  // The cluster needs the port before the server starts. No other test and no outgoing connection uses this range.
  const port = randomInt(10_100, 11_000);
  writeFileSync(secretPath, `${'s'.repeat(43)}\n`, { mode: 0o600 });
  const settings = `webhook.url=http://127.0.0.1:${port}/webhook,webhook.secret_file=${secretPath}`;
  const cluster = await Cluster.start(context, '--stores', '1', '--sfus', '1', '--set', settings);
  const { url } = await startProcess(context, 'env', [
    `STEADYCALL_URL=${cluster.gatewayUrls[0]}`,
    `STEADYCALL_SECRETS_TOKEN_KEY_FILES=${cluster.tokenKeyFile}`,
    `WEBHOOK_SECRET_FILE=${secretPath}`,
    `HOST_PASSWORD=${PASSWORD}`,
    `PORT=${port}`,
    process.execPath,
    join(REPOSITORY_DIRECTORY, 'examples/meetings/server.js'),
  ]).readJson();
  const browser = await launchChromium(context);

  /**
   * @param {string} name
   * @param {string} password
   * @param {string} expectedStatus
   */
  const joinRoom = async (name, password, expectedStatus) => {
    const page = await openPage(await browser.createBrowserContext());
    await page.goto(url);
    await page.type('[name=name]', name);
    await page.type('[name=password]', password);
    await page.click('form button');
    await page.waitForFunction((text) => document.querySelector('#status')?.textContent === text, {}, expectedStatus);
    return page;
  };
  /** @param {string} expected */
  const waitForAttendance = (expected) =>
    waitUntil(`the attendance is ${expected}`, async () => {
      const response = await fetch(`${url}/attendance`, { headers: { Authorization: `Bearer ${PASSWORD}` } });
      /** @type {{name: string, state: string}[]} */
      const members = await response.json();
      return members.map(({ name, state }) => `${name} ${state}`).join(', ') === expected;
    });

  await joinRoom('Cyd', 'wrong', "The host's password is wrong.");
  const stranger = await joinRoom('Dee', '', 'Waiting for a host.');
  await waitForAttendance('Dee waiting');
  // Without a leave at `pagehide`, the member would end by its timeout.
  await stranger.evaluate(() => dispatchEvent(new Event('pagehide')));
  await stranger.waitForSelector('#status::-p-text(The call has ended: requested)');
  await waitForAttendance('Dee not admitted');
  const guest = await joinRoom(GUEST_NAME, '', 'Waiting for a host.');
  await waitForAttendance(`Dee not admitted, ${GUEST_NAME} waiting`);

  const host = await joinRoom('Ada', PASSWORD, 'In the call.');
  const admitButton = await host.waitForSelector('#guests button');
  assert.equal(await admitButton?.evaluate((button) => button.textContent), `Admit ${GUEST_NAME}`);
  await admitButton?.click();
  for (const page of [host, guest]) await page.waitForFunction(() => document.querySelector('video')?.videoWidth);

  const credentials = ['--url', cluster.gatewayUrls[0], '--secrets.token-key-files', cluster.tokenKeyFile];
  const room = await host.$eval('[name=room]', (input) => /** @type {HTMLInputElement} */ (input).value);
  const recorder = spawn(buildCommand('cmd/steadycall'), ['record', room, '--output', directory, ...credentials]);
  context.after(() => recorder.kill('SIGKILL'));
  await guest.waitForSelector('#recording:not([hidden])::-p-text(is being recorded)');
  recorder.kill('SIGKILL');
  await guest.waitForSelector('#recording:not([hidden])::-p-text(is interrupted)');

  await guest.click('#leave');
  await waitForAttendance(`Dee not admitted, ${GUEST_NAME} left, Ada present`);
  const headers = { Authorization: `Bearer ${PASSWORD}` };
  assert.equal((await (await fetch(`${url}/attendance`, { headers })).json())[0].findings, undefined);
  assert.equal((await fetch(`${url}/attendance`)).status, 401);
  assert.equal((await fetch(`${url}/webhook`, { method: 'POST', body: '{}' })).status, 401);
});
