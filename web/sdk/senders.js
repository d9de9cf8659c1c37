/** @import { VideoCodec } from './encodings.js' */
/** @import { Encodings, Source, VideoSource } from './protocol.js' */
import { computeEncodings, computeFallbackEncoding, mergeSpatialLayers } from './encodings.js';
import { getLinkedClone } from './linked-clone.js';
import { UPLINK_INDEXES } from './protocol.js';
import { classifyTransceivers } from './transceivers.js';

/** No event reports a change of a capture's size. Its layers have the wrong scale for up to this long. */
const SIZE_POLL_INTERVAL_MS = 250;
const MAX_SCREEN_FRAME_RATE = 15;

/** The uplinks of one peer connection. */
export class Senders {
  /**
   * The server's latest steering.
   * @type {Encodings}
   */
  steering = { camera: [], screen: [], fallback: { active: true } };
  #connection;
  #cameraCodec;
  #getLocalTrack;
  #configuredSizes = '';
  #sizeTimer;

  /**
   * @param {RTCPeerConnection} connection
   * @param {VideoCodec} cameraCodec
   * @param {(source: Source) => MediaStreamTrack | null} getLocalTrack
   * @param {() => void} handleSizeChange Must lead to a call of sendLocalTracks.
   */
  constructor(connection, cameraCodec, getLocalTrack, handleSizeChange) {
    this.#connection = connection;
    this.#cameraCodec = cameraCodec;
    this.#getLocalTrack = getLocalTrack;
    this.#sizeTimer = setInterval(
      () => this.#formatSizes() !== this.#configuredSizes && handleSizeChange(),
      SIZE_POLL_INTERVAL_MS,
    );
  }

  /** Makes the negotiated connection send the local tracks, as `steering` asks. Calls must not overlap. */
  async sendLocalTracks() {
    const { uplinks, fallbackCamera } = classifyTransceivers(this.#connection);
    this.#configuredSizes = this.#formatSizes();
    await this.#sendMicrophone(uplinks[UPLINK_INDEXES.microphone].sender);
    if (fallbackCamera) await this.#sendFallback(fallbackCamera.sender);
    await this.#sendVideo(uplinks[UPLINK_INDEXES.camera].sender, 'camera');
    await this.#sendVideo(uplinks[UPLINK_INDEXES.screen].sender, 'screen');
  }

  /** Only Chromium supports the option; other browsers ignore it. It must not overlap with sendLocalTracks. */
  async requestFallbackKeyframe() {
    const sender = classifyTransceivers(this.#connection).fallbackCamera?.sender;
    if (sender?.track && this.steering.fallback?.active)
      await sender.setParameters(sender.getParameters(), { encodingOptions: [{ keyFrame: true }] });
  }

  close() {
    clearInterval(this.#sizeTimer);
  }

  #formatSizes() {
    return JSON.stringify([this.#getLocalTrack('camera'), this.#getLocalTrack('screen')].map(getCaptureSize));
  }

  /**
   * Chromium's RTP timestamps count captured samples, and skip a gap in the capture only when the encoding restarts.
   * Without the restart, receivers would take the gap for network delay, and buffer as much.
   * @param {RTCRtpSender} sender
   */
  async #sendMicrophone(sender) {
    const track = this.#getLocalTrack('microphone');
    if (sender.track === track) return;
    await setEncoding(sender, { active: false });
    await sender.replaceTrack(track);
    if (track) await setEncoding(sender, { active: true });
  }

  /**
   * The fallback needs a track of its own, because Chromium applies an encoder's frame rate limit to the track.
   * @param {RTCRtpSender} sender
   */
  async #sendFallback(sender) {
    const camera = this.#getLocalTrack('camera');
    if (camera) await setEncoding(sender, computeFallbackEncoding(getCaptureSize(camera), this.steering.fallback));
    await setTrack(sender, camera && getLinkedClone(camera));
  }

  /**
   * @param {RTCRtpSender} sender
   * @param {VideoSource} source
   */
  async #sendVideo(sender, source) {
    const track = this.#getLocalTrack(source);
    const codec = source === 'camera' && !this.steering.needsVp8 ? this.#cameraCodec : 'vp8';
    if (track) await configureLayers(sender, source, track, this.steering, codec);
    await setTrack(sender, track && source === 'screen' ? await getRepeatingClone(track) : track);
  }
}

/**
 * Returns a clone whose last frame Chromium's encoder repeats, because its minimum frame rate is 0.
 * Otherwise a screen that does not change would answer no keyframe request, and lose its upper layer.
 * @param {MediaStreamTrack} screen
 */
async function getRepeatingClone(screen) {
  const clone = getLinkedClone(screen);
  const constraints = clone.getConstraints();
  const frameRate = Object(constraints.frameRate);
  if (frameRate.min === 0) return clone;
  const max = frameRate.max ?? MAX_SCREEN_FRAME_RATE;
  // A track that accepts no constraints is sent as it is.
  await clone.applyConstraints({ ...constraints, frameRate: { min: 0, max } }).catch(() => {});
  return clone;
}

/**
 * A track that has no frame yet counts as 720p.
 * @param {MediaStreamTrack | null} track
 */
function getCaptureSize(track) {
  const { width, height } = track?.getSettings() ?? {};
  return width && height ? { width, height } : { width: 1280, height: 720 };
}

/**
 * @param {RTCRtpSender} sender
 * @param {MediaStreamTrack | null} track
 */
async function setTrack(sender, track) {
  if (sender.track !== track) await sender.replaceTrack(track);
}

/**
 * @param {RTCRtpSender} sender One with a single encoding.
 * @param {RTCRtpEncodingParameters} encoding
 */
async function setEncoding(sender, encoding) {
  const parameters = sender.getParameters();
  Object.assign(parameters.encodings[0], encoding);
  await sender.setParameters(parameters);
}

/**
 * @param {RTCRtpSender} sender
 * @param {VideoSource} source
 * @param {MediaStreamTrack} track
 * @param {Encodings} steering
 * @param {VideoCodec} preferredCodec VP8 substitutes if the browser lacks it.
 */
async function configureLayers(sender, source, track, steering, preferredCodec) {
  const parameters = sender.getParameters();
  const findCodec = (/** @type {VideoCodec} */ name) =>
    parameters.codecs.find(({ mimeType }) => mimeType.toLowerCase() === `video/${name}`);
  const codec = findCodec(preferredCodec) ?? findCodec('vp8');
  const isScalable = codec === findCodec('vp9') && (await supportsSpatialLayers());
  const simulcast = computeEncodings(source, getCaptureSize(track), steering[source] ?? []);
  const layers = isScalable ? mergeSpatialLayers(simulcast) : simulcast;
  parameters.encodings.forEach((encoding, index) => Object.assign(encoding, layers[index], { codec }));
  await sender.setParameters(parameters);
}

/** A browser without spatial layers sends VP9 as simulcast. */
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
