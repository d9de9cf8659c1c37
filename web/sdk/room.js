/** @import { VideoCodec } from './encodings.js' */
/** @import { Audience, ConnectionQuality, ConnectionState, DisconnectReason, RoomState, RosterStatus } from './events.js' */
/** @import { Participant, RemoteParticipant } from './participant.js' */
/** @import { PathSample } from './path-monitor.js' */
/** @import { ClientMessage, Joined, Member, RosterChange, SendMessage, ServerMessage, Source, StoredAudience, StoredRoomState } from './protocol.js' */
import { AudioPlayer } from './audio.js';
import { getRecipientIds } from './data.js';
import { SteadycallError } from './errors.js';
import { LocalParticipant } from './local-participant.js';
import { MediaSupervisor } from './media.js';
import { Membership } from './membership.js';
import { PlaybackReporter } from './playback-reporter.js';
import { listSources, SOURCES } from './protocol.js';
import { rateConnection } from './quality.js';
import { SilenceTimer } from './silence-timer.js';
import { RemoteMembers } from './remote-members.js';
import { ReactionLimiter } from './reactions.js';
import { RoomCommands } from './room-commands.js';
import { getCaptureHeight } from './senders.js';
import { readStats } from './stats.js';
import { checkWebRtcSupport } from './support.js';
import { startBlockedReaders } from './video-frames.js';

const VIDEO_CODECS = ['vp8', 'vp9', 'h264'];
const PAGE_EVENT_TYPES = ['pagehide', 'pageshow'];
const DEFAULT_CONNECT_TIMEOUT_MS = 30_000;
/** How long disconnect() waits for the next acknowledgement. After it, the server's timeout removes the member. */
const LEAVE_TIMEOUT_MS = 3000;
/** setTimeout fires at once for a longer delay. */
const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;
/** How long the media path may be silent before its quality is poor: in a call, and while the first session connects. */
const SILENCE_TIMEOUT_MS = 2000;
const FIRST_PACKET_TIMEOUT_MS = 5000;

/**
 * @typedef {object} ConnectOptions
 * @property {string} [name] The display name, unless the token has one.
 * @property {VideoCodec} [videoCodec] The camera's codec, VP8 by default. VP8 substitutes if this browser or a subscriber lacks it.
 * @property {number} [videoSlots] How many videos can play at once: 18 by default, 32 at most.
 * @property {string} [returnToken] That of the previous Room.
 * @property {number} [timeoutMs] How long to retry while the cluster is unreachable or full: 30,000 by default, or Infinity.
 */

/**
 * @param {StoredRoomState} [stored]
 * @returns {RoomState}
 */
function decodeRoomState({
  locked = false,
  waitingRoom = false,
  blockedSources,
  attributes = {},
  recordingVersion,
  recorderStalled = false,
} = {}) {
  return {
    isLocked: locked,
    hasWaitingRoom: waitingRoom,
    blockedSources: listSources(blockedSources),
    attributes,
    isRecordingStarted: Boolean(recordingVersion),
    isRecorderStalled: recorderStalled,
  };
}

/** One stay in a room. After `disconnected`, create a new Room. */
export class Room extends RoomCommands {
  /** The room's name, from the token. */
  name = '';
  /** @type {ConnectionState} */
  state = 'disconnected';
  /** @type {ConnectionQuality} */
  connectionQuality = 'good';
  /** @type {RosterStatus} */
  rosterStatus = { isMembershipConfirmed: true, isStoreAvailable: true, pendingSources: [] };
  /** What hosts and the server API have set. */
  roomState = decodeRoomState();
  /**
   * The counts of the members that `remoteParticipants` lacks, the local one included.
   * @type {Audience}
   */
  audience = { count: 0, raisedHandCount: 0 };
  localParticipant = new LocalParticipant(
    (source) => this.#handleLocalChange(source),
    (source) => this.#membership?.recordSourceRequest(source),
  );
  /** @type {Participant[]} */
  activeSpeakers = [];
  /**
   * The latest member to speak for a sustained time, until that member leaves.
   * @type {Participant | undefined}
   */
  dominantSpeaker;

