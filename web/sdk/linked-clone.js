/** @type {WeakMap<MediaStreamTrack, {clone: MediaStreamTrack, sender: RTCRtpSender}>} */
const linksByTrack = new WeakMap();

/**
 * Returns the one clone of a track that is stopped, disabled and constrained together with it. A plain clone
 * would keep the camera open, and go on sending its picture, after the application turned the track off.
 * @param {MediaStreamTrack} track
 * @param {RTCRtpSender} sender Gets the clone's successor after a change of constraints.
 */
export function getLinkedClone(track, sender) {
  const existing = linksByTrack.get(track);
  if (existing) return Object.assign(existing, { sender }).clone;
  const link = { clone: track.clone(), sender };
  linksByTrack.set(track, link);
  // None of these changes fires an event.
  Object.defineProperty(track, 'enabled', {
    get: () => link.clone.enabled,
    set(isEnabled) {
      link.clone.enabled = isEnabled;
      Reflect.set(MediaStreamTrack.prototype, 'enabled', isEnabled, track);
    },
  });
  track.stop = () => {
    link.clone.stop();
    MediaStreamTrack.prototype.stop.call(track);
  };
  // Chromium does not reconfigure a device that has a second track.
  let pendingCount = 0;
  track.applyConstraints = async (constraints) => {
    pendingCount++;
    link.clone.stop();
    try {
      await MediaStreamTrack.prototype.applyConstraints.call(track, constraints);
    } finally {
      if (--pendingCount === 0) {
        const previous = link.clone;
        link.clone = track.clone();
        // The promise is rejected only after the session has ended.
        if (link.sender.track === previous) link.sender.replaceTrack(link.clone).catch(() => {});
      }
    }
  };
  return link.clone;
}
