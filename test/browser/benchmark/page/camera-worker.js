// Writes camera-like frames to a track generator: a textured head and shoulders that sway
// before a still background, with sensor noise and a barcode. It reports each frame that it writes late.

import { CELL_COUNT, encodeBarcode, FRAME_INTERVAL_MS } from './barcode.js';

/** The pictures play forwards and then backwards. */
const PICTURE_COUNT = 30;

/**
 * Returns a luma plane. `getLuma` takes coordinates in units of the height, with x = 0 at the centre.
 * @param {number} width
 * @param {number} height
 * @param {(x: number, y: number) => number} getLuma
 */
function drawPlane(width, height, getLuma) {
  return new Uint8ClampedArray(width * height).map((_, index) =>
    getLuma(((index % width) - width / 2) / height, Math.floor(index / width) / height),
  );
}

/**
 * Returns I420 pictures.
 * @param {number} width
 * @param {number} height
 */
function drawPictures(width, height) {
  const { sin, cos, hypot, sign, PI } = Math;
  const background = drawPlane(width, height, (x, y) => 150 + 25 * sign(sin(9 * x) * cos(13 * y)) + 8 * sin(140 * x));
  const person = drawPlane(width, height, (x, y) => {
    const isInside = hypot(x / 0.2, (y - 0.45) / 0.27) < 1 || hypot(x / 0.55, (y - 1.05) / 0.36) < 1;
    return isInside ? 110 + 45 * sin(23 * x) * cos(19 * y) + 14 * sin(150 * x * (1 + y)) * sin(170 * y) : 0;
  });
  const noise = new Int8Array(2 * width * height).map(() => 4 * (Math.random() - Math.random()));
  return Array.from({ length: PICTURE_COUNT }, (_, pictureIndex) => {
    const picture = new Uint8ClampedArray(width * height * 1.5).fill(118).fill(138, width * height * 1.25);
    const noiseOffset = Math.floor(Math.random() * width * height);
    const sway = 0.08 * cos((PI * (pictureIndex + 0.5)) / PICTURE_COUNT);
    for (let row = 0; row < height; row++) {
      const shift = Math.round(sway * (1.3 * height - row));
      for (let index = row * width; index < (row + 1) * width; index++)
        picture[index] = (person[index + shift] || background[index]) + noise[index + noiseOffset];
    }
    return picture;
  });
}

onmessage = ({ data: { writable, height, identity } }) => {
  const width = (height * 16) / 9;
  const cellSize = width / CELL_COUNT;
  const forwards = drawPictures(width, height);
  const pictures = [...forwards, ...forwards.toReversed()];
  const writer = writable.getWriter();
  const writeFrame = (/** @type {number} */ frameNumber) => {
    const picture = pictures[frameNumber % pictures.length];
    encodeBarcode(frameNumber, identity).forEach((isWhite, index) =>
      picture.fill(isWhite ? 215 : 35, index * cellSize, (index + 1) * cellSize),
    );
    for (let row = 1; row < cellSize; row++) picture.copyWithin(row * width, 0, width);
    const timestamp = 1000 * performance.now();
    const frame = new VideoFrame(picture, { format: 'I420', codedWidth: width, codedHeight: height, timestamp });
    writer.write(frame).catch(() => close()); // The track has been stopped.
    const now = Date.now();
    const nextNumber = Math.max(frameNumber + 1, Math.ceil(now / FRAME_INTERVAL_MS));
    if (nextNumber > frameNumber + 1) postMessage({ time: now, latenessMs: now - frameNumber * FRAME_INTERVAL_MS });
    setTimeout(writeFrame, nextNumber * FRAME_INTERVAL_MS - now, nextNumber);
  };
  writeFrame(Math.floor(Date.now() / FRAME_INTERVAL_MS));
};
