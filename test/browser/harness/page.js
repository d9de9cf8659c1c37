/** @import { Page } from 'puppeteer-core' */
/** @import { Cluster } from './cluster.js' */
import { execFileSync } from 'node:child_process';
import { join } from 'node:path';
import { buildCommand, waitUntil } from './process.js';

/**
 * Returns the link that `steadycall token` prints.
 * @param {Cluster} cluster
 * @param {Record<string, string>} flags
 */
export function mintMeetingLink(cluster, flags) {
  const parameters = ['token', ...Object.entries(flags).map(([name, value]) => `--${name}=${value}`)];
  const env = { STEADYCALL_SECRETS_TOKEN_KEY_FILES: cluster.tokenKeyFile };
  return execFileSync(buildCommand('cmd/steadycall'), parameters, { env, encoding: 'utf8' }).trim();
}

/**
 * Saves a screenshot if SCREENSHOT_DIRECTORY is set.
 * @param {Page} page
 * @param {string} name
 */
export async function saveScreenshot(page, name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: `${join(directory, name)}.png` });
}

/**
 * Waits until a visible element that matches `selector` shows `text`.
 * @param {Page} page
 * @param {string} selector
 * @param {string} text
 */
export function waitForText(page, selector, text) {
  /** @type {(elements: Element[], expected: string) => boolean} */
  const showsText = (elements, expected) =>
    elements.some(
      (element) => element.checkVisibility() && /** @type {HTMLElement} */ (element).innerText.includes(expected),
    );
  return waitUntil(`${selector} shows "${text}"`, () => page.$$eval(selector, showsText, text));
}
