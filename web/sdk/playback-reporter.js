/** @import { Playback, SendMessage } from './protocol.js' */
/** @import { StallMeter } from './stall-meter.js' */

/** A client that vanishes loses this much of its record. Each report costs the gateway and the node one message. */
const REPORT_INTERVAL_MS = 10_000;
const SAMPLES_PER_MS = 48;

/** Tells the node what the user has seen and heard, for the record of the call. */
export class PlaybackReporter {
  #totals = { audioMs: 0, concealedMs: 0, cpuLimitedMs: 0 };
  /** Firefox reports no limitation, and other browsers only that of a video that they send. */
  #isCpuMeasured = false;
  /** @type {RTCStatsReport | undefined} */
  #previousStats;
  /** @type {ReturnType<typeof setInterval> | undefined} */
  #timer;
  #send;
  #readStats;
  #stallMeter;

  /**
   * @param {SendMessage} send
   * @param {() => Promise<RTCStatsReport | undefined>} readStats
   * @param {StallMeter} stallMeter
   */
  constructor(send, readStats, stallMeter) {
    this.#send = send;
    this.#readStats = readStats;
    this.#stallMeter = stallMeter;
  }

  start() {
    this.#stallMeter.handleJoin();
    this.#timer = setInterval(() => void this.#measureAndReport(), REPORT_INTERVAL_MS);
  }

  /** Sends the totals, unless nothing has been measured. */
  sendReport() {
    const totals = Object.entries({ ...this.#totals, ...this.#stallMeter.getTotals() });
    if (!this.#timer || totals.every(([, value]) => value === 0)) return;
    const playback = Object.fromEntries(totals.map(([name, value]) => [name, Math.round(value)]));
    this.#send({
      ping: {
        playback: /** @type {Playback} */ ({ ...playback, ...(!this.#isCpuMeasured && { cpuUnmeasured: true }) }),
      },
    });
  }

  close() {
    clearInterval(this.#timer);
    this.#timer = undefined;
  }

  async #measureAndReport() {
    // A session that is being replaced has no statistics.
    const report = await this.#readStats().catch(() => undefined);
    let isCpuLimited = false;
    report?.forEach((stats) => {
      if (stats.type === 'inbound-rtp' && stats.kind === 'audio') this.#addAudio(stats);
      this.#isCpuMeasured ||= stats.qualityLimitationReason !== undefined;
      isCpuLimited ||= stats.qualityLimitationReason === 'cpu';
    });
    if (isCpuLimited) this.#totals.cpuLimitedMs += REPORT_INTERVAL_MS;
    this.#previousStats = report ?? this.#previousStats;
    this.sendReport();
  }

  /** @param {RTCInboundRtpStreamStats} stats */
  #addAudio(stats) {
    /** @type {RTCInboundRtpStreamStats | undefined} */
    let previous = this.#previousStats?.get(stats.id);
    // A new session reuses the IDs, and counts from 0 again.
    if ((previous?.totalSamplesReceived ?? 0) > (stats.totalSamplesReceived ?? 0)) previous = undefined;
    /** @param {'totalSamplesReceived' | 'concealedSamples' | 'silentConcealedSamples'} name */
    const getIncreaseMs = (name) => ((stats[name] ?? 0) - (previous?.[name] ?? 0)) / SAMPLES_PER_MS;
    const silentMs = getIncreaseMs('silentConcealedSamples');
    const audioMs = Math.max(0, getIncreaseMs('totalSamplesReceived') - silentMs);
    this.#totals.audioMs += audioMs;
    this.#totals.concealedMs += Math.min(Math.max(0, getIncreaseMs('concealedSamples') - silentMs), audioMs);
  }
}
