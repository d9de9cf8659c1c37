/** @import { EncodedFrame } from './frame-chain.js' */
/** @import { FrameHandler } from './video-frames.js' */
import { FrameChain, isBaseFrame, isHiddenFrame } from './frame-chain.js';
import { RTP_TICKS_PER_MS, subtractTimestamps } from './rtp.js';

/** A picture is handed over this long after the browser should have played its own copy. */
const LATENESS_MS = 10;
/** Bounds how long a picture is held, whatever its timestamp. */
const MAX_DELAY_MS = 1000;
/** @type {VideoDecoderConfig} */
const DECODER_CONFIG = { codec: 'vp8', optimizeForLatency: true, hardwareAcceleration: 'prefer-software' };

/**
 * Decodes a fallback slot a second time, because a script cannot give a restored frame to the browser's decoder.
 * That decoder waits for the retransmission, and this one supplies the pictures until then.
 */
export class BackupDecoder {
  #chain = new FrameChain();
  /** @type {VideoDecoder | undefined} */
  #decoder;
  /** The timestamp of the latest keyframe or hidden frame. The browser must have played up to it. */
  #startTimestamp = 0;
  /**
   * The latest frame that the browser has played.
   * @type {{rtpTimestamp: number, time: number, handleFrame: FrameHandler} | undefined}
   */
  #played;
  /**
   * That of the newest restored frame, until the browser has passed it.
   * @type {number | undefined}
   */
  #restoredTimestamp;

  /** @param {EncodedFrame} frame */
  addFrame(frame) {
    for (const { rtpTimestamp, isKeyframe, data } of this.#chain.addFrame(frame, this.#played?.rtpTimestamp)) {
      if (isKeyframe || isHiddenFrame(rtpTimestamp)) this.#startTimestamp = rtpTimestamp;
      if (isKeyframe && this.#decoder?.state !== 'configured') {
        // An error closes the decoder, and the next keyframe replaces it.
        this.#decoder = new VideoDecoder({ output: (picture) => this.#schedulePicture(picture), error: () => {} });
        this.#decoder.configure(DECODER_CONFIG);
      }
      if (this.#decoder?.state === 'configured' && (isBaseFrame(rtpTimestamp) || this.#isNeeded(rtpTimestamp)))
        this.#decoder.decode(
          new EncodedVideoChunk({ type: isKeyframe ? 'key' : 'delta', timestamp: rtpTimestamp, data }),
        );
    }
  }

  /** @param {EncodedFrame} frame */
  addRestoredFrame(frame) {
    const { rtpTimestamp } = frame;
    if (this.#isAtOrAfterRestored(rtpTimestamp)) this.#restoredTimestamp = rtpTimestamp;
    this.addFrame(frame);
  }

  /**
   * @param {number} rtpTimestamp That of a frame that has just left the browser's own decoder.
   * @param {FrameHandler} handleFrame Takes the following pictures, if the browser does not play them in time.
   */
  handlePlayedFrame(rtpTimestamp, handleFrame) {
    this.#played = { rtpTimestamp, time: performance.now(), handleFrame };
    if (this.#isAtOrAfterRestored(rtpTimestamp)) this.#restoredTimestamp = undefined;
  }

  close() {
    if (this.#decoder?.state === 'configured') this.#decoder.close();
    this.#played = undefined;
  }

  /** @param {number} rtpTimestamp */
  #isNeeded(rtpTimestamp) {
    if (!this.#played || this.#restoredTimestamp === undefined || !this.#chain.isIntact) return false;
    const hasStarted = subtractTimestamps(this.#played.rtpTimestamp, this.#startTimestamp) >= 0;
    return hasStarted && subtractTimestamps(rtpTimestamp, this.#played.rtpTimestamp) > 0;
  }

  /** @param {number} rtpTimestamp */
  #isAtOrAfterRestored(rtpTimestamp) {
    return subtractTimestamps(rtpTimestamp, this.#restoredTimestamp ?? rtpTimestamp) >= 0;
  }

  /** @param {VideoFrame} picture */
  #schedulePicture(picture) {
    const { timestamp } = picture;
    if (!this.#played || !this.#isNeeded(timestamp)) return picture.close();
    const playoutTime = this.#played.time + subtractTimestamps(timestamp, this.#played.rtpTimestamp) / RTP_TICKS_PER_MS;
    setTimeout(
      () =>
        this.#played && this.#isNeeded(timestamp) ? this.#played.handleFrame(picture, timestamp) : picture.close(),
      Math.min(playoutTime + LATENESS_MS - performance.now(), MAX_DELAY_MS),
    );
  }
}
