/** @import { Browser } from 'puppeteer-core' */
/** @import { Scope } from '../harness/process.js' */
/** @import { Server } from './servers.js' */
import { join } from 'node:path';
import { FULL_CAMERA, openPage } from '../harness/browsers.js';
import { Link } from '../harness/link.js';
import { installProbe } from '../harness/probe.js';
import { REPOSITORY_DIRECTORY } from '../harness/process.js';

/** @typedef {{scope: Scope, server: Server, seed: number, codec: string, omitsFallback?: boolean}} Run */

/** Runs in the page: joins as a client that has no fallback stream. */
function omitFallback() {
  const { stringify } = JSON;
  JSON.stringify = (/** @type {unknown} */ value) =>
    stringify(value, (key, field) => (key === 'acceptsFallback' || key === 'acceptsParity' ? undefined : field));
}

/**
 * Opens the benchmark's page behind a link of scenarios/peak.yaml, which carries its media and its signalling.
 * @param {Run} run
 * @param {Browser} browser
 * @param {string} identity The link's profile and the index of its draw, as in "weak-1".
 * @param {{cameraHeight: number, tileHeight: number}} sizes 0 sends nothing, or shows nothing.
 */
export async function openParticipant(run, browser, identity, { cameraHeight, tileHeight }) {
  const { scope, server, seed, codec, omitsFallback } = run;
  const [profile, index] = identity.split('-');
  const page = await openPage(await browser.createBrowserContext());
  page.on('pageerror', (error) => console.log(`${identity}: ${error}`));
  page.on('console', (message) => message.type() === 'warn' && console.log(`${identity}: ${message.text()}`));
  await page.setViewport({ width: 1300, height: 760 });
  const scenario = join(REPOSITORY_DIRECTORY, 'scenarios/peak.yaml');
  const link = await Link.start(scope, server.mediaAddresses, { scenario, seed, profile, index: Number(index) });
  const { addresses } = link;
  await page.evaluateOnNewDocument(installProbe, { camera: FULL_CAMERA, addresses, signallingDelayMs: 0 });
  if (omitsFallback) await page.evaluateOnNewDocument(omitFallback);
  await page.goto(server.pageUrl);
  await page.mouse.click(1, 1); // Permits audio playback.
  /** @type {import('puppeteer-core').JSHandle<typeof import('./page/main.js')>} */
  const main = await page
    .evaluateHandle(`import('/page/${server.driver}.js').then(() => import('/page/main.js'))`)
    .then();
  if (cameraHeight) await main.evaluate((module, ...values) => module.startDevices(...values), identity, cameraHeight);
  const url = await link.proxyUrl(server.url);
  const settings = {
    driver: server.driver,
    url,
    token: await server.createToken(identity),
    codec,
    tileHeight,
    addresses,
  };
  return {
    identity,
    page,
    link,
    joinCall: () => main.evaluateHandle((module, value) => module.joinCall(value), settings),
    /** @param {{startTime: number, speakers: string[]}} conversation */
    setConversation: (conversation) =>
      main.evaluate((module, value) => Object.assign(module.conversation, value), conversation),
    /** @param {number} tileCount */
    limitObservation: (tileCount) =>
      main.evaluate((module, value) => Object.assign(module.observation, value), { tileCount }),
    /** @returns {Promise<typeof import('./page/main.js').record>} */
    getRecord: async () => JSON.parse(await main.evaluate((module) => JSON.stringify(module.record))),
  };
}
