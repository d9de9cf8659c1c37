/** @import { Emitter } from './emitter.js' */
/** @import { RoomEvents } from './events.js' */
/** @import { Data, LeaveReason, Member, SendMessage, Tile, TileState } from './protocol.js' */
import { RemoteParticipant } from './participant.js';
import { RECORDER_IDENTITY } from './protocol.js';
import { SlotRouter } from './slots.js';
import { StallMeter } from './stall-meter.js';
import { Subscriber } from './subscriber.js';
import { RemoteVideoTrack } from './track.js';

/** The other members of a room, their video tracks and the subscription to those tracks. */
export class RemoteMembers {
  /** @type {Map<number, RemoteParticipant>} */
  participants = new Map();
  /** @type {Map<number, RemoteParticipant>} */
  waitingParticipants = new Map();
  slotRouter = new SlotRouter((error) => this.#events.emit('error', error));
  subscriber;
  stallMeter = new StallMeter();
  /** The ID of the room's recorder, which is no participant, or 0. */
  recorderId = 0;
  #events;
  #handleBlockedPlayback;
  /**
   * The latest Slots message. The server does not repeat it for a track that is published again.
   * @type {TileState[]}
   */
  #tiles = [];
  #marksScreens = false;

  /**
   * @param {SendMessage} send
   * @param {Emitter<RoomEvents>} events
   * @param {() => void} handleBlockedPlayback Called when the autoplay policy refuses to play a video.
   */
  constructor(send, events, handleBlockedPlayback = () => {}) {
    this.#handleBlockedPlayback = handleBlockedPlayback;
    this.subscriber = new Subscriber(send, () => this.handleSlots(this.#tiles));
    this.#events = events;
  }

  /** The number of cameras and screens that the other members publish. */
  get videoCount() {
    return [...this.participants.values()].reduce((sum, { videoTracks }) => sum + videoTracks.size, 0);
  }

  /** @param {Member[]} members The complete roster. It does not say why the missing members left. */
  replaceMembers(members) {
    // After a reset of the roster, an ID may name someone else.
    const identities = new Map(members.map(({ id, identity }) => [id, identity]));
    for (const [memberId, { identity }] of [...this.participants, ...this.waitingParticipants]) {
      if (identities.get(memberId) !== identity) this.removeMember(memberId, 'timeout');
    }
    if (!members.some(({ identity }) => identity === RECORDER_IDENTITY)) this.#setRecorder(0);
    for (const member of members) this.putMember(member);
  }

  /** @param {Member} member A member who joined or changed. */
  putMember(member) {
    if (member.identity === RECORDER_IDENTITY) return this.#setRecorder(member.id);
    if (member.waiting) return this.#putWaitingMember(member);
    this.#removeWaitingMember(member.id);
    const isNew = !this.participants.has(member.id);
    const participant = this.participants.get(member.id) ?? new RemoteParticipant();
    this.participants.set(member.id, participant);
    participant.setMember(member);
    participant.publishing = member.publishing;
    if (isNew) this.#events.emit('participantConnected', participant);
    this.#updateTracks(participant);
    if (!isNew) this.#events.emit('participantUpdated', participant);
  }

  /** @param {number} recorderId */
  #setRecorder(recorderId) {
    const wasRecording = this.recorderId !== 0;
    this.recorderId = recorderId;
    if (wasRecording !== (recorderId !== 0)) this.#events.emit('recordingChanged', !wasRecording);
  }

  /** @param {Member} member */
  #putWaitingMember(member) {
    // After a reset of the roster, an admission may be lost.
    if (this.participants.has(member.id)) this.removeMember(member.id, 'timeout');
    const participant = this.waitingParticipants.get(member.id) ?? new RemoteParticipant();
    participant.setMember(member);
    this.waitingParticipants.set(member.id, participant);
    this.#events.emit('waitingParticipantsChanged');
  }

  /** @param {number} memberId */
  #removeWaitingMember(memberId) {
    if (this.waitingParticipants.delete(memberId)) this.#events.emit('waitingParticipantsChanged');
  }

