/** @import { ClientQuality, SendMessage } from './protocol.js' */
import { StallMeter } from './stall-meter.js';

const SAMPLES_PER_MS = 48;

/** Tells the node what the user has seen and heard, for the call's quality record. */
export class QualityReporter {
  stallMeter = new StallMeter();
  #startTime = performance.now();
  #totals = { joinMs: 0, audioMs: 0, concealedMs: 0, cpuLimitedMs: 0 };
  #roundTrips = { sumMs: 0, count: 0 };
  /** @type {RTCStatsReport | undefined} */
  #previousStats;
  /** @type {ReturnType<typeof setInterval> | undefined} */
  #timer;
  /** It is 0 while the server takes no reports. */
  #intervalMs = 0;
  #send;
  #readStats;

  /**
   * @param {SendMessage} send
   * @param {() => Promise<RTCStatsReport | undefined>} readStats
   */
  constructor(send, readStats) {
    this.#send = send;
    this.#readStats = readStats;
  }

  handleConnect() {
    this.#startTime = performance.now();
    this.stallMeter.handleConnect();
  }

  /** @param {number} intervalMs `joined.qualityIntervalMs`, or 0. */
  handleJoined(intervalMs) {
    this.#intervalMs = intervalMs;
    if (intervalMs) this.#timer ??= setInterval(() => void this.#measureAndReport(intervalMs), intervalMs);
  }

  /** @param {number} roundTripMs */
  handlePackets(roundTripMs) {
    this.#totals.joinMs ||= performance.now() - this.#startTime;
    this.#roundTrips.sumMs += roundTripMs;
    this.#roundTrips.count++;
  }

  sendReport() {
    if (!this.#intervalMs) return;
    const { sumMs, count } = this.#roundTrips;
    const totals = { ...this.#totals, ...this.stallMeter.getTotals(), rttMs: count && sumMs / count };
    const entries = Object.entries(totals).map(([name, value]) => [name, Math.round(value)]);
    this.#send({ quality: /** @type {ClientQuality} */ (Object.fromEntries(entries)) });
  }

  close() {
    clearInterval(this.#timer);
    this.stallMeter.setTracks([]);
  }

  /** @param {number} elapsedMs */
  async #measureAndReport(elapsedMs) {
    // A session that is being replaced has no statistics.
    const report = await this.#readStats().catch(() => undefined);
    let isCpuLimited = false;
    report?.forEach((stats) => {
      if (stats.type === 'inbound-rtp' && stats.kind === 'audio') this.#addAudio(stats);
      isCpuLimited ||= stats.qualityLimitationReason === 'cpu';
    });
    if (isCpuLimited) this.#totals.cpuLimitedMs += elapsedMs;
    this.#previousStats = report;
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
    this.#totals.audioMs += Math.max(0, getIncreaseMs('totalSamplesReceived') - silentMs);
    this.#totals.concealedMs += Math.max(0, getIncreaseMs('concealedSamples') - silentMs);
  }
}
