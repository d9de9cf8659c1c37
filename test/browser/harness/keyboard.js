/**
 * @param {import('puppeteer-core').Page} page
 * @param {import('puppeteer-core').KeyInput} key
 */
export async function pressWithControl({ keyboard }, key) {
  await keyboard.down('Control');
  await keyboard.press(key);
  await keyboard.up('Control');
}
