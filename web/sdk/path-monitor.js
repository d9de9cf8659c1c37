import { FIRST_VIDEO_SLOT_INDEX } from './protocol.js';
import { readStats } from './stats.js';
import { WorkerTimer } from './worker-timer.js';

/** Adds half its value to Firefox's takeover gap. Each poll costs a getStats call. */
const POLL_INTERVAL_MS = 100;
/** Packets of one stream in one sample. The comfort noise of DTX has fewer. */
const MIN_SPEECH_PACKETS = 2;

/**
 * @typedef {object} PathSample
 * @property {number} time When the statistics were requested. On a busy CPU they arrive much later.
 * @property {boolean} isConnected ICE and DTLS have completed.
 * @property {boolean} hasFailed
 * @property {boolean} hasReceived A packet other than STUN has arrived since the previous sample.
 * @property {boolean} hasReceivedMedia The same for an RTP packet.
 * @property {boolean} hasReceivedSpeech The same for continuous audio.
 * @property {boolean} hasSentSpeech
 * @property {{slot: number, ssrc: number, frameCount: number}[]} pictures The video streams that have decoded a frame.
 * @property {{address?: string, port: number}} [remote] The selected pair's remote end. WebKit may omit the address.
 * @property {number} roundTripMs
 */

/**
 * Samples the network path of a peer connection until the connection is closed.
 * @param {RTCPeerConnection} connection
 * @param {(sample: PathSample) => boolean} handleSample Returns whether a deadline is near.
 */
export async function monitorPath(connection, handleSample) {
  const timer = new WorkerTimer();
  await samplePath(connection, handleSample, timer).finally(() => timer.close());
}

/**
 * @param {RTCPeerConnection} connection
 * @param {(sample: PathSample) => boolean} handleSample
 * @param {WorkerTimer} timer
 */
async function samplePath(connection, handleSample, timer) {
  const isOpen = () => connection.signalingState !== 'closed';
  let previousBytes = 0;
  /** @type {Map<string, number>} */
  let previousCounts = new Map();
  while (isOpen()) {
    const { time, report } = await readStats(connection);
    if (!isOpen()) return;
    const pair = findSelectedPair(report);
    // Firefox reports no selected pair during an ICE restart, while packets keep arriving.
    const pairs = pair ? [pair] : [...report.values()].filter(({ type }) => type === 'candidate-pair');
    const bytesReceived = pairs.reduce((sum, stats) => sum + (stats.bytesReceived ?? 0), 0);
    const streams = [...report.values()].filter(({ type }) => type === 'inbound-rtp' || type === 'outbound-rtp');
    const counts = new Map(streams.map((stats) => [stats.id, stats.packetsReceived ?? stats.packetsSent ?? 0]));
    /** @type {(type: string, minCount: number, kind?: string) => boolean} */
    const hasNewPackets = (type, minCount, kind) =>
      streams.some(
        (stats) =>
          stats.type === type &&
          stats.kind === (kind ?? stats.kind) &&
          counts.get(stats.id) - (previousCounts.get(stats.id) ?? 0) >= minCount,
      );
    const hasReceivedMedia = hasNewPackets('inbound-rtp', 1);
    const isUrgent = handleSample({
      time,
      isConnected: connection.connectionState === 'connected',
      hasFailed: connection.connectionState === 'failed',
      hasReceived: hasReceivedMedia || (bytesReceived > 0 && bytesReceived !== previousBytes),
      hasReceivedMedia,
      hasReceivedSpeech: hasNewPackets('inbound-rtp', MIN_SPEECH_PACKETS, 'audio'),
      hasSentSpeech: hasNewPackets('outbound-rtp', MIN_SPEECH_PACKETS, 'audio'),
      pictures: streams
        .filter(({ framesDecoded }) => framesDecoded > 0)
        .map(({ mid, ssrc, framesDecoded }) => ({
          slot: Number(mid) - FIRST_VIDEO_SLOT_INDEX,
          ssrc,
          frameCount: framesDecoded,
        })),
      remote: pair && report.get(pair.remoteCandidateId),
      roundTripMs: (pair?.currentRoundTripTime ?? 0) * 1000,
    });
    previousBytes = bytesReceived;
    previousCounts = counts;
    await timer.waitFor(isUrgent ? POLL_INTERVAL_MS / 2 : POLL_INTERVAL_MS);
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
