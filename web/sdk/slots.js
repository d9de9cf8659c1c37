/** @import { Layout } from './layout.js' */
/** @import { RemoteVideoTrack } from './track.js' */
import { SteadycallError } from './errors.js';
import { FallbackRecovery } from './fallback-recovery.js';
import { KeyframeGate } from './keyframe-gate.js';
import { getSlotIndex } from './layout.js';
import { TileRoute } from './tile-route.js';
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
  /** It takes the parity packets of the present session. */
  recovery = new FallbackRecovery();
  /** Called for a keyframe whose tile the latest Slots message does not list as playing in that slot. */
  handleUnlistedKeyframe = () => {};
  /** @type {(VideoSlot | undefined)[]} */
  #slots = [];
  /** @type {WeakMap<RTCRtpReceiver, VideoSlot>} */
  #slotsByReceiver = new WeakMap();
  /** @type {Map<RemoteVideoTrack, number>} */
  #slotIndexes = new Map();
  /** @type {Map<RemoteVideoTrack, number>} */
  #fallbackSlotIndexes = new Map();
  /** @type {Map<RemoteVideoTrack, TileRoute>} */
  #routes = new Map();
  /** @type {Layout | undefined} */
  #layout;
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

  /** The number of video slots, without the fallback slots. */
  get slotCount() {
    return this.#layout?.videoSlotCount ?? 0;
  }

  /** Starts the gate's worker, for which the first session would otherwise wait. */
  startGate() {
    return (this.#gate ??= new KeyframeGate());
  }

  /**
   * Resolves when a new session's connection can take its first offer.
   * @param {RTCPeerConnection} connection
   * @param {Layout} [layout]
   */
  prepareConnection(connection, layout) {
    const gate = this.startGate();
    this.#layout = layout;
    this.recovery.reset();
    const recovery = (this.recovery = new FallbackRecovery());
    connection.addEventListener('track', ({ receiver, transceiver }) => {
      if (receiver.track.kind !== 'video' || this.#slotsByReceiver.has(receiver)) return;
      const isFallbackSlot = layout && getSlotIndex(transceiver) >= layout.videoSlotCount;
      const parity =
        isFallbackSlot && globalThis.VideoDecoder ? { recovery, slotIndex: getSlotIndex(transceiver) } : undefined;
      const slot = new VideoSlot(receiver, gate, () => this.#routeTracks(), parity);
      slot.handleUnlistedKeyframe = () => this.handleUnlistedKeyframe();
      this.#slotsByReceiver.set(receiver, slot);
    });
    return gate.started;
  }

  /** @param {RTCRtpReceiver[]} receivers The session's video and fallback slots by number, with holes for absent ones. */
  setReceivers(receivers) {
    this.#slots = receivers.map((receiver) => this.#slotsByReceiver.get(receiver));
    this.#routeTracks();
  }

  /**
   * @param {Map<RemoteVideoTrack, number>} slotIndexes Every subscribed track, with -1 for no slot.
   * @param {Map<RemoteVideoTrack, number>} fallbackSlotIndexes Those of the tracks that have a fallback slot.
   */
  setAssignments(slotIndexes, fallbackSlotIndexes = new Map()) {
    for (const [track, route] of this.#routes) {
      if (slotIndexes.has(track)) continue;
      route.close();
      this.#routes.delete(track);
    }
    for (const track of slotIndexes.keys()) {
      if (!this.#routes.has(track)) this.#routes.set(track, new TileRoute(track, () => this.#routeTracks()));
    }
    this.#slotIndexes = slotIndexes;
    this.#fallbackSlotIndexes = fallbackSlotIndexes;
    this.#routeTracks();
  }

  close() {
    this.#gate?.close();
    this.recovery.reset();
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

  /** Tells each route its slots, and each slot its tile. An assignment takes a slot from a tile that still drains it. */
  #assignSlots() {
    /** @type {Map<VideoSlot | undefined, RemoteVideoTrack>} */
    const tracksBySlot = new Map();
    for (const [track, route] of this.#routes) {
      const sharpSlot = this.#slots[this.#slotIndexes.get(track) ?? -1];
      const fallbackSlot = this.#slots[this.#fallbackSlotIndexes.get(track) ?? -1];
      route.assignSlots(sharpSlot, fallbackSlot);
      if (!tracksBySlot.has(route.drainingSlot)) tracksBySlot.set(route.drainingSlot, track);
      tracksBySlot.set(sharpSlot, track).set(fallbackSlot, track);
    }
    for (const slot of this.#slots) slot?.setTile(tracksBySlot.get(slot));
  }

  #routeTracks() {
    this.#assignSlots();
    for (const route of this.#routes.values()) route.updateTrack();
    const isPending = [...this.#routes.values()].some((route) => route.isPending);
    if ([...this.#slotIndexes.values()].some((slotIndex) => this.#slots[slotIndex]?.isGated === false))
      this.#reportMissingGate();
    clearTimeout(this.#pollTimer);
    if (this.#slots.length === 0) return;
    this.#pollTimer = setTimeout(
      () => this.#routeTracks(),
      isPending ? PENDING_POLL_INTERVAL_MS : IDLE_POLL_INTERVAL_MS,
    );
  }
}
