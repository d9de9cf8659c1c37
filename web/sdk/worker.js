/**
 * Starts a worker from text, so that it also loads from a bundle and from another origin. Resolves at
 * the worker's first message, or with undefined if the page's Content Security Policy refuses it.
 * @param {string} source
 * @returns {Promise<Worker | undefined>}
 */
export function startWorker(source) {
  const url = URL.createObjectURL(new Blob([source], { type: 'text/javascript' }));
  return new Promise((resolve, reject) => {
    const worker = Object.assign(new Worker(url), { onmessage: () => resolve(worker), onerror: reject });
  })
    .catch(() => undefined)
    .finally(() => URL.revokeObjectURL(url));
}
