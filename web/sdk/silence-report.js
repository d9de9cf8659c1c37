// A standby in another region cannot distinguish the loss of the owner's region from a partition, so it waits until
// clients report that their media has stopped. The gateway may be lost with that region, and a new connection takes three
// round trips. A further peer connection, whose ICE checks are the report, needs half of one.
/** @import { Offer } from './protocol.js' */
import { GAP_SUFFIX, SILENCE_SUFFIX } from './protocol.js';
import { extractCredentials } from './sdp.js';
import { createPeerConnection } from './support.js';

/** The time without a beacon that is a gap, if the statistics show no other packet either. */
export const GAP_MS = 150;
/** The node answers no report, so the browser repeats it for this long. */
const SILENCE_REPORT_DURATION_MS = 700;
const GAP_REPORT_DURATION_MS = 300;
/** Each report consumes a peer connection, of which a page has a limited number, and a lossy link has many gaps. */
export const GAP_REPORT_INTERVAL_MS = 10_000;

/**
 * Returns an answer whose only effect is ICE checks of `silenceAddresses`.
 * @param {Offer} offer Has a complete SDP.
 * @param {string} suffix
 */
function buildReportAnswer({ sdp, silenceAddresses = [] }, suffix) {
  const candidates = silenceAddresses.map((address, index) => {
    const [, host, port] = address.match(/^\[?(.*?)\]?:(\d+)$/) ?? [];
    return `a=candidate:${index} 1 udp 1 ${host} ${port} typ host`;
  });
  const lines = [
    'v=0',
    'o=- 1 1 IN IP4 0.0.0.0',
    's=-',
    't=0 0',
    'a=group:BUNDLE 0',
    'm=application 9 UDP/DTLS/SCTP webrtc-datachannel',
    'c=IN IP4 0.0.0.0',
    extractCredentials(sdp).replace('\r\n', `${suffix}$&`).trimEnd(),
    sdp.match(/^a=fingerprint:.*/m),
    'a=setup:active',
    'a=mid:0',
    'a=sctp-port:5000',
    ...candidates,
  ];
  return `${lines.join('\r\n')}\r\n`;
}

/** A peer connection that gathers its candidates at once, and sends nothing until `sendReport`. Its failures are ignored. */
class ReportConnection {
  /** @type {RTCPeerConnection | undefined} */
  #connection;
  #preparation = this.#prepareConnection().catch(() => this.close());

  async #prepareConnection() {
    this.#connection = createPeerConnection({});
    this.#connection.createDataChannel('');
    await this.#connection.setLocalDescription();
  }

  /**
   * @param {string} sdp
   * @param {number} durationMs
   */
  sendReport(sdp, durationMs) {
    setTimeout(() => this.close(), durationMs);
    this.#preparation
      .then(() => this.#connection?.setRemoteDescription({ type: 'answer', sdp }))
      .catch(() => this.close());
  }

  close() {
    this.#connection?.close();
  }
}

/** Sends the reports of one session. If they fail, the report through a gateway remains. */
export class SilenceReporter {
  /**
   * The latest offer, if it has `silenceAddresses`.
   * @type {Offer | undefined}
   */
  #offer;
  /**
   * A new connection would send its first check up to 240 ms later.
   * @type {ReportConnection | undefined}
   */
  #gapConnection;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #intervalTimer;
  #isClosed = false;

  /** @param {Offer} offer Has a complete SDP. */
  handleOffer(offer) {
    this.#offer = offer.silenceAddresses?.length ? offer : undefined;
    this.#prepareGapReport();
  }

  /** Does nothing within GAP_REPORT_INTERVAL_MS of the previous report. */
  reportGap() {
    if (!this.#offer || !this.#gapConnection) return;
    this.#gapConnection.sendReport(buildReportAnswer(this.#offer, GAP_SUFFIX), GAP_REPORT_DURATION_MS);
    this.#gapConnection = undefined;
    this.#intervalTimer = setTimeout(() => {
      this.#intervalTimer = undefined;
      this.#prepareGapReport();
    }, GAP_REPORT_INTERVAL_MS);
  }

  reportSilence() {
    if (!this.#offer) return;
    new ReportConnection().sendReport(buildReportAnswer(this.#offer, SILENCE_SUFFIX), SILENCE_REPORT_DURATION_MS);
  }

  close() {
    this.#isClosed = true;
    clearTimeout(this.#intervalTimer);
    this.#gapConnection?.close();
    this.#gapConnection = undefined;
  }

  #prepareGapReport() {
    if (this.#offer && !this.#intervalTimer && !this.#isClosed) this.#gapConnection ??= new ReportConnection();
  }
}
