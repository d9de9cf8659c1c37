/** @import { DecodedFrame } from './frame-selector.js' */
/** @import { RemoteVideoTrack } from './track.js' */
import { FallbackRecovery } from './fallback-recovery.js';
import { LipSync } from './lip-sync.js';
import { SlotGate } from './slot-gate.js';
import { SlotMerger } from './slot-merger.js';
import { canReadFrames } from './video-frames.js';
import { VideoSlot } from './video-slot.js';

/** While a track waits for its first keyframe in a slot, the slot is polled about once a display frame. */
const PENDING_POLL_INTERVAL_MS = 16;
/** Otherwise polling only covers a Slots message that arrives after the media. */
const IDLE_POLL_INTERVAL_MS = 100;
/** How long a slot's first keyframe waits for a Slots message that it has overtaken. */
const ASSIGNMENT_TIMEOUT_MS = 60;
/**
 * How long a tile keeps a slot that the server has taken from it. A sharp slot's
 * jitter buffer drains meanwhile, and a fallback slot that returns needs no new merger.
 */
const RELEASE_DELAY_MS = { sharp: 350, fallback: 2000 };

/**
 * The deliveryTime of each track's latest picture. Firefox shows a slot's last picture
 * as soon as it is played, however old, so a slot must have delivered one since.
 * @type {WeakMap<RemoteVideoTrack, number>}
 */
const pictureTimes = new WeakMap();

/** @typedef {{slot: number, fallbackSlot?: number}} Assignment */

/**
 * Connects remote video tracks to receive slots. A track plays a slot only while two sources agree:
 * the server's Slots message, and the member of the slot's frames. Signalling and media
 * travel separately, so either alone would briefly show one member in another's tile.
 */
export class SlotRouter {
  /** @type {VideoSlot[]} */
  #slots = [];
  /** @type {Map<RTCRtpReceiver, VideoSlot>} */
  #slotsByReceiver = new Map();
  /** @type {SlotGate | undefined} */
  #gate;
  /** @type {Map<RemoteVideoTrack, Assignment>} */
  #assignments = new Map();
  /** @type {PromiseWithResolvers<void>} */
  #nextAssignment = Promise.withResolvers();
  /** @type {Map<RemoteVideoTrack, TileRoute>} */
  #routes = new Map();
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #pollTimer;
  /** @type {LipSync | undefined} */
  #lipSync;
  /** The session's, which takes its parity packets. */
  recovery = new FallbackRecovery();

  get acceptsParity() {
    return Boolean(globalThis.VideoDecoder) && this.#gate?.canInspectFrames !== false;
  }

  /** Resolves when the next session's receivers can be added. */
  prepareReceivers() {
    this.#gate ??= new SlotGate();
    return this.#gate.ready;
  }

