/** @import { RemoteVideoTrack } from './track.js' */
import { SteadycallError } from './errors.js';
import { KeyframeGate } from './keyframe-gate.js';
import { VideoSlot } from './video-slot.js';

/** While a track waits for its first keyframe in a slot, the slot is polled about once a display frame. */
const PENDING_POLL_INTERVAL_MS = 16;
/** Otherwise polling only covers a Slots message that arrives after the media. */
const IDLE_POLL_INTERVAL_MS = 100;

/**
 * Connects remote video tracks to receive slots. A track plays a slot only while two sources agree:
 * the server's Slots message, and the member of the slot's frames. Signalling and media
 * travel separately, so either alone would briefly show one member in another's tile.
 */
export class SlotRouter {
  /** @type {(VideoSlot | undefined)[]} */
  #slots = [];
  /** @type {WeakMap<RTCRtpReceiver, VideoSlot>} */
  #slotsByReceiver = new WeakMap();
  /** @type {Map<RemoteVideoTrack, number>} */
  #slotIndexes = new Map();
  /** @type {KeyframeGate | undefined} */
  #gate;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #pollTimer;
  #reportError;
  #hasReportedMissingGate = false;

  /** @param {(error: SteadycallError) => void} reportError */
  constructor(reportError) {
    this.#reportError = reportError;
  }

  get slotCount() {
    return this.#slots.length;
  }

  /** Starts the gate's worker, for which the first session would otherwise wait. */
  startGate() {
    return (this.#gate ??= new KeyframeGate());
  }

  /**
   * Resolves when a new session's connection can take its first offer.
   * @param {RTCPeerConnection} connection
   */
  prepareConnection(connection) {
    const gate = this.startGate();
    connection.addEventListener('track', ({ receiver }) => {
      if (receiver.track.kind !== 'video' || this.#slotsByReceiver.has(receiver)) return;
      this.#slotsByReceiver.set(receiver, new VideoSlot(receiver, gate, () => this.#routeTracks()));
    });
    return gate.started;
  }

  /** @param {RTCRtpReceiver[]} receivers The video slots of a new session. */
  setReceivers(receivers) {
    this.#slots = receivers.map((receiver) => this.#slotsByReceiver.get(receiver));
    this.#routeTracks();
  }

  /** @param {Map<RemoteVideoTrack, number>} slotIndexes Every subscribed track, with -1 for no slot. */
  setAssignments(slotIndexes) {
    for (const track of this.#slotIndexes.keys()) {
      if (!slotIndexes.has(track)) track.setMediaStreamTrack(null, true);
    }
    this.#slotIndexes = slotIndexes;
    this.#routeTracks();
  }

  close() {
    this.#gate?.close();
    this.#slots = [];
    this.setAssignments(new Map());
  }

  #reportMissingGate() {
    if (this.#hasReportedMissingGate) return;
    this.#hasReportedMissingGate = true;
    const message =
      "remote video needs encoded transforms, and in this browser a Content Security Policy with worker-src blob: or 'self'";
    this.#reportError(new SteadycallError('video-unavailable', message));
  }

  #routeTracks() {
    const tracksBySlotIndex = new Map([...this.#slotIndexes].map(([track, slotIndex]) => [slotIndex, track]));
    for (const [slotIndex, slot] of this.#slots.entries()) slot?.setTile(tracksBySlotIndex.get(slotIndex));
    let isPending = false;
    for (const [track, slotIndex] of this.#slotIndexes) {
      const slot = this.#slots[slotIndex];
      track.keyframeTime = slot?.getKeyframeTime(track.memberId) ?? -Infinity;
      const isConfirmed = slot?.pollPlayable();
      track.setMediaStreamTrack(slot && isConfirmed ? slot.track : null, true);
      isPending ||= Boolean(slot?.isGated) && !isConfirmed && !track.pauseReason;
      if (slot && !slot.isGated) this.#reportMissingGate();
    }
    clearTimeout(this.#pollTimer);
    if (this.#slots.length === 0) return;
    this.#pollTimer = setTimeout(
      () => this.#routeTracks(),
      isPending ? PENDING_POLL_INTERVAL_MS : IDLE_POLL_INTERVAL_MS,
    );
  }
}
