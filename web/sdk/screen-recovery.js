/** @import { RemoteVideoTrack } from './track.js' */

const POLL_INTERVAL_MS = 200;
/** Exceeds the 800 ms after which a node repeats the last frame of a replay. A shorter timeout causes needless replays. */
const FRAME_TIMEOUT_MS = 1000;
/** Replaces it while the slot has not confirmed the output of its keyframe. Firefox may take 1 s, and then its media graph. */
const CONFIRMATION_TIMEOUT_MS = 1500;
/** Each attempt multiplies the timeout by this, so that a slow link can complete the replay. */
const BACKOFF_FACTOR = 4;
/** The least timeout while no keyframe has followed the subscription. The node or the link is then probably still busy with one. */
const KEYFRAME_TIMEOUT_MS = 16_000;

/**
 * Renews the subscription of a screen whose element needs a further frame, which an idle screen does not send.
 * Chromium gives an element no frame from before its connection, and Firefox reveals a frame's output only at the next packet.
 * The node starts the new tile from its cache, and delays or repeats the last frame.
 */
export class ScreenRecovery {
  /**
   * The screens that the subscription leaves out until the next poll.
   * @type {Set<number>}
   */
  omittedMemberIds = new Set();
  /**
   * When each member's screen was added to the subscription. A renewal does not count.
   * @type {Map<number, number>}
   */
  #subscribeTimes = new Map();
  /** @type {WeakMap<RemoteVideoTrack, {count: number, time: number}>} */
  #attempts = new WeakMap();
  /** @type {ReturnType<typeof setInterval> | undefined} */
  #pollTimer;
  #listWaitingTracks;
  #sendSubscription;

  /**
   * @param {() => Map<RemoteVideoTrack, boolean>} listWaitingTracks Maps each visible screen to whether an element awaits a frame.
   * @param {() => void} sendSubscription
   */
  constructor(listWaitingTracks, sendSubscription) {
    this.#listWaitingTracks = listWaitingTracks;
    this.#sendSubscription = sendSubscription;
  }

  /** @param {number[]} memberIds The members whose screens are subscribed, including the omitted ones. */
  setScreens(memberIds) {
    const now = performance.now();
    this.#subscribeTimes = new Map(memberIds.map((memberId) => [memberId, this.#subscribeTimes.get(memberId) ?? now]));
    if (memberIds.length > 0) this.#pollTimer ??= setInterval(() => this.#pollTracks(), POLL_INTERVAL_MS);
  }

  close() {
    clearInterval(this.#pollTimer);
  }

  #pollTracks() {
    const hadOmissions = this.omittedMemberIds.size > 0;
    this.omittedMemberIds.clear();
    const now = performance.now();
    for (const [track, isWaiting] of this.#listWaitingTracks()) {
      const subscribeTime = this.#subscribeTimes.get(track.memberId);
      if (subscribeTime === undefined || track.pauseReason) continue;
      const { count, time } = this.#attempts.get(track) ?? { count: 0, time: -Infinity };
      const isConnected = track.mediaStreamTrack !== null;
      if (isConnected && !isWaiting) {
        // A connection from before the attempt is about to end, so its frames prove no success.
        if (track.connectTime > time) this.#attempts.delete(track);
        continue;
      }
      const hasKeyframe = track.keyframeTime > subscribeTime;
      if (!isConnected && !hasKeyframe) continue;
      const backoffMs = (isConnected ? FRAME_TIMEOUT_MS : CONFIRMATION_TIMEOUT_MS) * BACKOFF_FACTOR ** count;
      const timeoutMs = hasKeyframe ? backoffMs : Math.max(backoffMs, KEYFRAME_TIMEOUT_MS);
      if (now - Math.max(track.connectTime, track.keyframeTime, time) < timeoutMs) continue;
      this.#attempts.set(track, { count: count + 1, time: now });
      this.omittedMemberIds.add(track.memberId);
    }
    if (hadOmissions || this.omittedMemberIds.size > 0) this.#sendSubscription();
  }
}
