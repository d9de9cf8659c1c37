const { Room, VideoPreset } = await import(String('/livekit-client.js'));

/**
 * Replaces the server's candidates with the relay's. LiveKit's messages are binary, so the probe cannot.
 * @param {Record<string, string>} addresses
 */
function routeThroughRelay(addresses) {
  const rewriteAddresses = (text = '') =>
    text.replace(/(127\.0\.0\.1) (\d+)/g, (match, ip, port) => addresses[`${ip}:${port}`]?.replace(':', ' ') ?? match);
  window.RTCPeerConnection = class extends RTCPeerConnection {
    /** @override */
    setRemoteDescription(/** @type {RTCSessionDescriptionInit} */ { type, sdp }) {
      return super.setRemoteDescription({ type, sdp: rewriteAddresses(sdp) });
    }

    /** @override */
    addIceCandidate(/** @type {RTCIceCandidateInit} */ candidate) {
      return super.addIceCandidate({ ...candidate, candidate: rewriteAddresses(candidate.candidate) });
    }
  };
}

/** @type {import('./main.js').JoinRoom} */
export async function joinRoom({ url, token, codec, tileHeight, addresses }, isPublisher, getTile) {
  routeThroughRelay(addresses);
  const room = new Room({
    adaptiveStream: true,
    dynacast: true,
    publishDefaults: {
      videoCodec: codec,
      backupCodec: false,
      videoEncoding: { maxBitrate: 1_500_000, maxFramerate: 30 },
      videoSimulcastLayers: [new VideoPreset(320, 180, 120_000, 30), new VideoPreset(640, 360, 500_000, 30)],
    },
  });
  room.on('trackSubscribed', (/** @type {any[]} */ ...[track, , { identity }]) => {
    if (track.kind === 'audio') track.attach();
    else if (tileHeight) track.attach(getTile(identity));
  });
  await room.connect(url, token);
  await room.localParticipant.setCameraEnabled(isPublisher);
  await room.localParticipant.setMicrophoneEnabled(isPublisher);
  return room;
}
