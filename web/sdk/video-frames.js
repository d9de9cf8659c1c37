// Converts between video tracks and frames. Chromium passes frames by reference, also in a hidden
// tab. Other browsers need a video element and a canvas, which copy, and which stop in a hidden tab.

const { MediaStreamTrackGenerator, MediaStreamTrackProcessor } = /** @type {any} */ (globalThis);
const hasTrackStreams = Boolean(MediaStreamTrackGenerator) && 'metadata' in VideoFrame.prototype;

/**
 * Firefox connects and disconnects elements on the thread of its media graph, and starts a new element
 * with the oldest frame that this thread has not discarded yet. Chromium orders these steps with the frames.
 */
export const HAS_MEDIA_GRAPH = 'mozPaintedFrames' in (globalThis.HTMLVideoElement?.prototype ?? {});

/** True in Chromium and Firefox, which are known to report the RTP timestamp of each decoded frame. */
export const SUPPORTS_FALLBACK =
  Boolean(globalThis.VideoFrame && (MediaStreamTrackGenerator || HAS_MEDIA_GRAPH)) &&
  'requestVideoFrameCallback' in HTMLVideoElement.prototype;

/** @typedef {VideoFrame | HTMLVideoElement} Picture An element is valid only until its FrameHandler returns. */
/** @typedef {(picture: Picture, rtpTimestamp: number) => void} FrameHandler It must close the picture. */
/** @typedef {{track: MediaStreamTrack, writeFrame: (picture: Picture) => void}} FrameWriter */

/**
 * Returns a picture that stays valid until it is closed. Copying an element's takes Firefox over a millisecond.
 * @param {Picture} picture
 */
export const retainPicture = (picture) => (picture instanceof VideoFrame ? picture : new VideoFrame(picture));

/** @param {Picture | undefined} picture */
export function closePicture(picture) {
  if (picture instanceof VideoFrame) picture.close();
}

export const canMergeFrames = () => SUPPORTS_FALLBACK && (hasTrackStreams || !document.hidden);

/**
 * Passes each frame of a receiver's track to handleFrame, and returns the function that ends this.
 * @type {(track: MediaStreamTrack, handleFrame: FrameHandler) => () => void}
 */
export const readFrames = hasTrackStreams ? readFromProcessor : readFromElement;

/** @type {() => FrameWriter} */
export const createFrameWriter = hasTrackStreams ? createGeneratorWriter : createCanvasWriter;

/**
 * Returns a track without frames, or undefined in Firefox, which never leaves one that is an element's first track.
 * @returns {MediaStreamTrack | undefined}
 */
export const createPlaceholderTrack = () =>
  hasTrackStreams ? new MediaStreamTrackGenerator({ kind: 'video' }) : undefined;

/**
 * @param {MediaStreamTrack} track
 * @param {FrameHandler} handleFrame
 */
function readFromProcessor(track, handleFrame) {
  const reader = new MediaStreamTrackProcessor({ track }).readable.getReader();
  const readUntilCancelled = async () => {
    for (let result = await reader.read(); !result.done; result = await reader.read())
      handleFrame(result.value, result.value.metadata().rtpTimestamp);
  };
  void readUntilCancelled();
  return () => void reader.cancel();
}

/** @type {Set<HTMLVideoElement>} */
const readingElements = new Set();

/** @param {HTMLVideoElement} video The autoplay policy refuses it only together with the tile's own element, which reports that. */
const startPlayback = (video) => void video.play().catch(() => {});

/** Starts the reading that the browser's autoplay policy has blocked. Call it from a user gesture. */
export const startBlockedReaders = () => readingElements.forEach(startPlayback);

/**
 * @param {MediaStreamTrack} track
 * @param {FrameHandler} handleFrame
 */
function readFromElement(track, handleFrame) {
  const video = document.createElement('video');
  Object.assign(video, { muted: true, playsInline: true, srcObject: new MediaStream([track]) });
  /** @type {VideoFrameRequestCallback} */
  const readFrame = (_, { rtpTimestamp }) => {
    callbackId = video.requestVideoFrameCallback(readFrame);
    if (rtpTimestamp !== undefined && video.readyState >= video.HAVE_CURRENT_DATA) handleFrame(video, rtpTimestamp);
  };
  let callbackId = video.requestVideoFrameCallback(readFrame);
  readingElements.add(video);
  startPlayback(video);
  return () => {
    readingElements.delete(video);
    video.cancelVideoFrameCallback(callbackId);
    video.srcObject = null;
  };
}

/** @returns {FrameWriter} */
function createGeneratorWriter() {
  const track = new MediaStreamTrackGenerator({ kind: 'video' });
  const writer = track.writable.getWriter();
  return {
    track,
    writeFrame(picture) {
      // Each input has timestamps of its own. The promise is rejected only after track.stop().
      writer.write(new VideoFrame(picture, { timestamp: 1000 * performance.now() })).catch(() => {});
    },
  };
}

/** @returns {FrameWriter} */
function createCanvasWriter() {
  const canvas = document.createElement('canvas');
  // Capturing reads each frame back, which from an accelerated canvas blocks on another process.
  const options = { alpha: false, willReadFrequently: true };
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d', options));
  return {
    track: canvas.captureStream().getTracks()[0],
    writeFrame(picture) {
      const [width, height] =
        picture instanceof VideoFrame
          ? [picture.displayWidth, picture.displayHeight]
          : [picture.videoWidth, picture.videoHeight];
      if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
      context.drawImage(picture, 0, 0);
    },
  };
}
