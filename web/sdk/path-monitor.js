/** @import { Beacon } from './beacon.js' */
/** @import { Reception } from './watchdog.js' */
import { AUDIO_SLOT_COUNT, FIRST_AUDIO_SLOT_INDEX, FIRST_VIDEO_SLOT_INDEX, SSRCS_PER_EPOCH } from './protocol.js';
import { readStats } from './stats.js';

/** Adds half its value to Firefox's takeover gap. Each sample costs a getStats call. */
export const SAMPLE_INTERVAL_MS = 100;
/** An older sample means that the statistics are late, as on a busy CPU, and not that a stream has stopped. */
const MAX_SAMPLE_AGE_MS = 1.5 * SAMPLE_INTERVAL_MS;
/** The offsets of the first slots among the SSRCs of an epoch. Each video slot has two. */
const FIRST_AUDIO_SSRC_OFFSET = 1;
const FIRST_VIDEO_SSRC_OFFSET = 16;
/** A stream counts as undecodable at this many frames. A single one may be a keyframe that awaits its playout time. */
const MIN_UNDECODED_COUNT = 2;

/**
 * @typedef {object} PathSample
 * @property {number} time When the statistics were requested. On a busy CPU they arrive much later.
 * @property {boolean} hasReceived A packet other than STUN has arrived since the previous sample.
 * @property {{address?: string, port: number}} [remote] The selected pair's remote end. WebKit may omit the address.
 * @property {number} roundTripMs
 */

/**
 * The frames that a video stream has received since it last decoded a delta frame.
 * @typedef {object} Backlog
 * @property {number} deltaCount The decoded delta frames. In Firefox it falls by each keyframe that the decoder refuses.
 * @property {boolean} hasFallen Whether the latest change of `deltaCount` was a fall.
 * @property {number} initialCount The received frames less the decoded ones, when `deltaCount` last rose.
 * @property {number} count How far that difference has risen since.
 * @property {number} receiveTime When `count` last rose.
 * @property {boolean} hasRejoined Whether a rejoin has been requested while the stream was undecodable.
 */

/** Follows what a peer connection receives, by its statistics. */
export class PathMonitor {
  #connection;
  #byteCount = 0;
  /** When the latest statistics arrived. */
  #reportTime = -Infinity;
  /** When they were requested. */
  #requestTime = -Infinity;
  /** When a beacon last reported no speech. */
  #silenceTime = -Infinity;
  /**
   * The count of each SSRC's audio packets or decoded frames, when it was seen to rise, and the `time` that this confirms.
   * @type {Map<number, {count: number, deltaCount: number, countTime: number, time: number}>}
   */
  #streams = new Map();
  /** @type {Map<number, Backlog>} By SSRC. */
  #backlogs = new Map();

  /** @param {RTCPeerConnection} connection */
  constructor(connection) {
    this.#connection = connection;
  }

