// Chromium's built-in fake devices are a beep and an almost static picture, which use a
// fraction of a call's bitrate. These files make the encoders reach their configured rates.

import { writeFileSync } from 'node:fs';

const SAMPLE_RATE = 48_000;
const VIDEO_LOOP_SECONDS = 2;

/**
 * Writes 2 s of an uninterrupted vowel-like sound, as 16-bit mono WAV.
 * @param {string} path
 */
export function writeSpeechFile(path) {
  const samples = Int16Array.from({ length: 2 * SAMPLE_RATE }, (_, index) => {
    const angle = (2 * Math.PI * index) / SAMPLE_RATE;
    const phase = 150 * angle + 20 * Math.sin(1.5 * angle);
    const harmonics = [1, 2, 3, 5, 8, 13].reduce((sum, harmonic) => sum + Math.sin(harmonic * phase) / harmonic, 0);
    return 5000 * harmonics * (1 + 0.4 * Math.sin(4 * angle));
  });
  const header = Buffer.from('RIFF....WAVEfmt ....................data....');
  header.writeUInt32LE(36 + samples.byteLength, 4);
  // Chunk size; PCM and one channel; sample rate; byte rate; block size and bits per sample.
  [16, 1 | (1 << 16), SAMPLE_RATE, 2 * SAMPLE_RATE, 2 | (16 << 16)].forEach((value, index) =>
    header.writeUInt32LE(value, 16 + 4 * index),
  );
  header.writeUInt32LE(samples.byteLength, 40);
  writeFileSync(path, Buffer.concat([header, Buffer.from(samples.buffer)]));
}

/**
 * Writes a seamless loop of a swaying, rippling texture, as 16:9 Y4M.
 * @param {string} path
 * @param {{height: number, frameRate: number}} format
 */
export function writeVideoFile(path, { height, frameRate }) {
  const width = (height * 16) / 9;
  const frameCount = VIDEO_LOOP_SECONDS * frameRate;
  const chunks = [Buffer.from(`YUV4MPEG2 W${width} H${height} F${frameRate}:1 Ip A1:1 C420jpeg\n`)];
  for (let frameIndex = 0; frameIndex < frameCount; frameIndex++) {
    const phase = (2 * Math.PI * frameIndex) / frameCount;
    const frame = Buffer.alloc(width * height * 1.5, 118).fill(138, width * height * 1.25);
    for (let row = 0; row < height; row++) {
      const y = row / height;
      const offset = 0.03 * Math.sin(phase + 5 * y);
      for (let column = 0; column < width; column++) {
        const x = column / height + offset;
        frame[row * width + column] =
          128 +
          50 * Math.sin(14 * x + phase) * Math.cos(11 * y) +
          14 * Math.sin(90 * x * (1 + y / 2)) * Math.sin(70 * y + phase);
      }
    }
    chunks.push(Buffer.from('FRAME\n'), frame);
  }
  writeFileSync(path, Buffer.concat(chunks));
}
