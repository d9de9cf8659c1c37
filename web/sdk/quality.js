/** @import { ConnectionQuality } from './events.js' */
/** @import { PathSample } from './path-monitor.js' */

/** Conversation becomes noticeably slow at the first round trip, and awkward at the second. */
const FAIR_ROUND_TRIP_MS = 250;
const POOR_ROUND_TRIP_MS = 500;
/** Audio and the lowest video layer need this much. A higher estimate follows the demand, and says little of the link. */
const POOR_UPLINK_BITRATE = 220_000;
/** The server sends packets several times a second, and a takeover pauses them for under 1 s. */
const LOSS_TIMEOUT_MS = 2000;

/** Rates the media path while packets arrive, and reports it as lost when they stop. */
export class QualityMonitor {
  /** @type {ConnectionQuality} */
  quality = 'good';
  /** Whether the server has paused a tile because of the downlink. */
  hasPausedVideo = false;
  isDownlinkSlow = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #lossTimer;
  #handleChange;

  /** @param {(quality: ConnectionQuality) => void} handleChange */
  constructor(handleChange) {
    this.#handleChange = handleChange;
  }

  /** Reports the path as lost unless a packet arrives within LOSS_TIMEOUT_MS. */
  expectPacket() {
    clearTimeout(this.#lossTimer);
    this.#lossTimer = setTimeout(() => this.#setQuality('lost'), LOSS_TIMEOUT_MS);
  }

  /** @param {PathSample} sample */
  handlePackets({ roundTripMs, uplinkEstimate = Infinity }) {
    this.expectPacket();
    const isPoor = this.hasPausedVideo || roundTripMs > POOR_ROUND_TRIP_MS || uplinkEstimate < POOR_UPLINK_BITRATE;
    const isFair = roundTripMs > FAIR_ROUND_TRIP_MS || this.isDownlinkSlow;
    this.#setQuality(isPoor ? 'poor' : isFair ? 'fair' : 'good');
  }

  close() {
    clearTimeout(this.#lossTimer);
  }

  /** @param {ConnectionQuality} quality */
  #setQuality(quality) {
    if (quality === this.quality) return;
    this.quality = quality;
    this.#handleChange(quality);
  }
}