  /**
   * @param {RTCRtpReceiver} receiver A video or fallback slot that has not received a frame yet.
   * @param {number} [fallbackSlot] Its number, if it is a fallback slot.
   */
  addReceiver(receiver, fallbackSlot) {
    if (this.#slotsByReceiver.has(receiver)) return;
    const slot = new VideoSlot(receiver, () => this.#slotsByReceiver.has(receiver) && this.#routeTracks());
    this.#slotsByReceiver.set(receiver, slot);
    const handleStart = async (/** @type {import('./slot-gate.js').SlotStart} */ start) => {
      const isFirstStart = slot.deliveryTime === 0;
      await slot.handleStart(start);
      if (isFirstStart) await this.#waitForAssignment(slot);
    };
    const handleFrame = fallbackSlot && this.acceptsParity ? this.recovery.addSlot(slot, fallbackSlot) : undefined;
    this.#gate?.addReceiver(receiver, handleStart, handleFrame);
  }

  /**
   * @param {RTCRtpReceiver[]} receivers The added receivers, by slot number.
   * @param {RTCRtpReceiver[]} audioReceivers
   */
  setReceivers(receivers, audioReceivers) {
    this.#slots = receivers.map((receiver) => /** @type {VideoSlot} */ (this.#slotsByReceiver.get(receiver)));
    this.#lipSync?.close();
    this.#lipSync = new LipSync(audioReceivers, (index, memberId) => this.#findFallback(index, memberId));
    this.setAssignments(this.#assignments);
  }

  /** @param {Map<RemoteVideoTrack, Assignment>} assignments Every subscribed track. */
  setAssignments(assignments) {
    this.#assignments = assignments;
    for (const [track, route] of this.#routes) {
      if (assignments.has(track)) continue;
      route.close();
      this.#routes.delete(track);
    }
    const assignedSlots = [...assignments.values()].flatMap(({ slot, fallbackSlot = -1 }) => [
      this.#slots[slot],
      this.#slots[fallbackSlot],
    ]);
    for (const [track, { slot, fallbackSlot = -1 }] of assignments) {
      const route = this.#routes.get(track) ?? new TileRoute(track);
      this.#routes.set(track, route);
      // Where the SlotGate cannot run, a new CSRC is noticed a few frames late.
      for (const assigned of assignedSlots) route.releaseSlot(assigned);
      route.assignSlots(this.#slots[slot], this.#slots[fallbackSlot]);
    }
    this.#routeTracks();
    this.#nextAssignment.resolve();
    this.#nextAssignment = Promise.withResolvers();
  }

  /** Releases the session's receivers. Tiles keep their last picture, and continue with those of the next session. */
  close() {
    clearTimeout(this.#pollTimer);
    for (const route of this.#routes.values()) route.close();
    this.#routes.clear();
    this.#slots = [];
    this.#slotsByReceiver.clear();
    this.#gate?.close();
    this.#gate = undefined;
    this.recovery.closeDecoders();
    this.recovery = new FallbackRecovery();
    this.#lipSync?.close();
  }

  /**
   * A track discards a frame that no tile plays, and the next may be 133 ms later.
   * @param {VideoSlot} slot
   */
  async #waitForAssignment(slot) {
    const index = this.#slots.indexOf(slot);
    if ([...this.#assignments.values()].some((assigned) => [assigned.slot, assigned.fallbackSlot].includes(index)))
      return;
    setTimeout(this.#nextAssignment.resolve, ASSIGNMENT_TIMEOUT_MS);
    await this.#nextAssignment.promise;
  }

  /** @type {import('./lip-sync.js').FindFallback} */
  #findFallback(index, memberId) {
    for (const [track, { slot, fallbackSlot }] of this.#assignments) {
      if (fallbackSlot && (memberId ? track.memberId === memberId : slot === index))
        return this.#slots[fallbackSlot]?.receiver;
    }
    return undefined;
  }

  #routeTracks() {
    const routes = [...this.#routes.values()];
    for (const route of routes) route.updateTrack();
    clearTimeout(this.#pollTimer);
    this.#pollTimer = setTimeout(
      () => this.#routeTracks(),
      routes.some(({ isPending }) => isPending) ? PENDING_POLL_INTERVAL_MS : IDLE_POLL_INTERVAL_MS,
    );
  }
}

/** The slots of one track. It plays its sharp slot directly, and through a SlotMerger while it has a fallback slot. */
class TileRoute {
  /** Whether the track waits for the first frame of its assigned sharp slot, with no merger that would see it. */
  isPending = false;
  #track;
  /** @type {Map<VideoSlot, {stream: DecodedFrame['stream'], releaseTime: number}>} */
  #inputs = new Map();
  /** @type {VideoSlot | undefined} */
  #assignedSlot;
  /** @type {SlotMerger | undefined} */
  #merger;

  /** @param {RemoteVideoTrack} track */
  constructor(track) {
    this.#track = track;
  }

  /**
   * @param {VideoSlot | undefined} sharp
   * @param {VideoSlot | undefined} fallback
   */
  assignSlots(sharp, fallback) {
    for (const input of this.#inputs.values())
      input.releaseTime = Math.min(input.releaseTime, performance.now() + RELEASE_DELAY_MS[input.stream]);
    if (sharp) this.#inputs.set(sharp, { stream: 'sharp', releaseTime: Infinity });
    if (fallback) this.#inputs.set(fallback, { stream: 'fallback', releaseTime: Infinity });
    this.#assignedSlot = sharp;
  }

  /** @param {VideoSlot} slot */
  releaseSlot(slot) {
    this.#inputs.delete(slot);
  }

  updateTrack() {
    this.#recordPicture(this.#merger?.shownSlot);
    for (const [slot, { releaseTime }] of this.#inputs) {
      if (releaseTime <= performance.now()) this.releaseSlot(slot);
    }
    const needsMerger = canReadFrames() && [...this.#inputs.values()].some(({ stream }) => stream === 'fallback');
    const sharpSlot = needsMerger && this.#merger?.shownSlot ? undefined : this.#findSharpSlot();
    // The sharp slot's last picture may be older than one from the fallback.
    const canEndMerge = !canReadFrames() || [undefined, sharpSlot].includes(this.#merger?.shownSlot);
    const previousMerger = this.#merger;
    if (needsMerger) this.#merger ??= this.#createMerger(sharpSlot);
    else if (canEndMerge) this.#merger = undefined;
    this.#merger?.setInputs(this.#inputs);
    this.#track.setMediaStreamTrack((this.#merger?.shownSlot ? this.#merger : sharpSlot)?.track ?? null);
    if (previousMerger !== this.#merger) previousMerger?.close();
    if (!this.#merger?.shownSlot) this.#recordPicture(sharpSlot);
    const awaitsSlot = this.#assignedSlot !== undefined && this.#assignedSlot !== sharpSlot;
    this.isPending = awaitsSlot && !this.#merger && !this.#track.pauseReason;
  }

  close() {
    this.#track.setMediaStreamTrack(null);
    this.#merger?.close();
  }

  get #pictureTime() {
    return pictureTimes.get(this.#track) ?? 0;
  }

  /** @param {VideoSlot | undefined} shownSlot */
  #recordPicture(shownSlot) {
    if (shownSlot?.memberId === this.#track.memberId) pictureTimes.set(this.#track, shownSlot.deliveryTime);
  }

  /** @param {VideoSlot | undefined} playingSlot */
  #createMerger(playingSlot) {
    /** @type {SlotMerger} */
    const merger = new SlotMerger(this.#track.memberId, playingSlot, this.#pictureTime, () =>
      this.#track.setMediaStreamTrack(merger.track),
    );
    return merger;
  }

  /** Returns the sharp slot that has most recently delivered a frame of the track's member. */
  #findSharpSlot() {
    const slots = [...this.#inputs].filter(([, { stream }]) => stream === 'sharp').map(([slot]) => slot);
    for (const slot of slots) slot.updateSource(0);
    return slots
      .filter(({ memberId, deliveryTime }) => memberId === this.#track.memberId && deliveryTime >= this.#pictureTime)
      .sort((a, b) => a.deliveryTime - b.deliveryTime)
      .at(-1);
  }
}