  /** @type {Membership | undefined} */
  #membership;
  /** @type {SendMessage} */
  #send = (message) => this.#membership?.send(message);
  #members = new RemoteMembers(
    (message) => this.#sendSubscription(message),
    this,
    () => this.#audio.setCanPlay(false),
  );
  /** @type {AudioPlayer} */
  #audio = new AudioPlayer((canPlay) => {
    this.emit('audioPlaybackChanged', canPlay);
    this.#audio.replaceUnpluggedDevice();
  });
  #media = new MediaSupervisor({
    send: this.#send,
    getLocalTrack: (source) => this.localParticipant.tracks.get(source)?.mediaStreamTrack ?? null,
    getScreenAudioTrack: () => this.localParticipant.screenAudioTrack ?? null,
    prepareConnection: (connection, layout) => this.#members.slotRouter.prepareConnection(connection, layout),
    handleReceivers: (audio, video) => {
      this.#audio.setReceivers(audio);
      this.#members.slotRouter.setReceivers(video);
      this.emit('audioTracksChanged', this.audioTracks);
    },
    handleAddedSlots: (video) => this.#members.slotRouter.setReceivers(video),
    countRemoteVideos: () => this.#members.videoCount,
    handleParity: (ssrc, payload) => this.#members.slotRouter.recovery.addParity(ssrc, payload),
    handleSessionChange: () => this.#members.slotRouter.setReceivers([]),
    handleTakeover: (epoch) => this.emit('nodeChanged', epoch),
    handleSample: (sample) => this.#handlePathSample(sample),
    getSignalling: () => this.#membership?.signalling,
    handleRejoinStart: (cause) => this.#startReconnecting(cause),
    handleRejoinEnd: () => this.#finishReconnecting(),
    handleError: (error) => this.emit('error', error),
  });
  #playback = new PlaybackReporter(this.#send, () => this.getStats(), this.#members.stallMeter);
  #link = { roundTripMs: 0, downlinkBitrate: 0, hasPausedVideo: false, isSilent: false };
  #reactionLimiter = new ReactionLimiter();
  #silenceTimer = new SilenceTimer();
  /** The server's latest list, which is not ordered with the roster. */
  #speakers = { activeIds: /** @type {number[]} */ ([]), dominantId: 0 };
  #captureHeights = { camera: Infinity, screen: Infinity };
  /** @type {PromiseWithResolvers<void>} */
  #joined = Promise.withResolvers();
  /** @type {PromiseWithResolvers<void>} */
  #ended = Promise.withResolvers();
  #hasEnded = false;
  /** The room leaves because the browser has refused to create a peer connection. */
  #isUnsupported = false;
  /** @param {Event} event */
  #handlePageTransition = ({ type }) => this.#membership?.setUnloading(type === 'pagehide');

  constructor() {
    super((command) => this.#getMembership().commands.sendCommand(command));
  }

  /**
   * The members in the waiting room by ID, for a host. They are not among `remoteParticipants`.
   * @returns {ReadonlyMap<number, RemoteParticipant>}
   */
  get waitingParticipants() {
    return this.#members.waitingParticipants;
  }

  /** Whether a recorder is in the room. Show that to the user. */
  get isRecording() {
    return this.#members.recorderId !== 0;
  }

  /** After `disconnected` with `room-ended`: whether that end has also revoked the tokens. */
  get hasEndedWithRevocation() {
    return this.#membership?.isTokenRevoked ?? false;
  }

  /** Whether a recording has been started, and no recorder is in the room or media does not reach it. */
  get isRecordingInterrupted() {
    return this.roomState.isRecordingStarted && (!this.isRecording || this.roomState.isRecorderStalled);
  }

  /**
   * The other members by ID, in the order in which they joined.
   * @returns {ReadonlyMap<number, RemoteParticipant>}
   */
  get remoteParticipants() {
    return this.#members.participants;
  }

  /** The three tracks that carry the loudest members and the sound of a screen. Each new media session replaces them. */
  get audioTracks() {
    return this.#audio.tracks;
  }

  /**
   * Lets a new Room continue this member with the same token, also if that has expired or is an invitation.
   * It works until about 10 minutes after the leave or timeout.
   */
  get returnToken() {
    return this.#membership?.resumeToken || undefined;
  }

  /** False while the browser blocks audio, or until the default output device has replaced an unplugged one. See `startAudio`. */
  get canPlayAudio() {
    return this.#audio.canPlay;
  }

  /** The device that audio is sent to, or the empty string for the default device. */
  get audioOutputDeviceId() {
    return this.#audio.outputDeviceId;
  }

  /**
   * Joins the token's room, and resolves when the roster entry is committed. Rejects with a SteadycallError.
   * @param {string | string[]} url The base URL of a gateway, or of several to fail over between.
   * @param {string} token
   * @param {ConnectOptions} [options]
   */
  async connect(
    url,
    token,
    { timeoutMs = DEFAULT_CONNECT_TIMEOUT_MS, name, videoCodec = 'vp8', videoSlots, returnToken } = {},
  ) {
    if (this.#membership || this.#hasEnded)
      throw new SteadycallError('bad-request', 'a Room connects only once; create a new Room');
    if (!VIDEO_CODECS.includes(videoCodec))
      throw new SteadycallError('bad-request', `videoCodec "${videoCodec}" is not one of ${VIDEO_CODECS.join(', ')}`);
    if (!(timeoutMs >= 0))
      throw new SteadycallError('bad-request', `timeoutMs is ${timeoutMs}, expected 0 to Infinity milliseconds`);
    checkWebRtcSupport();
    this.#media.cameraCodec = videoCodec;
    let lastCause = new SteadycallError(
      'unreachable',
      `no gateway acknowledged the join within timeoutMs ${timeoutMs}`,
    );
    this.#membership = new Membership(
      [url].flat(),
      { token, name, videoSlots, returnToken },
      {
        getPublishing: () => this.localParticipant.publishing,
        getSessionState: () => this.#media.sessionState,
        handleJoined: (joined) => this.#handleJoined(joined),
        handleRosterChange: (change) => this.#handleRosterChange(change),
        handleOwnUpdate: ({ member, room }) => {
          this.#updateLocalParticipant(member);
          if (room) this.#setRoomState(room);
        },
        handleRoomState: (stored) => this.#setRoomState(stored),
        handleAudience: (stored) => this.#setAudience(stored),
        handleServerUpdate: (mutedSources) => this.#handleServerUpdate(mutedSources),
        handleData: (data) => {
          const { text, topic = '', reliable = true } = data;
          this.emit('dataReceived', { text, topic, reliable, participant: this.#members.getSender(data) });
        },
        handleMessage: (message) => this.#handleMessage(message),
        handleStatus: (status) => this.#setRosterStatus(status),
        handleInterruption: (cause) => {
          lastCause = cause;
          this.#media.handleSignallingLoss();
          this.#speakers.activeIds = []; // The server repeats the list after the resume.
          this.#updateSpeakers();
          this.#startReconnecting('signalling-lost');
        },
        handleEnd: (reason, error) => this.#end(reason, error),
      },
    );
    for (const type of PAGE_EVENT_TYPES) globalThis.addEventListener?.(type, this.#handlePageTransition);
    this.#membership.signalling.open();
    this.#members.slotRouter.startGate();
    this.#members.slotRouter.handleUnlistedKeyframe = () => this.#membership?.signalling.expectMessage();
    const worker = this.#media.startWorker();
    this.#members.subscriber.canReadParity = () => worker.canReadBeacons;
    this.#setState('connecting');
    const timer =
      timeoutMs > MAX_TIMER_DELAY_MS ? undefined : setTimeout(() => this.#end('timeout', lastCause), timeoutMs);
    await this.#joined.promise.finally(() => clearTimeout(timer));
  }

  /**
   * Releases the devices, sends the queued data messages and leaves the room. Resolves when
   * the leave is committed, or when the server has acknowledged nothing for 3 s.
   */
  async disconnect() {
    const error = new SteadycallError('disconnected', 'disconnect() was called during connect()');
    const end = () => this.#end('requested', error);
    if (!this.#membership?.mayHaveJoined) return end();
    this.#joined.reject(error);
    const isRepeated = this.#membership.isLeaving;
    this.#playback.sendReport();
    this.#playback.close();
    this.#membership.requestLeave();
    if (isRepeated) return this.#ended.promise;
    this.#media.close();
    this.localParticipant.close();
    const membership = this.#membership;
    /** @type {ReturnType<typeof setTimeout> | undefined} */
    let timer;
    const restartTimer = () => {
      clearTimeout(timer);
      timer = setTimeout(() => {
        membership.setUnloading(true);
        end();
      }, LEAVE_TIMEOUT_MS);
    };
    restartTimer();
    membership.data.handleProgress = restartTimer;
    await this.#ended.promise;
    clearTimeout(timer);
  }

  /**
   * Sends up to 32 KiB of text, delivered once and in order. Resolves when the server has stored and relayed it.
   * The message must also fit 64 KiB as JSON, where escapes lengthen it.
   * With `reliable: false` it sends up to 4 KiB at most once, without the store, and resolves at once.
   * @param {string} text
   * @param {{topic?: string, to?: Participant[], reliable?: boolean}} [options] Without `to`, every other member receives it.
   */
  async sendData(text, { topic, to, reliable = true } = {}) {
    const { data } = this.#getMembership();
    if (!this.localParticipant.rights.data)
      throw new SteadycallError('forbidden', 'the token lacks the right to send data');
    const recipientIds = to === undefined || to === null ? undefined : getRecipientIds(to);
    if (typeof reliable !== 'boolean')
      throw new SteadycallError('bad-request', `reliable is of type ${typeof reliable}, expected a boolean`);
    if (recipientIds?.length === 0) return;
    const content = { text, topic, to: recipientIds };
    if (reliable) await data.sendData(content);
    else data.sendUnreliable(content);
  }

  /**
   * Sends everyone a reaction at most once, such as an emoji of up to 40 bytes. It needs the data right.
   * @param {string} kind
   */
  sendReaction(kind) {
    const membership = this.#getMembership();
    if (!this.localParticipant.rights.data) throw new SteadycallError('forbidden', 'a reaction needs the data right');
    this.#reactionLimiter.chargeReaction(kind);
    membership.send({ reaction: { kind } });
  }

  #getMembership() {
    if (!this.#membership || this.#membership.isLeaving || this.#hasEnded)
      throw new SteadycallError('disconnected', 'the room is not connected');
    return this.#membership;
  }

  /**
   * Starts audio and video that the browser's autoplay policy has blocked, and replaces an unplugged output device
   * with the default one. Call it from a user gesture.
   */
  startAudio() {
    this.#audio.replaceUnpluggedDevice();
    this.#audio.startPlayback();
    startBlockedReaders();
    for (const { videoTracks } of this.remoteParticipants.values())
      videoTracks.forEach((track) => track.startPlayback());
  }

  /**
   * Returns whose sound each of `audioTracks` has carried last, within 10 s. That changes whenever another member speaks.
   * @returns {{track: MediaStreamTrack, participant: RemoteParticipant, source: 'microphone' | 'screen'}[]}
   */
  getAudioSources() {
    return this.#audio.listSources().flatMap(({ track, memberId, isScreen }) => {
      const participant = this.remoteParticipants.get(memberId);
      return participant ? { track, participant, source: isScreen ? 'screen' : 'microphone' } : [];
    });
  }

  /** @param {boolean} isMuted Silences the SDK's playback, for an application that plays `audioTracks` itself. */
  setPlaybackMuted(isMuted) {
    this.#audio.setMuted(isMuted);
  }

  /** @param {string} deviceId An `audiooutput` device from `enumerateDevices`. */
  setAudioOutputDevice(deviceId) {
    return this.#audio.setOutputDevice(deviceId);
  }

  /**
   * Returns the WebRTC statistics of the current media session, if there is one. The fourth inbound audio m-line is the
   * beacon, which has no sound. A tile with a fallback stream has two inbound video streams.
   */
  async getStats() {
    const { connection } = this.#media;
    return connection && (await readStats(connection)).report;
  }

  /** @param {Joined} joined */
  #handleJoined({ room, rights, members, memberId, roomState }) {
    const local = this.localParticipant;
    this.name = room;
    const hasNewRights = JSON.stringify(rights) !== JSON.stringify(local.rights);
    local.rights = rights;
    if (!rights.publish) local.disableSources(SOURCES);
    const ownMember = members?.find(({ id }) => id === memberId);
    if (ownMember) local.setMember(ownMember);
    if (members) this.#members.replaceMembers(members.filter((member) => member !== ownMember));
    if (members) this.#setRoomState(roomState);
    if (ownMember || hasNewRights) this.emit('localParticipantUpdated', local);
    this.#media.provideSlots();
    this.#members.subscriber.sendSubscription();
    this.#updateSpeakers();
    // A listener can have called disconnect(), which rejects connect().
    if (this.state === 'connecting' && !this.#membership?.isLeaving) {
      this.#expectPacket(FIRST_PACKET_TIMEOUT_MS);
      this.#playback.start();
      this.#setState('connected');
      this.#joined.resolve();
    }
    this.#finishReconnecting();
  }

  /** @param {Member} member */
  #updateLocalParticipant(member) {
    this.localParticipant.setMember(member);
    // A source that is on is reported as muted. This cancels a capture that is still starting.
    const { blockedSources, tracks } = this.localParticipant;
    this.localParticipant.disableSources(blockedSources.filter((source) => !tracks.has(source)));
    this.emit('localParticipantUpdated', this.localParticipant);
  }

  /** @param {StoredRoomState} [stored] */
  #setRoomState(stored) {
    const state = decodeRoomState(stored);
    if (JSON.stringify(state) === JSON.stringify(this.roomState)) return;
    this.roomState = state;
    this.emit('roomStateChanged', state);
  }

  /** @param {StoredAudience} stored */
  #setAudience({ count, raisedHands: raisedHandCount = 0 }) {
    if (count === this.audience.count && raisedHandCount === this.audience.raisedHandCount) return;
    this.audience = { count, raisedHandCount };
    this.emit('audienceChanged', this.audience);
  }

  /** @param {number} id */
  #findParticipant(id) {
    return id === this.localParticipant.id ? this.localParticipant : this.remoteParticipants.get(id);
  }

  /** @param {RosterChange} change */
  #handleRosterChange({ kind, member, reason, room }) {
    if (this.#hasEnded) return;
    if (room) return this.#setRoomState(room);
    if (kind === 'leave') this.#members.removeMember(member.id, reason ?? 'requested');
    else this.#members.putMember(member);
    this.#media.provideSlots();
    this.#updateSpeakers();
  }

  /** @param {Source[]} mutedSources */
  #handleServerUpdate(mutedSources) {
    this.localParticipant.disableSources(mutedSources);
    for (const source of mutedSources) this.emit('mutedByServer', source);
  }

  /** @param {ClientMessage} message */
  #sendSubscription(message) {
    if (!this.localParticipant.rights.subscribe) return;
    if (message.subscribe?.tiles.length) this.#media.handleSubscription();
    this.#send(message);
  }

  /** @param {ServerMessage} message */
  #handleMessage(message) {
    const { slots, speakers, reactions, dataGap, error } = message;
    this.#handleMediaMessage(message);
    if (slots) {
      const tiles = slots.tiles ?? [];
      this.#link.downlinkBitrate = slots.demandMet ? 0 : slots.downlinkBitrate;
      this.#link.hasPausedVideo = tiles.some(({ paused }) => paused === 'downlink');
      this.#audio.setDelays(slots.audioDelaysMs ?? []);
      this.#members.handleSlots(tiles, Boolean(slots.marksScreens));
    }
    if (speakers) {
      this.#speakers = { activeIds: speakers.active ?? [], dominantId: speakers.dominant };
      this.#updateSpeakers();
    }
    if (reactions) {
      const decoded = reactions.counts.map(({ kind, count, from = [] }) => ({
        kind,
        count,
        participants: from.flatMap((id) => this.#findParticipant(id) ?? []),
      }));
      this.emit('reactionsReceived', decoded);
    }
    if (dataGap) this.emit('dataLost');
    if (error) this.emit('error', new SteadycallError(error.code, error.message));
  }

  /** @param {ServerMessage} message */
  #handleMediaMessage(message) {
    try {
      this.#media.handleMessage(message);
    } catch (error) {
      if (!(error instanceof SteadycallError && error.code === 'unsupported')) throw error;
      this.#isUnsupported = true;
      this.emit('error', error);
      void this.disconnect();
    }
  }

  /** Reports the listed speakers who are in the roster. Nobody is speaking while no media arrives. */
  #updateSpeakers() {
    const { activeIds, dominantId } = this.#speakers;
    const active = this.#link.isSilent ? [] : activeIds.flatMap((id) => this.#findParticipant(id) ?? []);
    const dominant = dominantId ? this.#findParticipant(dominantId) : undefined;
    const isUnchanged =
      dominant === this.dominantSpeaker &&
      active.length === this.activeSpeakers.length &&
      active.every((speaker, index) => speaker === this.activeSpeakers[index]);
    if (isUnchanged) return;
    for (const speaker of this.activeSpeakers) speaker.isSpeaking = false;
    this.activeSpeakers = active;
    for (const speaker of this.activeSpeakers) speaker.isSpeaking = true;
    this.dominantSpeaker = dominant;
    this.emit('activeSpeakersChanged', this.activeSpeakers, this.dominantSpeaker);
  }

  /** @param {Source} source */
  #handleLocalChange(source) {
    this.#membership?.updatePublishing();
    this.#media.updateSenders();
    this.emit('localTrackChanged', source, this.localParticipant.tracks.get(source));
  }

  /** @param {PathSample} sample */
  #handlePathSample({ roundTripMs }) {
    this.#link.roundTripMs = roundTripMs;
    this.#expectPacket(SILENCE_TIMEOUT_MS);
    this.#updateLinkState(false);
    // No event reports a change of the capture's size, which the layers must follow.
    for (const source of /** @type {const} */ (['camera', 'screen'])) {
      const height = getCaptureHeight(this.localParticipant.tracks.get(source)?.mediaStreamTrack);
      if (height !== this.#captureHeights[source]) this.#media.updateSenders();
      this.#captureHeights[source] = height;
    }
  }

  /** @param {number} timeoutMs */
  #expectPacket(timeoutMs) {
    if (!this.#hasEnded) this.#silenceTimer.startTimeout(timeoutMs, () => this.#updateLinkState(true));
  }

  /** @param {boolean} isSilent */
  #updateLinkState(isSilent) {
    this.#link.isSilent = isSilent;
    this.#updateSpeakers();
    const quality = rateConnection(this.#link);
    if (quality === this.connectionQuality) return;
    this.connectionQuality = quality;
    this.emit('connectionQualityChanged', quality);
  }

  /** @param {string} reason */
  #startReconnecting(reason) {
    if (this.state !== 'connected') return;
    this.#setState('reconnecting');
    this.emit('reconnecting', reason);
  }

  #finishReconnecting() {
    if (this.state !== 'reconnecting' || this.#media.isRejoining || !this.#membership?.signalling.isJoined) return;
    this.#setState('connected');
    this.emit('reconnected');
  }

  /**
   * @param {DisconnectReason} reason
   * @param {SteadycallError} error What a pending connect() rejects with.
   */
  #end(reason, error) {
    if (this.#hasEnded) return;
    this.#hasEnded = true;
    const previousState = this.state;
    this.#membership?.commands.close(reason);
    for (const part of [this.#membership, this.#media, this.#members, this.#audio, this.#playback]) part?.close();
    this.localParticipant.close();
    this.#silenceTimer.cancelTimeout();
    this.#speakers = { activeIds: [], dominantId: 0 };
    this.#updateSpeakers();
    for (const type of PAGE_EVENT_TYPES) globalThis.removeEventListener?.(type, this.#handlePageTransition);
    this.#ended.resolve();
    if (previousState === 'disconnected') return;
    this.#setState('disconnected');
    if (previousState === 'connecting') this.#joined.reject(error);
    else this.emit('disconnected', this.#isUnsupported ? 'unsupported' : reason);
  }

  /** @param {RosterStatus} status */
  #setRosterStatus(status) {
    if (JSON.stringify(status) === JSON.stringify(this.rosterStatus)) return;
    this.rosterStatus = status;
    this.emit('rosterStatusChanged', status);
  }

  /** @param {ConnectionState} state */
  #setState(state) {
    this.state = state;
    this.emit('connectionStateChanged', state);
  }
}
