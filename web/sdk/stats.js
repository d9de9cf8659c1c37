/** A lost request blinds the watchdog for this long. A shorter interval adds requests on a CPU that is already busy. */
const RETRY_INTERVAL_MS = 200;

/**
 * Returns a connection's statistics and the time of their request. Firefox never settles
 * a small share of the requests, so the request is repeated until one of them settles.
 * @param {RTCPeerConnection} connection
 * @returns {Promise<{time: number, report: RTCStatsReport}>}
 */
export function readStats(connection) {
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  let retryTimer;
  return new Promise((resolve, reject) => {
    const requestStats = () => {
      const time = performance.now();
      connection.getStats().then((report) => resolve({ time, report }), reject);
      if (connection.signalingState !== 'closed') retryTimer = setTimeout(requestStats, RETRY_INTERVAL_MS);
    };
    requestStats();
  }).finally(() => clearTimeout(retryTimer));
}
