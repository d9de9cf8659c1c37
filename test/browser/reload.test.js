import { execFileSync } from 'node:child_process';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { launchChromium } from './harness/browsers.js';
import { Client } from './harness/client.js';
import { Cluster } from './harness/cluster.js';
import { buildCommand } from './harness/process.js';

const TOKEN_LIFETIME_SECONDS = 8;

test('a member reloads the page after its token has expired', async (context) => {
  const cluster = await Cluster.start(context);
  const link = await cluster.fetchMeetingLink('reload', 'guest');
  const guest = await Client.open(await launchChromium(context), 'guest', link, { sources: [] });
  const { page } = guest;
  await guest.waitForPreview();
  await page.waitForSelector('#prejoin:not([hidden])');

  // The page's start can outlast the token, so the page has opened with another.
  const flags = ['--room=reload', '--identity=guest', '--name=guest', `--ttl=${TOKEN_LIFETIME_SECONDS}s`];
  const token = execFileSync(
    buildCommand('cmd/steadycall'),
    ['token', ...flags, '--secrets.token-key-files', cluster.tokenKeyFile],
    { encoding: 'utf8' },
  ).trim();
  const expiry = sleep(1000 * (TOKEN_LIFETIME_SECONDS + 1));
  await page.evaluate((expiringToken) => {
    const connect = probe.room.connect.bind(probe.room);
    /** @type {(urls: string[], token: string, options: object) => Promise<void>} */
    probe.room.connect = (urls, _, options) => connect(urls, expiringToken, options);
    /** @type {HTMLElement} */ (document.querySelector('#join-button')).click();
  }, token);
  await page.waitForSelector('#call:not([hidden])');
  await page.evaluate((expiringToken) => {
    const saved = JSON.parse(String(sessionStorage.getItem('return')));
    sessionStorage.setItem('return', JSON.stringify({ ...saved, token: expiringToken }));
    history.replaceState(null, '', location.href.replace(saved.token, expiringToken));
  }, token);
  await expiry;

  await page.reload();
  await page.locator('#join-button').click();
  await page.waitForSelector('#call:not([hidden])');
});
