/** @import { Encoding, VideoSource } from './protocol.js' */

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

/** A camera fills a layer from this share of its height: Chromium encodes three layers from 540p. */
const MIN_LAYER_FILL = 0.75;

/**
 * Returns the encoding parameters of each simulcast layer. A small camera fills only the
 * lower layers. If the server activates only layers that it lacks, its top layer substitutes.
 * @param {VideoSource} source
 * @param {number} captureHeight The shorter side of the captured frame, in pixels.
 * @param {Encoding[]} steering The server's Encodings for this source; empty activates every layer.
 */
export function computeEncodings(source, captureHeight, steering) {
  const layers = LAYERS[source];
  const filledCount = layers.filter((layer) => source === 'screen' || captureHeight >= layer.height * MIN_LAYER_FILL).length;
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
