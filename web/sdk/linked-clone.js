/** @type {WeakMap<MediaStreamTrack, MediaStreamTrack>} */
const clonesByTrack = new WeakMap();

/**
 * Returns the one clone of a track that is stopped and disabled together with it. A plain clone
 * would keep the camera open, and go on sending its picture, after the application turned the track off.
 * @param {MediaStreamTrack} track
 */
export function getLinkedClone(track) {
  const existing = clonesByTrack.get(track);
  if (existing) return existing;
  const clone = track.clone();
  clonesByTrack.set(track, clone);
  // Neither change fires an event.
  Object.defineProperty(track, 'enabled', {
    get: () => clone.enabled,
    set(isEnabled) {
      clone.enabled = isEnabled;
      Reflect.set(MediaStreamTrack.prototype, 'enabled', isEnabled, track);
    },
  });
  const stopTrack = track.stop.bind(track);
  track.stop = () => {
    clone.stop();
    stopTrack();
  };
  return clone;
}
