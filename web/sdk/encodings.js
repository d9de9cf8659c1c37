/** @import { Encoding, VideoSource } from './protocol.js' */

/** @typedef {'vp8' | 'vp9' | 'h264'} VideoCodec */

/** @typedef {{width: number, height: number}} CaptureSize */

/** VP9 reaches the quality of VP8 at this share of the bitrate. */
const VP9_BITRATE_SHARE = 0.7;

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

/** The layer that stays on when a link collapses. */
const FALLBACK_LAYER = { height: 90, maxBitrate: 20_000, maxFramerate: 15 };

/**
 * A camera fills a layer from this share of its height. Chromium encodes three layers from
 * the pixel count of 960x540 and two from that of 480x270, and otherwise drops the top one.
 */
const MIN_LAYER_FILL = 0.75;

/**
 * Returns the height of a 16:9 picture with the same number of pixels.
 * @param {CaptureSize} size
 */
const getEquivalentHeight = ({ width, height }) => Math.sqrt((width * height * 9) / 16);

/**
 * Returns the encoding parameters of each simulcast layer. A small camera fills only the
 * lower layers. If the server activates only layers that it lacks, its top layer substitutes.
 * @param {VideoSource} source
 * @param {CaptureSize} size
 * @param {Encoding[]} steering The server's Encodings for this source; empty activates every layer.
 */
export function computeEncodings(source, size, steering) {
  const layers = LAYERS[source];
  const filledCount = layers.filter(
    (layer) => source === 'screen' || getEquivalentHeight(size) >= layer.height * MIN_LAYER_FILL,
  ).length;
  const topIndex = Math.max(0, filledCount - 1);
  const isRequested = layers.map((_, index) => steering[index]?.active ?? true);
  return layers.map((layer, index) => ({
    active: index === topIndex ? isRequested.includes(true, index) : index < topIndex && isRequested[index],
    maxBitrate: steering[index]?.maxBitrate || layer.maxBitrate,
    maxFramerate: layer.maxFramerate,
    scaleResolutionDownBy: 2 ** Math.max(0, topIndex - index),
    scalabilityMode: 'L1T3',
  }));
}

/**
 * Returns the encoding parameters of the fallback camera uplink.
 * @param {CaptureSize} size
 * @param {Encoding | undefined} steering
 * @returns {RTCRtpEncodingParameters & {scalabilityMode: string}}
 */
export function computeFallbackEncoding(size, steering) {
  return {
    active: steering?.active ?? false,
    maxBitrate: steering?.maxBitrate || FALLBACK_LAYER.maxBitrate,
    maxFramerate: FALLBACK_LAYER.maxFramerate,
    scaleResolutionDownBy: Math.max(1, getEquivalentHeight(size) / FALLBACK_LAYER.height),
    scalabilityMode: 'L1T2',
    priority: 'high',
  };
}

/**
 * Returns the VP9 SVC equivalent of simulcast encodings: the first encoding carries
 * every spatial layer up to the highest active one, and the others are inactive.
 * @param {ReturnType<typeof computeEncodings>} simulcast
 */
export function mergeSpatialLayers(simulcast) {
  const layers = simulcast.slice(
    0,
    Math.max(
      0,
      simulcast.findLastIndex(({ active }) => active),
    ) + 1,
  );
  const merged = {
    ...layers[layers.length - 1],
    maxBitrate: Math.round(VP9_BITRATE_SHARE * layers.reduce((sum, { maxBitrate }) => sum + maxBitrate, 0)),
    scalabilityMode: layers.length > 1 ? `L${layers.length}T3_KEY` : 'L1T3',
  };
  return simulcast.map((encoding, index) => (index === 0 ? merged : { ...encoding, active: false }));
}
