/** @type {{createScriptURL: (url: string) => string} | undefined} */
let trustedTypesPolicy;

/**
 * Returns `url` as a TrustedScriptURL, or unchanged if the browser lacks Trusted Types or the page refuses the policy.
 * @param {string} url The URL of one of the SDK's own workers, never an application's input.
 */
function createTrustedUrl(url) {
  try {
    trustedTypesPolicy ??= Reflect.get(globalThis, 'trustedTypes')?.createPolicy('steadycall', {
      createScriptURL: String,
    });
  } catch {
    // The page can still accept a string, directly or through its default policy.
  }
  return trustedTypesPolicy?.createScriptURL(url) ?? url;
}

/**
 * Calls `createWorker` with a global `Worker` that makes its URL trusted. Only that call of the constructor gets
 * the URL that a bundler has given the worker. The call is synchronous, so no other script sees the substitution.
 * @param {() => Worker} createWorker Constructs one of the SDK's own workers.
 */
export function createWithTrustedUrl(createWorker) {
  const PageWorker = Worker;
  Reflect.set(globalThis, 'Worker', function (/** @type {URL} */ url, /** @type {WorkerOptions} */ options) {
    return new PageWorker(createTrustedUrl(String(url)), options);
  });
  try {
    return createWorker();
  } finally {
    Reflect.set(globalThis, 'Worker', PageWorker);
  }
}

/**
 * Starts a worker from text, so that it also loads from a bundle and from another origin. Resolves at
 * the worker's first message, or with undefined if the page's Content Security Policy refuses it.
 * @param {string} source
 * @returns {Promise<Worker | undefined>}
 */
export function startWorker(source) {
  const url = URL.createObjectURL(new Blob([source], { type: 'text/javascript' }));
  return waitForWorker(() => new Worker(createTrustedUrl(url))).finally(() => URL.revokeObjectURL(url));
}

/**
 * Resolves at the first message of the worker that `createWorker` returns, or with undefined if it cannot load.
 * @param {() => Worker} createWorker
 * @returns {Promise<Worker | undefined>}
 */
export function waitForWorker(createWorker) {
  return new Promise((resolve, reject) => {
    const worker = Object.assign(createWorker(), { onmessage: () => resolve(worker), onerror: reject });
  }).catch(() => undefined);
}
