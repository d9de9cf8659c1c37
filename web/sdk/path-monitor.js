/** @import { Reception } from './watchdog.js' */
import { AUDIO_SLOT_COUNT, SSRCS_PER_EPOCH } from './protocol.js';
import { readStats } from './stats.js';

/** The offsets of the first slots among the SSRCs of an epoch. Each video slot has two. */
const FIRST_AUDIO_SSRC_OFFSET = 1;
const FIRST_VIDEO_SSRC_OFFSET = 16;

/**
 * @typedef {object} PathSample
 * @property {boolean} hasReceived A packet other than STUN has arrived since the previous sample.
 * @property {{address?: string, port?: number}} [remote] The remote end of the selected pair. WebKit omits its address.
 * @property {number} roundTripMs
 * @property {number} [uplinkEstimate] The browser's estimate in bits per second, while it has video to send.
 */

/** Follows what a peer connection receives, by its statistics. */
export class PathMonitor {
  #connection;
  #byteCount = 0;
  /**
   * The count of each SSRC's audio packets or decoded frames, when it was seen to rise, and the `time` that this confirms.
   * @type {Map<number, {count: number, deltaCount: number, countTime: number, time: number}>}
   */
  #streams = new Map();

  /** @param {RTCPeerConnection} connection */
  constructor(connection) {
    this.#connection = connection;
  }

  /** @returns {Promise<PathSample>} */
  async readSample() {
    const report = await readStats(this.#connection);
    const time = performance.now();
    const entries = [...report.values()];
    const streams = entries.filter(({ type }) => type === 'inbound-rtp');
    for (const { ssrc, kind, packetsReceived, framesDecoded, keyFramesDecoded = 0 } of streams) {
      const count = kind === 'audio' ? packetsReceived : framesDecoded;
      const previous = this.#streams.get(ssrc) ?? { count: 0, deltaCount: 0, countTime: -Infinity };
      if (!count || count === previous.count) continue;
      // A keyframe alone may be a still picture, so it confirms the video only up to the frame before it.
      const deltaCount = count - keyFramesDecoded;
      const confirmedTime = deltaCount === previous.deltaCount ? previous.countTime : time;
      this.#streams.set(ssrc, { count, deltaCount, countTime: time, time: confirmedTime });
    }
    const pair = findSelectedPair(report);
    // Firefox reports no selected pair during an ICE restart, while packets keep arriving.
    const pairs = pair ? [pair] : entries.filter(({ type }) => type === 'candidate-pair' || type === 'inbound-rtp');
    const previousByteCount = this.#byteCount;
    this.#byteCount = pairs.reduce((sum, stats) => sum + (stats.bytesReceived ?? 0), 0);
    const hasVideoSource = entries.some(({ type, kind }) => type === 'media-source' && kind === 'video');
    return {
      hasReceived: this.#byteCount > 0 && this.#byteCount !== previousByteCount,
      remote: pair && report.get(pair.remoteCandidateId),
      roundTripMs: (pair?.currentRoundTripTime ?? 0) * 1000,
      uplinkEstimate: hasVideoSource ? pair?.availableOutgoingBitrate : undefined,
    };
  }

  /**
   * @param {number} beaconSsrc
   * @returns {Reception}
   */
  getReception(beaconSsrc) {
    const firstSsrc = beaconSsrc - (beaconSsrc % SSRCS_PER_EPOCH);
    const getTime = (/** @type {number} */ offset) => this.#streams.get(firstSsrc + offset)?.time ?? -Infinity;
    const audioTimes = Array.from({ length: AUDIO_SLOT_COUNT }, (_, slot) => getTime(FIRST_AUDIO_SSRC_OFFSET + slot));
    return {
      getAudioTime: () => Math.max(...audioTimes),
      getPictureTime: (slot) => getTime(FIRST_VIDEO_SSRC_OFFSET + 2 * slot),
    };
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