  /** @returns {Promise<PathSample>} */
  async readSample() {
    const { time, report } = await readStats(this.#connection);
    this.#reportTime = performance.now();
    this.#requestTime = time;
    const entries = [...report.values()];
    const streams = entries.filter(({ type }) => type === 'inbound-rtp');
    for (const stats of streams) {
      this.#recordStream(stats);
      if (stats.kind === 'video') this.#recordBacklog(stats);
    }
    const pair = findSelectedPair(report);
    // Firefox reports no selected pair during an ICE restart, while packets keep arriving.
    const counters = pair ? [pair] : entries.filter(({ type }) => type === 'candidate-pair');
    const previousByteCount = this.#byteCount;
    this.#byteCount = [...counters, ...streams].reduce((sum, stats) => sum + (stats.bytesReceived ?? 0), 0);
    return {
      time,
      hasReceived: this.#byteCount > 0 && this.#byteCount !== previousByteCount,
      remote: pair && report.get(pair.remoteCandidateId),
      roundTripMs: (pair?.currentRoundTripTime ?? 0) * 1000,
    };
  }

  /**
   * Returns what has arrived from one owner.
   * @param {number} now
   * @param {number} ownerSsrc Any SSRC of that owner's epoch.
   * @param {Beacon} beacon That owner's latest.
   * @returns {Reception}
   */
  getReception(now, ownerSsrc, { hasSpeech, countsKeyframes }) {
    if (!hasSpeech) this.#silenceTime = now;
    const firstSsrc = ownerSsrc - (ownerSsrc % SSRCS_PER_EPOCH);
    const reportDelayMs = Math.max(0, now - this.#reportTime - MAX_SAMPLE_AGE_MS);
    const getTime = (/** @type {number} */ offset, countsAll = false) => {
      const stream = this.#streams.get(firstSsrc + offset);
      const backlog = this.#backlogs.get(firstSsrc + offset);
      const time = Math.max(
        (countsAll ? stream?.countTime : stream?.time) ?? -Infinity,
        backlog?.hasRejoined ? backlog.receiveTime : -Infinity,
      );
      return time === -Infinity ? time : Math.min(now, time + reportDelayMs);
    };
    const getAudioTime = () =>
      Math.max(...Array.from({ length: AUDIO_SLOT_COUNT }, (_, slot) => getTime(FIRST_AUDIO_SSRC_OFFSET + slot)));
    return {
      getAudioTime: () => {
        // Late statistics that precede the start of the speech are no evidence of its loss.
        if (reportDelayMs > 0 && this.#requestTime < this.#silenceTime + SAMPLE_INTERVAL_MS) return now;
        if (getAudioTime() === -Infinity) this.#recordNewAudioStreams(now);
        return getAudioTime();
      },
      getPictureTime: (slot) => getTime(FIRST_VIDEO_SSRC_OFFSET + 2 * slot, countsKeyframes),
    };
  }

  /**
   * Lets the complete frames of each undecodable stream count as its pictures, until it decodes a delta frame.
   * If this rejoin does not repair such a stream, its sender is at fault, and no further rejoin would.
   */
  handleRejoinRequest() {
    for (const backlog of this.#backlogs.values()) backlog.hasRejoined ||= backlog.count >= MIN_UNDECODED_COUNT;
  }

  /** @param {RTCInboundRtpStreamStats} stats */
  #recordBacklog({ ssrc, framesReceived = 0, framesDecoded = 0, keyFramesDecoded = 0 }) {
    const deltaCount = framesDecoded - keyFramesDecoded;
    const undecodedCount = framesReceived - framesDecoded;
    let backlog = this.#backlogs.get(ssrc);
    // Firefox increments keyFramesDecoded before framesDecoded, so a rise by 1 after a fall may be that of a keyframe.
    if (!backlog || deltaCount > backlog.deltaCount + Number(backlog.hasFallen)) {
      backlog = {
        deltaCount,
        hasFallen: false,
        initialCount: undecodedCount,
        count: 0,
        receiveTime: -Infinity,
        hasRejoined: false,
      };
      this.#backlogs.set(ssrc, backlog);
    }
    if (deltaCount !== backlog.deltaCount) backlog.hasFallen = deltaCount < backlog.deltaCount;
    backlog.deltaCount = deltaCount;
    const count = undecodedCount - backlog.initialCount;
    if (count > backlog.count) Object.assign(backlog, { count, receiveTime: this.#reportTime });
  }

  /**
   * On a busy CPU a new owner's audio plays long before the statistics have its first packet.
   * @param {number} now
   */
  #recordNewAudioStreams(now) {
    const receivers = this.#connection.getReceivers().slice(FIRST_AUDIO_SLOT_INDEX, FIRST_VIDEO_SLOT_INDEX);
    for (const { source } of receivers.flatMap((receiver) => receiver.getSynchronizationSources()))
      if (!this.#streams.has(source)) this.#streams.set(source, { count: 0, deltaCount: 0, countTime: now, time: now });
  }

  /** @param {RTCInboundRtpStreamStats} stats */
  #recordStream({ ssrc, kind, packetsReceived, framesDecoded, keyFramesDecoded = 0 }) {
    const count = kind === 'audio' ? packetsReceived : framesDecoded;
    const previous = this.#streams.get(ssrc) ?? { count: 0, deltaCount: 0, countTime: -Infinity };
    if (!count || count === previous.count) return;
    // A keyframe alone may be a still picture, so it confirms the video only up to the frame before it.
    const deltaCount = count - keyFramesDecoded;
    const time = deltaCount === previous.deltaCount ? previous.countTime : this.#reportTime;
    this.#streams.set(ssrc, { count, deltaCount, countTime: this.#reportTime, time });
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
