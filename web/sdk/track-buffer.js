// Firefox connects a track to an element, and disconnects it, on its media graph's thread, which lags
// on a busy machine. The track buffers its frames until that thread has passed them, and an element
// that starts to play it first shows the oldest. Chromium handles all of this in one ordered queue.

export const hasBufferedTracks = 'mozPaintedFrames' in (globalThis.HTMLVideoElement?.prototype ?? {});

/** A track that has never had a frame loads none. */
const LOAD_TIMEOUT_MS = 1000;

/**
 * Resolves once every earlier disconnection of an element from `track` has taken effect.
 * @param {MediaStreamTrack} track
 */
export async function flushTrack(track) {
  await loadFirstFrame(track, (video, resolve) => (video.onloadeddata = resolve));
}

/**
 * Returns the RTP timestamp of the oldest buffered frame, or undefined if there is none or the tab is hidden.
 * @param {MediaStreamTrack} track
 * @returns {Promise<number | undefined>}
 */
export function readOldestTimestamp(track) {
  return loadFirstFrame(track, (video, resolve) =>
    video.requestVideoFrameCallback((_, { rtpTimestamp }) => resolve(rtpTimestamp)),
  );
}

/**
 * Connects a paused element to `track` until `observe` resolves, or for LOAD_TIMEOUT_MS.
 * @template T
 * @param {MediaStreamTrack} track
 * @param {(video: HTMLVideoElement, resolve: (value: T | undefined) => void) => void} observe
 * @returns {Promise<T | undefined>}
 */
async function loadFirstFrame(track, observe) {
  const video = document.createElement('video');
  video.srcObject = new MediaStream([track]);
  const result = await new Promise((resolve) => {
    observe(video, resolve);
    setTimeout(resolve, LOAD_TIMEOUT_MS);
  });
  video.srcObject = null;
  return result;
}
