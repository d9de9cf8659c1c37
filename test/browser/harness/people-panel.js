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
  for (let clickCount = 0; clickCount < 5; clickCount++) {
    await page.click(selector);
    if ((await page.$eval('#host-status', ({ textContent }) => textContent)) !== SHIFTED_LIST_MESSAGE) return;
    await waitForSettledPanel();
  }
  throw new Error(`the panel has ignored 5 clicks on ${selector}`);
}
