// A standby in another region cannot distinguish the loss of the owner's region from a partition, so it waits until
// clients report that their media has stopped. The gateway may be lost with that region, and a new connection takes three
// round trips. A second peer connection, whose ICE checks are the report, needs half of one.
/** @import { Offer } from './protocol.js' */
import { SILENCE_SUFFIX } from './protocol.js';
import { extractCredentials } from './sdp.js';
import { createPeerConnection } from './support.js';

/** The node answers no report, so the browser repeats it for this long. */
export const REPORT_DURATION_MS = 700;

/**
 * Returns an offer whose only effect is ICE checks of `silenceAddresses`.
 * @param {Offer} offer Has a complete SDP.
 */
export function buildReportOffer({ sdp, silenceAddresses = [] }) {
  const candidates = silenceAddresses.map((address, index) => {
    const [, host, port] = address.match(/^\[?(.*?)\]?:(\d+)$/) ?? [];
    return `a=candidate:${index} 1 udp 1 ${host} ${port} typ host`;
  });
  const lines = [
    'v=0',
    'o=- 1 1 IN IP4 0.0.0.0',
    's=-',
    't=0 0',
    'm=application 9 UDP/DTLS/SCTP webrtc-datachannel',
    'c=IN IP4 0.0.0.0',
    extractCredentials(sdp).replace('\r\n', `${SILENCE_SUFFIX}$&`).trimEnd(),
    sdp.match(/^a=fingerprint:.*/m),
    'a=setup:actpass',
    'a=mid:0',
    'a=sctp-port:5000',
    ...candidates,
  ];
  return `${lines.join('\r\n')}\r\n`;
}

/**
 * Starts a report to the offer's `silenceAddresses`. If it fails, the report through a gateway remains.
 * @param {Offer} offer Has a complete SDP.
 */
export async function sendSilenceReport(offer) {
  if (!offer.silenceAddresses?.length) return;
  try {
    const connection = createPeerConnection({});
    setTimeout(() => connection.close(), REPORT_DURATION_MS);
    await connection.setRemoteDescription({ type: 'offer', sdp: buildReportOffer(offer) });
    await connection.setLocalDescription();
  } catch {
    // A browser limits the peer connections of a page.
  }
}
