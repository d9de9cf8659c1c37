// What the SDK reads from and edits in the session descriptions.
/** @import { Offer, StandbyOffer } from './protocol.js' */
import { BEACON_STREAM_ID, SSRCS_PER_EPOCH } from './protocol.js';

const SCREEN_AUDIO_PAYLOAD_TYPE = 110;
const SCREEN_AUDIO_BITRATE = 64_000;
const CANDIDATE_PRIORITY_PATTERN = /(?<=^(?:a=)?candidate:\S+ \d+ \S+ )\d+/gm;

/**
 * Separates a description's session attributes from its m-lines.
 * @param {string} sdp
 */
export function splitSections(sdp) {
  const [session, ...sections] = sdp.split(/^(?=m=)/m);
  return { session, sections };
}

/**
 * Returns an offer with only some of its m-lines.
 * @param {string} offerSdp
 * @param {number[]} indexes In the order of the result.
 */
export function selectSections(offerSdp, indexes) {
  const { session, sections } = splitSections(offerSdp);
  const header = session.replace(/(?<=^a=group:BUNDLE ).*/m, indexes.join(' '));
  return header + indexes.map((index) => sections[index]).join('');
}

/**
 * Marks the inactive simulcast layers as paused in an offer. Chromium resets each encoding's
 * `active` from the descriptions, so an unmarked layer would restart, with a keyframe, at each offer.
 * @param {string} offerSdp
 * @param {(mediaIndex: number, rid: string) => boolean} isActive
 */
export function markPausedLayers(offerSdp, isActive) {
  const { session, sections } = splitSections(offerSdp);
  const markSection = (/** @type {string} */ section, /** @type {number} */ mediaIndex) =>
    section.replace(/(?<=^a=simulcast:recv )\S+/m, (rids) =>
      rids
        .split(';')
        .map((rid) => (isActive(mediaIndex, rid) ? rid : `~${rid}`))
        .join(';'),
    );
  return session + sections.map(markSection).join('');
}

/**
 * Accepts audio NACK in an answer. Chromium implements it but omits it from its answers. Firefox
 * does not implement it, and is told apart by its lack of audio RED.
 * @param {string} answerSdp
 */
export function acceptAudioNack(answerSdp) {
  if (!answerSdp.includes(' red/48000') || answerSdp.includes('a=rtcp-fb:111 nack')) return answerSdp;
  return answerSdp.replaceAll('a=rtcp-fb:111 transport-cc\r\n', '$&a=rtcp-fb:111 nack\r\n');
}

/**
 * Asks for stereo in an answer. Chromium otherwise decodes the sound of a screen as mono. Firefox asks by itself.
 * @param {string} answerSdp
 */
export function acceptStereo(answerSdp) {
  return answerSdp.replace(/^a=fmtp:111 (?!.*stereo=1).*/gm, '$&;stereo=1');
}

/**
 * Declines the dependency descriptor. With it, Chromium omits the VP8 payload descriptor's layer fields.
 * @param {string} offerSdp
 */
