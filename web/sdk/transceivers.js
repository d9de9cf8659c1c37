import { FIRST_AUDIO_SLOT_INDEX, FIRST_VIDEO_SLOT_INDEX } from './protocol.js';

/**
 * Returns a negotiated connection's transceivers by purpose. `videoSlots` is indexed by slot number. It
 * includes the fallback slots, and has a hole for each slot that the SectionFilter has removed.
 * A server of protocol version 1 offers no fallback slots, `fallbackCamera` or `beacon`.
 * @param {RTCPeerConnection} connection
 */
export function classifyTransceivers(connection) {
  /** @type {RTCRtpTransceiver[]} */
  const transceivers = [];
  for (const transceiver of connection.getTransceivers()) transceivers[Number(transceiver.mid)] = transceiver;
  const videoSlots = transceivers.slice(FIRST_VIDEO_SLOT_INDEX);
  /** @type {(RTCRtpTransceiver | undefined)[]} */
  const [fallbackCamera, beacon] = videoSlots.at(-1)?.receiver.track.kind === 'audio' ? videoSlots.splice(-2) : [];
  return {
    uplinks: transceivers.slice(0, FIRST_AUDIO_SLOT_INDEX).concat(fallbackCamera ?? []),
    audioSlots: transceivers.slice(FIRST_AUDIO_SLOT_INDEX, FIRST_VIDEO_SLOT_INDEX),
    videoSlots,
    fallbackCamera,
    beacon,
  };
}
