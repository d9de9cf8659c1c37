/** @import { Page } from 'puppeteer-core' */
import { setTimeout as sleep } from 'node:timers/promises';
import { SHIFTED_LIST_MESSAGE } from '../../../web/meeting/messages.js';

/** Outlasts the time in which the panel ignores a click where another row was, and a double click. */
export const waitForSettledPanel = () => sleep(600);

/**
 * Clicks a button of the participant panel, and again as long as the page asks for that.
 * @param {Page} page
 * @param {string} selector
 */
export async function clickPanelButton(page, selector) {
  await page.click(selector);
  while ((await page.$eval('#host-status', ({ textContent }) => textContent)) === SHIFTED_LIST_MESSAGE) {
    await waitForSettledPanel();
    await page.click(selector);
  }
}
