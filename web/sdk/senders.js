/** @import { VideoCodec } from './encodings.js' */
/** @import { Encoding, Encodings, Source, VideoSource } from './protocol.js' */
import { computeEncodings, computeFallbackEncoding, mergeSpatialLayers } from './encodings.js';
import { getLinkedClone } from './linked-clone.js';
import { SOURCES, UPLINK_INDEXES } from './protocol.js';

/**
 * Makes a negotiated connection send the local tracks, with the layers and codec that the server asks for.
 * @param {RTCPeerConnection} connection
 * @param {(source: Source) => MediaStreamTrack | null} getLocalTrack
 * @param {Encodings} steering
 * @param {VideoCodec} cameraCodec
 */
export async function configureSenders(connection, getLocalTrack, steering, cameraCodec) {
  for (const source of SOURCES) {
    const sender = connection.getSenders()[UPLINK_INDEXES[source]];
    const track = getLocalTrack(source);
    if (track && source !== 'microphone') {
      await configureLayers(
        sender,
        source,
        track,
        steering,
        source === 'camera' && !steering.needsVp8 ? cameraCodec : 'vp8',
      );
    }
    if (sender.track !== track)
      await (source === 'microphone' ? replaceAudio(sender, track) : sender.replaceTrack(track));
  }
}

/**
 * Makes the fallback uplink send the camera. It needs a track of its own, because Chromium applies an encoder's
 * frame rate limit to the track.
 * @param {RTCRtpSender} sender
 * @param {MediaStreamTrack | null} camera
 * @param {Encoding | undefined} steering
 */
export async function configureFallbackSender(sender, camera, steering) {
  const track = camera && getLinkedClone(camera, sender);
  if (track) await setEncoding(sender, computeFallbackEncoding(getCaptureHeight(track), steering));
  if (sender.track !== track) await sender.replaceTrack(track);
}

/**
 * Only Chromium supports the option; other browsers ignore it.
 * @param {RTCRtpSender} sender One with a single encoding.
 */
export async function requestKeyframe(sender) {
  const parameters = sender.getParameters();
  if (sender.track && parameters.encodings[0].active)
    await sender.setParameters(parameters, { encodingOptions: [{ keyFrame: true }] });
}

/**
 * Returns the height of a 16:9 picture with as many pixels as the track's. Chromium drops the top layers by pixel count.
 * @param {MediaStreamTrack | null | undefined} track
 */
export function getCaptureHeight(track) {
  const { width, height } = track?.getSettings() ?? {};
  return width && height ? Math.sqrt((width * height * 9) / 16) : Infinity;
}

/**
 * Keeps the RTP timestamps advancing over a gap in the capture. Receivers would otherwise measure the gap as jitter,
 * and delay the audio by it. Firefox advances them only while it sends, so a stopped track stays and yields silence.
 * Chromium sends nothing then, and skips the gap when the encoding restarts.
 * @param {RTCRtpSender} sender
 * @param {MediaStreamTrack | null} track
 */
export async function replaceAudio(sender, track) {
  if (!track) return;
  await setEncoding(sender, { active: false });
  await sender.replaceTrack(track);
  await setEncoding(sender, { active: true });
}

/**
 * @param {RTCRtpSender} sender One with a single encoding.
 * @param {RTCRtpEncodingParameters} encoding
 */
function setEncoding(sender, encoding) {
  const parameters = sender.getParameters();
  Object.assign(parameters.encodings[0], encoding);
  return sender.setParameters(parameters);
}

/**
 * @param {RTCRtpSender} sender
 * @param {VideoSource} source
 * @param {MediaStreamTrack} track
 * @param {Encodings} steering
 * @param {VideoCodec} preferredCodec VP8 substitutes if the browser lacks it, or lacks the spatial layers of VP9.
 */
async function configureLayers(sender, source, track, steering, preferredCodec) {
  const isSupported = preferredCodec !== 'vp9' || (await supportsSpatialLayers());
  const parameters = sender.getParameters();
  const findCodec = (/** @type {VideoCodec} */ name) =>
    parameters.codecs.find(({ mimeType }) => mimeType.toLowerCase() === `video/${name}`);
  const codec = (isSupported && findCodec(preferredCodec)) || findCodec('vp8');
  const captureHeight = getCaptureHeight(track);
  const simulcast = computeEncodings(source, captureHeight, steering[source] ?? []);
  const layers = codec === findCodec('vp9') ? mergeSpatialLayers(simulcast, captureHeight) : simulcast;
  parameters.encodings.forEach((encoding, index) => Object.assign(encoding, layers[index], { codec }));
  await sender.setParameters(parameters);
}

/** Firefox has no spatial layers, and encodes every simulcast layer of VP9 at the size of the lowest. */
async function supportsSpatialLayers() {
  const video = {
    contentType: 'video/VP9',
    scalabilityMode: 'L3T3_KEY',
    width: 1280,
    height: 720,
    bitrate: 1_500_000,
    framerate: 30,
  };
  return navigator.mediaCapabilities.encodingInfo({ type: 'webrtc', video }).then(
    ({ supported }) => supported,
    () => false,
  );
}
