/** @import { Browser, BrowserContext } from 'puppeteer-core' */
/** @import { Scope } from './process.js' */
import { existsSync, mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { delimiter, join } from 'node:path';
import puppeteer from 'puppeteer-core';
import { writeSpeechFile, writeVideoFile } from './capture-files.js';
import { TIMEOUT_MS } from './process.js';

/** Two simulcast layers at a low frame rate, so that a call fits 2 cores. */
export const SMALL_CAMERA = { height: 360, frameRate: 10 };
export const FULL_CAMERA = { height: 720, frameRate: 30 };

/**
 * @param {string} variable The environment variable that overrides the search.
 * @param {string[]} names
 */
function findExecutable(variable, names) {
  const candidates = (process.env.PATH ?? '')
    .split(delimiter)
    .flatMap((directory) => names.map((name) => join(directory, name)));
  const path = process.env[variable] ?? candidates.find((candidate) => existsSync(candidate));
  if (!path) throw new Error(`none of ${names.join(', ')} is on PATH; install one or set ${variable}`);
  return path;
}

/**
 * @param {Scope} scope
 * @param {{height: number, frameRate: number}} camera
 * @param {string[]} extraFlags
 * @param {{isThrottled?: boolean}} options Puppeteer otherwise keeps the timers of hidden tabs at full speed.
 */
export async function launchChromium(scope, camera = SMALL_CAMERA, extraFlags = [], { isThrottled = false } = {}) {
  const directory = mkdtempSync(join(tmpdir(), 'steadycall-capture-'));
  scope.after(() => rmSync(directory, { recursive: true }));
  writeSpeechFile(join(directory, 'speech.wav'));
  writeVideoFile(join(directory, 'camera.y4m'), camera);
  const browser = await puppeteer.launch({
    acceptInsecureCerts: true,
    timeout: TIMEOUT_MS,
    executablePath: findExecutable('CHROMIUM_PATH', ['chromium', 'chromium-browser', 'google-chrome']),
    ignoreDefaultArgs: isThrottled && [
      '--disable-background-timer-throttling',
      '--disable-renderer-backgrounding',
      '--disable-backgrounding-occluded-windows',
    ],
    args: [
      '--use-fake-ui-for-media-stream',
      '--use-fake-device-for-media-stream',
      `--use-file-for-fake-audio-capture=${join(directory, 'speech.wav')}`,
      `--use-file-for-fake-video-capture=${join(directory, 'camera.y4m')}`,
      '--disable-features=WebRtcHideLocalIpsWithMdns',
      // Each window would preload its address bar's popups, which takes 1.5 s of CPU.
      '--disable-features=WebUIOmniboxPopup,WebUIOmniboxAimPopup,WebUIOmniboxFullPopup,SpareRendererForSitePerProcess',
      '--disable-component-update',
      '--disable-gpu',
      '--ignore-certificate-errors',
      ...extraFlags,
      ...(process.getuid?.() === 0 ? ['--no-sandbox'] : []),
    ],
  });
  scope.after(() => browser.close());
  return browser;
}

/** @param {Scope} scope */
export async function launchFirefox(scope) {
  const browser = await puppeteer.launch({
    acceptInsecureCerts: true,
    timeout: TIMEOUT_MS,
    browser: 'firefox',
    executablePath: findExecutable('FIREFOX_PATH', ['firefox-esr', 'firefox']),
    extraPrefsFirefox: {
      'media.navigator.streams.fake': true,
      'media.navigator.permission.disabled': true,
      // Firefox pairs a loopback server only with a loopback candidate. It gathers one only with
      // this preference, and only for a page that has a capture permission.
      'media.peerconnection.ice.loopback': true,
      'permissions.default.camera': 1,
      'permissions.default.microphone': 1,
      'media.peerconnection.ice.obfuscate_host_addresses': false,
      // Saves the start of content processes that no test uses.
      'dom.ipc.processPrelaunch.enabled': false,
    },
  });
  scope.after(() => browser.close());
  return browser;
}

/**
 * Opens a blank page whose waits have the tests' timeout.
 * @param {Browser | BrowserContext} browser
 */
export async function openPage(browser) {
  const page = await browser.newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  return page;
}