  /**
   * @param {number} memberId
   * @param {LeaveReason} reason
   */
  removeMember(memberId, reason) {
    // The join of the next recorder follows a replacement.
    if (memberId === this.recorderId && reason !== 'replaced') this.#setRecorder(0);
    this.#removeWaitingMember(memberId);
    const participant = this.participants.get(memberId);
    if (!participant) return;
    this.#unpublishTracks(participant);
    this.participants.delete(memberId);
    this.#events.emit('participantDisconnected', participant, reason);
  }

  /**
   * Returns the sender of a message. One that is not in the roster has no tracks.
   * @param {Data} data
   */
  getSender({ from = 0, fromIdentity, fromName }) {
    const listed = this.participants.get(from);
    if (listed || !fromIdentity) return listed;
    const sender = new RemoteParticipant();
    sender.setMember({ id: from, identity: fromIdentity, name: fromName, publishing: sender.publishing });
    return sender;
  }

  /** @param {TileState[]} tiles */
  handleSlots(tiles, marksScreens = this.#marksScreens) {
    this.#tiles = tiles;
    this.#marksScreens = marksScreens;
    /** @type {Map<RemoteVideoTrack, number>} */
    const slotIndexes = new Map();
    /** @type {Map<RemoteVideoTrack, number>} */
    const fallbackSlotIndexes = new Map();
    for (const { memberId, source, slot, fallbackSlot, paused } of tiles.map((tile) => this.#applySubscription(tile))) {
      const track = this.participants.get(memberId)?.videoTracks.get(source);
      if (!track) continue;
      track.isMarked = marksScreens && source === 'screen';
      slotIndexes.set(track, slot);
      if (fallbackSlot) fallbackSlotIndexes.set(track, fallbackSlot);
      if (track.pauseReason === paused) continue;
      track.pauseReason = paused;
      if (paused) this.#events.emit('trackPaused', track, paused);
      else this.#events.emit('trackResumed', track);
    }
    this.slotRouter.setAssignments(slotIndexes, fallbackSlotIndexes);
    this.stallMeter.setTracks([...slotIndexes.keys()]);
  }

  close() {
    for (const participant of this.participants.values()) this.#unpublishTracks(participant);
    this.participants.clear();
    this.waitingParticipants.clear();
    this.recorderId = 0;
    this.#tiles = [];
    this.stallMeter.setTracks([]);
    this.subscriber.close();
    this.slotRouter.close();
  }

  /**
   * Returns `state` without its slot if the latest subscription can pass that slot to the member's other source.
   * The tile would otherwise freeze until the next Slots message, or show that source if the node marks no screens.
   * @param {TileState} state
   * @returns {TileState}
   */
  #applySubscription(state) {
    const { tiles } = this.subscriber;
    const isOfMember = (/** @type {Tile} */ { memberId }) => memberId === state.memberId;
    const isOwnSource = (/** @type {Tile} */ { source }) => source === state.source;
    // The node gives its slots to the first tiles.
    const carried = tiles.slice(0, this.slotRouter.slotCount).filter(isOfMember);
    if (carried.length === 0 || carried.some(isOwnSource)) return state;
    return { ...state, slot: -1, paused: tiles.filter(isOfMember).some(isOwnSource) ? 'no-slot' : state.paused };
  }

  /** @param {RemoteParticipant} participant */
  #unpublishTracks(participant) {
    participant.publishing = { microphone: false, camera: false, screen: false };
    this.#updateTracks(participant);
  }

  /** @param {RemoteParticipant} participant */
  #updateTracks(participant) {
    for (const source of /** @type {const} */ (['camera', 'screen'])) {
      const track = participant.videoTracks.get(source);
      if (participant.publishing[source] && !track) {
        const published = new RemoteVideoTrack(participant.id, source, this.subscriber);
        published.handleBlockedPlayback = this.#handleBlockedPlayback;
        participant.videoTracks.set(source, published);
        this.#events.emit('trackPublished', published, participant);
        this.handleSlots(this.#tiles);
      } else if (!participant.publishing[source] && track) {
        participant.videoTracks.delete(source);
        this.#events.emit('trackUnpublished', track, participant);
        track.close();
      }
    }
  }
}
