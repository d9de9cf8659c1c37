/** A new speaker's voice has the previous one's delay for up to this long. */
const UPDATE_INTERVAL_MS = 250;
/** After this silence, an audio slot is prepared for the member in the video slot with the same index. */
const IDLE_TIMEOUT_MS = 1000;
/** A longer delay harms a conversation more than an early voice does. */
const MAX_AUDIO_DELAY_MS = 400;

/**
 * Returns the receiver of the fallback slot of a member, or without one, of the member in the video slot with `index`.
 * @typedef {(index: number, memberId: number | undefined) => RTCRtpReceiver | undefined} FindFallback
 */

/**
 * Delays each audio slot by the jitter buffer of its speaker's fallback slot, from before the first word.
 * The browser's own synchronization needs several seconds of speech, and a sharp stream. It still
 * corrects what remains. It may delay the sharp slot for that, so following that slot would be a feedback loop.
 */
export class LipSync {
  #timer;

  /**
   * @param {RTCRtpReceiver[]} audioReceivers
   * @param {FindFallback} findFallback
   */
  constructor(audioReceivers, findFallback) {
    const delays = audioReceivers.map((receiver) => new AudioDelay(receiver));
    this.#timer = setInterval(
      () => delays.forEach((delay, index) => delay.followVideo(findFallback(index, delay.getSpeakerId()))),
      UPDATE_INTERVAL_MS,
    );
  }

  close() {
    clearInterval(this.#timer);
  }
}

/** The jitter buffer target of one audio slot. */
class AudioDelay {
  #audio;
  #speech = { rtpTimestamp: 0, time: -Infinity };
  /** @type {RTCInboundRtpStreamStats | undefined} */
  #videoStats;
  #delayMs = 0;

  /** @param {RTCRtpReceiver} audio */
  constructor(audio) {
    this.#audio = audio;
  }

  getSpeakerId() {
    const [latest] = this.#audio.getContributingSources();
    const now = performance.now();
    if (latest && latest.rtpTimestamp !== this.#speech.rtpTimestamp)
      this.#speech = { rtpTimestamp: latest.rtpTimestamp, time: now };
    return now - this.#speech.time < IDLE_TIMEOUT_MS ? latest?.source : undefined;
  }

  /** @param {RTCRtpReceiver | undefined} video */
  async followVideo(video) {
    if (!video) return this.#setDelay(0);
    // The request fails only on a closed connection.
    const report = await video.getStats().catch(() => new Map());
    const previous = this.#videoStats;
    const stats = (this.#videoStats = [...report.values()].find(({ type }) => type === 'inbound-rtp'));
    if (!stats || stats.ssrc !== previous?.ssrc) return;
    const frameCount = stats.jitterBufferEmittedCount - (previous?.jitterBufferEmittedCount ?? 0);
    const totalMs = 1000 * (stats.jitterBufferTargetDelay - (previous?.jitterBufferTargetDelay ?? 0));
    const delayMs = Math.min(totalMs / frameCount, MAX_AUDIO_DELAY_MS);
    if (frameCount > 0 && delayMs >= 0) this.#setDelay(delayMs);
  }

  /** @param {number} delayMs */
  #setDelay(delayMs) {
    if (delayMs !== this.#delayMs) this.#audio.jitterBufferTarget = this.#delayMs = delayMs;
  }
}
