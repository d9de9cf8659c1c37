/** A lost request blinds the watchdog for this long. A shorter interval adds requests on a CPU that is already busy. */
const RETRY_INTERVAL_MS = 200;

/**
 * Returns a connection's statistics and the time of their request. Firefox never settles
 * a small share of the requests, so the request is repeated until one of them settles.
 * The interval doubles, or the requests would pile up on a CPU that takes longer than it for each.
 * @param {RTCPeerConnection} connection
 * @returns {Promise<{time: number, report: RTCStatsReport}>}
 */
export function readStats(connection) {
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  let retryTimer;
  return new Promise((resolve, reject) => {
    const requestStats = (intervalMs = RETRY_INTERVAL_MS) => {
      const time = performance.now();
      connection.getStats().then((report) => resolve({ time, report }), reject);
      if (connection.signalingState !== 'closed') retryTimer = setTimeout(requestStats, intervalMs, 2 * intervalMs);
    };
    requestStats();
  }).finally(() => clearTimeout(retryTimer));
}
