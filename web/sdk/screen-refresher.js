/** A source that answers keyframe requests itself does so within one interval. */
const POLL_INTERVAL_MS = 300;

/**
 * Answers the keyframe requests for an idle screen. A browser encodes a keyframe from the source's next frame, which a
 * source such as a canvas outputs only when it changes, or for a new sink.
 */
export class ScreenRefresher {
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #pollTimer;
  /** The counts at the previous poll. */
  #previous = { requestCount: 0, frameCount: 0 };
  #hasPendingRequest = false;
  #isClosed = false;
  /**
   * The sink of the latest refresh, until the next poll.
   * @type {HTMLVideoElement | undefined}
   */
  #sink;

  /**
   * Polls the screen's sender for as long as it has a track.
   * @param {RTCRtpSender} sender
   */
  watchSender(sender) {
    if (sender.track) this.#pollTimer ??= setTimeout(() => this.#pollSender(sender), POLL_INTERVAL_MS);
  }

  close() {
    clearTimeout(this.#pollTimer);
    this.#removeSink();
    this.#isClosed = true;
  }

  /** @param {RTCRtpSender} sender */
  async #pollSender(sender) {
    this.#removeSink();
    const counts = { requestCount: 0, frameCount: 0 };
    // The promise is rejected only after the session has ended.
    for (const stats of (await sender.getStats().catch(() => [])).values()) {
      if (stats.type !== 'outbound-rtp') continue;
      counts.requestCount += (stats.pliCount ?? 0) + (stats.firCount ?? 0);
      counts.frameCount += stats.framesEncoded ?? 0;
    }
    if (this.#isClosed || !sender.track) return void (this.#pollTimer = undefined);
    const isIdle = counts.frameCount === this.#previous.frameCount;
    const isUnanswered = isIdle && this.#hasPendingRequest;
    // A frame that precedes the encoder is lost, and the node learns the SSRC for its requests only from a packet.
    const isRequested = counts.requestCount > this.#previous.requestCount || counts.frameCount === 0;
    this.#hasPendingRequest = isIdle && !isUnanswered && isRequested;
    this.#previous = counts;
    if (isUnanswered) {
      this.#sink = Object.assign(document.createElement('video'), { srcObject: new MediaStream([sender.track]) });
    }
    this.#pollTimer = undefined;
    this.watchSender(sender);
  }

  #removeSink() {
    if (this.#sink) this.#sink.srcObject = null;
    this.#sink = undefined;
  }
}
