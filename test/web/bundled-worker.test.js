import assert from 'node:assert/strict';
import { readFile } from 'node:fs/promises';
import { test } from 'node:test';

const SDK_URL = new URL('../../web/sdk/', import.meta.url);
const EMITTED_WORKER_URL = 'https://application.example/assets/worker.js';

/** Imports keyframe-gate.js as Vite and webpack build it: only the URL in `new Worker(new URL(...))` names a worker. */
async function importBundledGate() {
  const source = (await readFile(new URL('keyframe-gate.js', SDK_URL), 'utf8'))
    .replaceAll("new Worker(new URL('./keyframe-worker.js'", `new Worker(new URL('${EMITTED_WORKER_URL}'`)
    .replaceAll('import.meta.url', `'${SDK_URL}'`)
    .replaceAll("from './", `from '${SDK_URL}`);
  return import(`data:text/javascript,${encodeURIComponent(source)}`);
}

class TrustedScriptUrl {
  constructor(/** @type {string} */ url) {
    this.url = url;
  }
}

test("a bundled keyframe gate starts the emitted worker under Trusted Types with worker-src 'self'", async () => {
  /** @type {{url: string, options: WorkerOptions}[]} */
  const startedWorkers = [];
  class PageWorker {
    onmessage() {}
    onerror() {}
    constructor(/** @type {unknown} */ scriptUrl, /** @type {WorkerOptions} */ options) {
      if (!(scriptUrl instanceof TrustedScriptUrl)) throw new TypeError('the URL is not a TrustedScriptURL');
      const isLoaded = scriptUrl.url === EMITTED_WORKER_URL;
      if (isLoaded) startedWorkers.push({ url: scriptUrl.url, options });
      queueMicrotask(() => (isLoaded ? this.onmessage() : this.onerror()));
    }
  }
  const createScriptURL = (/** @type {string} */ url) => new TrustedScriptUrl(url);
  Object.assign(globalThis, { Worker: PageWorker, trustedTypes: { createPolicy: () => ({ createScriptURL }) } });

  const { KeyframeGate } = await importBundledGate();
  await new KeyframeGate().started;
  assert.deepEqual(startedWorkers, [{ url: EMITTED_WORKER_URL, options: { type: 'module' } }]);
  assert.equal(globalThis.Worker, PageWorker);
});
