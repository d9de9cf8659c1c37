/**
 * Starts a worker from text, so that it also loads from a bundle and from another origin. Resolves at
 * the worker's first message, or with undefined if the page's Content Security Policy refuses it.
 * @param {string} source
 * @returns {Promise<Worker | undefined>}
 */
export function startWorker(source) {
  const url = URL.createObjectURL(new Blob([source], { type: 'text/javascript' }));
  return waitForWorker(() => new Worker(url)).finally(() => URL.revokeObjectURL(url));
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
