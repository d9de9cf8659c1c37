/** Adds half its value to Firefox's takeover gap. Each poll costs a getStats call. */
const POLL_INTERVAL_MS = 100;

/**
 * @typedef {object} PathSample
 * @property {number} time When the statistics were requested. On a busy CPU they arrive much later.
 * @property {boolean} isConnected ICE and DTLS have completed.
 * @property {boolean} hasFailed
 * @property {boolean} hasReceived A packet other than STUN has arrived since the previous sample.
 * @property {boolean} hasReceivedMedia The same for an RTP packet.
 * @property {{address: string, port: number}} [remote] The remote end of the selected candidate pair.
 * @property {number} roundTripMs
 */

/**
 * Samples the network path of a peer connection until the connection is closed.
 * @param {RTCPeerConnection} connection
 * @param {(sample: PathSample) => void} handleSample
 */
export async function monitorPath(connection, handleSample) {
  const isOpen = () => connection.signalingState !== 'closed';
  let previousBytes = 0;
  let previousPacketCount = 0;
  while (isOpen()) {
    const time = performance.now();
    const report = await connection.getStats();
    if (!isOpen()) return;
    const pair = findSelectedPair(report);
    const bytesReceived = pair?.bytesReceived ?? 0;
    const packetCount = [...report.values()].reduce(
      (sum, stats) => sum + ((stats.type === 'inbound-rtp' && stats.packetsReceived) || 0),
      0,
    );
    handleSample({
      time,
      isConnected: connection.connectionState === 'connected',
      hasFailed: connection.connectionState === 'failed',
      hasReceived: bytesReceived > 0 && bytesReceived !== previousBytes,
      hasReceivedMedia: packetCount > previousPacketCount,
      remote: pair && report.get(pair.remoteCandidateId),
      roundTripMs: (pair?.currentRoundTripTime ?? 0) * 1000,
    });
    previousBytes = bytesReceived;
    previousPacketCount = packetCount;
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

/**
 * @param {RTCStatsReport} report
 * @returns {RTCIceCandidatePairStats | undefined}
 */
function findSelectedPair(report) {
  for (const stats of report.values()) {
    if (stats.type === 'transport' && stats.selectedCandidatePairId) return report.get(stats.selectedCandidatePairId);
    if (stats.type === 'candidate-pair' && stats.selected) return stats; // Firefox
  }
  return undefined;
}
