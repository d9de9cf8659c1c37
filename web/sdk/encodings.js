/** @import { Encoding, VideoSource } from './protocol.js' */

/** @typedef {'vp8' | 'vp9' | 'h264'} VideoCodec */

/** VP9 reaches the quality of VP8 at this share of the bitrate. */
const VP9_BITRATE_SHARE = 0.7;
/** libwebrtc gives each spatial layer this share of the bitrate of the one above. */
const SPATIAL_LAYER_SHARE = 0.55;
/** Covers libwebrtc's rounding of layer sizes and bitrates. */
const SPATIAL_THRESHOLD_MARGIN = 1.03;

/** The simulcast layers of each source, lowest first. Each has twice the height of the one below. */
const LAYERS = {
  camera: [
    { height: 180, maxBitrate: 120_000, maxFramerate: 30 },
    { height: 360, maxBitrate: 500_000, maxFramerate: 30 },
    { height: 720, maxBitrate: 1_500_000, maxFramerate: 30 },
  ],
  screen: [
    { height: 540, maxBitrate: 200_000, maxFramerate: 5 },
    { height: 1080, maxBitrate: 1_200_000, maxFramerate: 15 },
  ],
};

/** The stream that stays on when a link collapses. */
const FALLBACK_LAYER = { height: 90, maxBitrate: 20_000, maxFramerate: 15 };

/** A camera fills a layer from this share of its height: Chromium encodes three layers from 540p. */
const MIN_LAYER_FILL = 0.75;
/** Chromium encodes only the lowest layer of a capture under this height. */
const MIN_SIMULCAST_HEIGHT = 270;

/**
 * Returns the encoding parameters of each simulcast layer. A small camera fills only the
 * lower layers. If the server activates only layers that it lacks, its top layer substitutes.
 * Every layer of a small screen has the full size.
 * @param {VideoSource} source
 * @param {number} captureHeight The height of a 16:9 picture with as many pixels as the captured frame.
 * @param {Encoding[]} steering The server's Encodings for this source; empty activates every layer.
 */
export function computeEncodings(source, captureHeight, steering) {
  const layers = LAYERS[source];
  const filledCount = layers.filter(
    (layer) => source === 'screen' || captureHeight >= layer.height * MIN_LAYER_FILL,
  ).length;
  const topIndex = Math.max(0, filledCount - 1);
  const isRequested = layers.map((_, index) => steering[index]?.active ?? true);
  return layers.map((layer, index) => ({
    active: index === topIndex ? isRequested.includes(true, index) : index < topIndex && isRequested[index],
    maxBitrate: steering[index]?.maxBitrate || layer.maxBitrate,
    maxFramerate: layer.maxFramerate,
    scaleResolutionDownBy: captureHeight < MIN_SIMULCAST_HEIGHT ? 1 : 2 ** Math.max(0, topIndex - index),
    scalabilityMode: 'L1T3',
  }));
}

/**
 * Returns the encoding parameters of the fallback uplink.
 * @param {number} captureHeight As for `computeEncodings`. A track that has no size yet counts as the top camera layer.
 * @param {Encoding | undefined} steering
 * @returns {RTCRtpEncodingParameters & {scalabilityMode: string}}
 */
export function computeFallbackEncoding(captureHeight, steering) {
  const height = captureHeight === Infinity ? LAYERS.camera[LAYERS.camera.length - 1].height : captureHeight;
  return {
    active: steering?.active ?? false,
    maxBitrate: steering?.maxBitrate || FALLBACK_LAYER.maxBitrate,
    maxFramerate: FALLBACK_LAYER.maxFramerate,
    scaleResolutionDownBy: Math.max(1, height / FALLBACK_LAYER.height),
    scalabilityMode: 'L1T2',
    priority: 'high',
  };
}

/**
 * Returns the bitrate under which Chromium leaves out the top spatial layer.
 * That layer's share must reach a minimum, which grows with the square root of its pixel count.
 * @param {number} topHeight The height of a 16:9 picture with as many pixels as the top layer.
 * @param {number} layerCount
 */
function computeSpatialThreshold(topHeight, layerCount) {
  if (layerCount === 1 || topHeight === Infinity) return 0;
  const topMinimum = 600 * Math.sqrt((topHeight ** 2 * 16) / 9) - 95_000;
  return (SPATIAL_THRESHOLD_MARGIN * topMinimum * (1 - SPATIAL_LAYER_SHARE ** layerCount)) / (1 - SPATIAL_LAYER_SHARE);
}

/**
 * Returns the VP9 SVC equivalent of simulcast encodings: the first encoding carries
 * every spatial layer up to the highest active one, and the others are inactive.
 * @param {ReturnType<typeof computeEncodings>} simulcast
 * @param {number} captureHeight As for `computeEncodings`.
 */
export function mergeSpatialLayers(simulcast, captureHeight) {
  const layers = simulcast.slice(
    0,
    Math.max(
      0,
      simulcast.findLastIndex(({ active }) => active),
    ) + 1,
  );
  const topLayer = layers[layers.length - 1];
  const nominalBitrate = VP9_BITRATE_SHARE * layers.reduce((sum, { maxBitrate }) => sum + maxBitrate, 0);
  const threshold = computeSpatialThreshold(captureHeight / topLayer.scaleResolutionDownBy, layers.length);
  const merged = {
    ...topLayer,
    maxBitrate: Math.round(Math.max(nominalBitrate, threshold)),
    scalabilityMode: layers.length > 1 ? `L${layers.length}T3_KEY` : 'L1T3',
  };
  return simulcast.map((encoding, index) => (index === 0 ? merged : { ...encoding, active: false }));
}