export function removeDependencyDescriptor(offerSdp) {
  return offerSdp.replace(/^a=extmap:.*#dependency-descriptor-rtp-header-extension\r\n/gm, '');
}

/**
 * Returns the nodes' TURN endpoints, through which media passes a firewall that admits only TLS.
 * The credentials are public, because an endpoint relays only to its own node.
 * @param {string} offerSdp
 * @returns {RTCIceServer[]}
 */
export function getRelayServers(offerSdp) {
  return (offerSdp.match(/(?<=^a=x-relay:)\S+/gm) ?? []).map((urls) => ({
    urls,
    username: 'steadycall',
    credential: 'steadycall',
  }));
}

/**
 * Separates an offer's candidates from the rest, so that they can be added later.
 * @param {string} offerSdp
 */
export function extractCandidates(offerSdp) {
  return {
    sdp: offerSdp.replace(/^a=(candidate:.*|end-of-candidates)\r\n/gm, ''),
    candidates: offerSdp.match(/(?<=^a=)candidate:.*/gm) ?? [],
  };
}

/**
 * Returns the SDP of `offer` as the node of `epoch` would make it in `generation`, with the same transport.
 * @param {Offer} offer
 * @param {number} epoch
 */
function deriveSdp(offer, epoch, generation = offer.generation) {
  const moveSsrc = (/** @type {string} */ ssrc) => String(Number(ssrc) + (epoch - offer.epoch) * SSRCS_PER_EPOCH);
  return offer.sdp
    .replace(/^(o=\S+ \d+) \d+/m, `$1 ${generation + epoch}`)
    .replace(/^a=ssrc(:\d+|-group:.*)/gm, (attribute) => attribute.replace(/\d+/g, moveSsrc));
}

/**
 * Returns the offers to hold, in epoch order.
 * @param {Offer} offer
 * @returns {StandbyOffer[]}
 */
export function listStandbyOffers(offer) {
  return [offer.standby ?? [], offer.secondStandby ?? []]
    .flat()
    .map(({ epoch, addresses }) => ({ epoch, addresses, sdp: deriveSdp(offer, epoch) }));
}

/**
 * Completes an offer that has only ICE credentials and candidates, from an earlier offer of the session.
 * @param {Offer} offer
 * @param {Offer} previous
 * @returns {Offer}
 */
export function expandFragment(offer, previous) {
  const credentials = extractCredentials(offer.sdp);
  const sdp = deriveSdp(previous, offer.epoch, offer.generation)
    .replace(extractCredentials(previous.sdp), () => credentials)
    .replace(/^(a=(candidate:.*|x-relay:.*|end-of-candidates)\r\n)+/m, () => offer.sdp.replace(credentials, ''));
  return { ...offer, sdp };
}

/**
 * Returns the two lines with a description's ICE credentials.
 * @param {string} sdp
 */
export function extractCredentials(sdp) {
  return `${sdp.match(/^a=ice-ufrag:.*/m)}\r\n${sdp.match(/^a=ice-pwd:.*/m)}\r\n`;
}

/** @param {string} offerSdp */
export function hasBeaconSection(offerSdp) {
  return offerSdp.includes(`a=msid:${BEACON_STREAM_ID} `);
}

/**
 * Makes the browser answer an offer as the DTLS server, which lets it send one round trip sooner.
 * @param {string} offerSdp
 */
export function requestPassiveRole(offerSdp) {
  return offerSdp.replaceAll('a=setup:actpass', 'a=setup:active');
}

/**
 * Returns the owner's UDP candidates above every priority of the offer. At its own priority a standby's pair would prune them.
 * @param {Offer} offer
 * @param {number} serial Makes the foundations new, since a browser ignores a candidate that it already has.
 */
export function listPreferredOwnerCandidates(offer, serial) {
  const standbyAddresses = listStandbyOffers(offer).flatMap(({ addresses }) => addresses);
  const candidates = extractCandidates(offer.sdp).candidates.map((candidate) => candidate.split(' '));
  const priority = Math.max(...candidates.map((fields) => Number(fields[3]))) + 1;
  return candidates
    .filter(
      ([, , protocol, , address, port]) =>
        protocol === 'udp' && !standbyAddresses.includes(formatAddress(address, port)),
    )
    .map(([foundation, component, protocol, , ...rest]) =>
      [`${foundation}r${serial}`, component, protocol, priority, ...rest].join(' '),
    );
}

/**
 * Returns the offset that raises an offer's lowest candidate priority above its highest.
 * @param {string} offerSdp
 */
export function getPrioritySpan(offerSdp) {
  const priorities = (offerSdp.match(CANDIDATE_PRIORITY_PATTERN) ?? ['0']).map(Number);
  return Math.max(...priorities) - Math.min(...priorities) + 1;
}

/**
 * Adds offset to the priority of each candidate.
 * @param {string} text An SDP or one candidate.
 * @param {number} offset
 */
export function raisePriorities(text, offset) {
  return text.replace(CANDIDATE_PRIORITY_PATTERN, (priority) => String(Number(priority) + offset));
}

/**
 * Returns an address as an offer lists those of a standby.
 * @param {string} address
 * @param {number | string} port
 */
export function formatAddress(address, port) {
  return address.includes(':') ? `[${address}]:${port}` : `${address}:${port}`;
}

/**
 * Appends an uplink for the sound of a screen to a complete offer. No node offers it: its payload type tells the node
 * what the stream is, so that only a presenter pays for the m-line.
 * @param {string} offerSdp
 */
export function addScreenAudioSection(offerSdp) {
  const { session, sections } = splitSections(offerSdp);
  const type = SCREEN_AUDIO_PAYLOAD_TYPE;
  const lines = [
    `m=audio 9 UDP/TLS/RTP/SAVPF ${type}`,
    ...(sections[0].match(/^(c=|a=(rtcp-mux|rtcp-rsize|extmap|setup|recvonly)).*/gm) ?? []),
    `a=rtpmap:${type} opus/48000/2`,
    `a=fmtp:${type} minptime=10;useinbandfec=1;stereo=1;maxaveragebitrate=${SCREEN_AUDIO_BITRATE}`,
    `a=rtcp-fb:${type} transport-cc`,
    `a=rtcp-fb:${type} nack`,
    `a=mid:${sections.length}`,
  ];
  return `${session.replace(/^a=group:BUNDLE .*/m, `$& ${sections.length}`)}${sections.join('')}${lines.join('\r\n')}\r\n`;
}
