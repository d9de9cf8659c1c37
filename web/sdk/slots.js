/** @import { RemoteVideoTrack } from './track.js' */

/** While a track waits for its first keyframe in a slot, the slot is polled about once a display frame. */
const PENDING_POLL_INTERVAL_MS = 16;
/** Otherwise polling only covers a Slots message that arrives after the media. */
const IDLE_POLL_INTERVAL_MS = 100;

/**
 * Connects remote video tracks to receive slots. A track plays a slot only while two sources agree:
 * the server's Slots message, and the CSRC of the slot's last keyframe. Signalling and media
 * travel separately, so either alone would briefly show one member in another's tile.
 */
export class SlotRouter {
  /** @type {{receiver: RTCRtpReceiver, memberId: number}[]} */
  #slots = [];
  /** @type {Map<RemoteVideoTrack, number>} */
  #slotIndexes = new Map();
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #pollTimer;

  /** @param {RTCRtpReceiver[]} receivers The video slots of a new session. */
  setReceivers(receivers) {
    this.#slots = receivers.map((receiver) => ({ receiver, memberId: 0 }));
    this.#routeTracks();
  }

  /** @param {Map<RemoteVideoTrack, number>} slotIndexes Every subscribed track, with -1 for no slot. */
  setAssignments(slotIndexes) {
    for (const track of this.#slotIndexes.keys()) {
      if (!slotIndexes.has(track)) track.setMediaStreamTrack(null);
    }
    this.#slotIndexes = slotIndexes;
    this.#routeTracks();
  }

  close() {
    clearTimeout(this.#pollTimer);
  }

  #routeTracks() {
    let isPending = false;
    for (const [track, slotIndex] of this.#slotIndexes) {
      const slot = this.#slots[slotIndex];
      // The list is newest first, and forgets a CSRC after 10 s.
      if (slot) slot.memberId = slot.receiver.getContributingSources()[0]?.source ?? slot.memberId;
      const isConfirmed = slot?.memberId === track.memberId;
      track.setMediaStreamTrack(isConfirmed ? slot.receiver.track : null);
      isPending ||= slot && !isConfirmed && !track.pauseReason;
    }
    clearTimeout(this.#pollTimer);
    this.#pollTimer = setTimeout(
      () => this.#routeTracks(),
      isPending ? PENDING_POLL_INTERVAL_MS : IDLE_POLL_INTERVAL_MS,
    );
  }
}
