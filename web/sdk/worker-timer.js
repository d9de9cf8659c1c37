import { startWorker } from './worker.js';

const WORKER_SOURCE = `
onmessage = ({ data: { id, delayMs } }) => setTimeout(() => postMessage(id), delayMs);
postMessage('started');`;

/** Measures one delay at a time. A hidden, silent tab runs its own timers once a second, and a worker's on time. */
export class WorkerTimer {
  #worker = startWorker(WORKER_SOURCE);
  #latestId = 0;

  /**
   * The page's timer runs too, for a page whose Content Security Policy refuses the worker.
   * @param {number} delayMs
   * @returns {Promise<void>}
   */
  waitFor(delayMs) {
    const id = ++this.#latestId;
    return new Promise((resolve) => {
      const pageTimer = setTimeout(resolve, delayMs);
      void this.#worker.then((worker) => {
        if (!worker || id !== this.#latestId) return;
        worker.onmessage = ({ data }) => {
          if (data !== id) return;
          clearTimeout(pageTimer);
          resolve();
        };
        worker.postMessage({ id, delayMs });
      });
    });
  }

  close() {
    void this.#worker.then((worker) => worker?.terminate());
  }
}
