/** @import { VideoCodec } from './encodings.js' */
/** @import { ConnectionQuality, ConnectionState, DisconnectReason, RoomEvents } from './events.js' */
/** @import { Participant, RemoteParticipant } from './participant.js' */
/** @import { ClientMessage, Data, Joined, Right, RosterChange } from './protocol.js' */
/** @import { SendMessage, ServerMessage, Source } from './protocol.js' */
import { AudioPlayer } from './audio.js';
import { encodeRights, encodeSources, getMemberId } from './commands.js';
import { Emitter } from './emitter.js';
import { SteadycallError } from './errors.js';
import { LocalParticipant } from './local-participant.js';
import { MediaSupervisor } from './media.js';
import { Membership } from './membership.js';
import { QualityMonitor } from './quality.js';
import { QualityReporter } from './quality-reporter.js';
import { RemoteMembers } from './remote-members.js';
import { readStats } from './stats.js';

const VIDEO_CODECS = ['vp8', 'vp9', 'h264'];
const DEFAULT_CONNECT_TIMEOUT_MS = 30_000;
/** How long disconnect() waits for its acknowledgement. After it, the server's timeout removes the member. */
const LEAVE_TIMEOUT_MS = 3000;

/**
 * @typedef {object} ConnectOptions
 * @property {string} [name] The display name, unless the token has one.
 * @property {VideoCodec} [videoCodec] The camera's codec, VP8 by default. VP8 substitutes if any member lacks it.
 * @property {number} [videoSlots] How many videos can play at once: 18 by default, 32 at most.
 * @property {number} [timeoutMs] How long to retry while the cluster is unreachable or full: 30,000 by default.
 */

/**
 * One stay in a room. After `disconnected`, create a new Room.
 * @extends {Emitter<RoomEvents>}
 */
export class Room extends Emitter {
  /** The room's name, from the token. */
  name = '';
  /** @type {ConnectionState} */
  state = 'disconnected';
  localParticipant = new LocalParticipant({
    handleChange: (source) => this.#handleLocalChange(source),
    handleDeviceLoss: (source, replacement) => this.emit('deviceLost', source, replacement),
  });
  /** @type {Participant[]} */
  activeSpeakers = [];
  /**
   * The latest member to speak for a sustained time.
   * @type {Participant | undefined}
   */
  dominantSpeaker;

  /** @type {Membership | undefined} */
  #membership;
  /** @type {SendMessage} */
  #send = (message) => this.#membership?.send(message);
  #members = new RemoteMembers((message) => this.#sendSubscription(message), this);
  #audio = new AudioPlayer((canPlay) => this.emit('audioPlaybackChanged', canPlay));
  #media = new MediaSupervisor({
    send: this.#send,
    getLocalTrack: (source) => this.localParticipant.getUplinkTrack(source),
    countRemoteVideos: () =>
      [...this.remoteParticipants.values()].reduce((sum, { videoTracks }) => sum + videoTracks.size, 0),
    handleReceivers: (audio, video) => {
      this.#audio.setReceivers(audio);
      this.#members.slotRouter.setReceivers(video, audio);
    },
    prepareReceivers: () => this.#members.slotRouter.prepareReceivers(),
    handleVideoReceiver: (receiver, fallbackSlot) => this.#members.slotRouter.addReceiver(receiver, fallbackSlot),
    handleParity: (ssrc, payload) => this.#members.slotRouter.recovery.addParity(ssrc, payload),
    handleSessionEnd: () => this.#members.slotRouter.close(),
    handleTakeover: (epoch) => this.emit('nodeChanged', epoch),
    getSignalling: () => this.#membership?.signalling,
    handlePackets: (sample) => {
      this.#qualityMonitor.handlePackets(sample);
      this.#qualityReporter.handlePackets(sample.roundTripMs);
    },
    handleRejoinStart: (cause) => this.#startReconnecting(cause),
    handleRejoinEnd: () => this.#finishReconnecting(),
    handleError: (error) => this.emit('error', new SteadycallError('negotiation-failed', String(error))),
  });
  #qualityReporter = new QualityReporter(this.#send, () => this.getStats());
  #qualityMonitor = new QualityMonitor((quality) => {
    this.emit('connectionQualityChanged', quality);
    this.#updateSpeakers();
  });
  /** The server's latest list of speakers. */
  #speakerIds = { active: /** @type {number[]} */ ([]), dominant: 0 };
  /** @type {PromiseWithResolvers<void>} */
  #joined = Promise.withResolvers();
  /** @type {PromiseWithResolvers<void>} */
  #ended = Promise.withResolvers();
  #hasEnded = false;

  /**
   * The other members by ID, in the order in which they joined.
   * @returns {ReadonlyMap<number, RemoteParticipant>}
   */
  get remoteParticipants() {
    return this.#members.participants;
  }

  /** @returns {ConnectionQuality} */
  get connectionQuality() {
    return this.#qualityMonitor.quality;
  }

  /** The secret that `renewToken` exchanges for a new access token. It is empty until the room has connected. */
  get resumeToken() {
    return this.#membership?.resumeToken ?? '';
  }

  /** False while the browser blocks audio until `startAudio` is called from a user gesture. */
  get canPlayAudio() {
    return this.#audio.canPlay;
  }

  /**
   * Joins the token's room, and resolves when the roster entry is committed. Rejects with a SteadycallError.
   * @param {string | string[]} url The base URL of a gateway, or of several to fail over between.
   * @param {string} token
   * @param {ConnectOptions} [options]
   */
  async connect(url, token, { timeoutMs = DEFAULT_CONNECT_TIMEOUT_MS, name, videoCodec = 'vp8', videoSlots } = {}) {
    if (this.#membership || this.#hasEnded)
      throw new SteadycallError('bad-request', 'a Room connects only once; create a new Room');
    if (!VIDEO_CODECS.includes(videoCodec))
      throw new SteadycallError('bad-request', `videoCodec "${videoCodec}" is not one of ${VIDEO_CODECS.join(', ')}`);
    this.#media.cameraCodec = videoCodec;
    let lastCause = new SteadycallError(
      'unreachable',
      `no gateway acknowledged the join within timeoutMs ${timeoutMs}`,
    );
    this.#membership = new Membership(
      [url].flat(),
      { token, name, videoSlots },
      {
        getPublishing: () => this.localParticipant.publishing,
        getSessionState: () => this.#media.sessionState,
        handleJoined: (joined) => this.#handleJoined(joined),
        handleRosterChange: (change) => this.#handleRosterChange(change),
        handleOwnUpdate: (change) => this.#handleOwnUpdate(change),
        handleData: (data) => this.#handleData(data),
        handleError: (error) => this.emit('error', error),
        handleMessage: (message) => this.#handleMessage(message),
        handleInterruption: (cause) => {
          lastCause = cause;
          this.#speakerIds.active = [];
          this.#updateSpeakers();
          this.#startReconnecting('signalling-lost');
        },
        handleEnd: (reason, error) => this.#end(reason, error),
      },
    );
    this.#qualityReporter.handleConnect();
    this.#membership.signalling.open();
    void this.#members.slotRouter.prepareReceivers();
    this.#setState('connecting');
    const timer = setTimeout(() => this.#end('timeout', lastCause), timeoutMs);
    await this.#joined.promise.finally(() => clearTimeout(timer));
  }

  /** Releases the devices and leaves the room. Resolves when the leave is committed, or after 3 s. */
  async disconnect() {
    const error = new SteadycallError('disconnected', 'disconnect() was called during connect()');
    const end = () => this.#end('requested', error);
    if (!this.#membership?.mayHaveJoined) return end();
    this.#joined.reject(error);
    this.#qualityReporter.sendReport();
    this.#membership.requestLeave();
    this.#media.close();
    const timer = setTimeout(end, LEAVE_TIMEOUT_MS);
    await this.#ended.promise;
    clearTimeout(timer);
  }

  /**
   * Sends up to 32 KiB of text, delivered once and in order. Resolves when the server has relayed it.
   * @param {string} text
   * @param {{topic?: string, to?: Participant[]}} [options] Without `to`, every other member receives it.
   */
  async sendData(text, { topic, to } = {}) {
    const membership = this.#getMembership();
    if (!this.localParticipant.rights.data)
      throw new SteadycallError('forbidden', 'this member lacks the right to send data');
    if (typeof text !== 'string')
      throw new SteadycallError('bad-request', `text is of type ${typeof text}, expected a string`);
    if (to?.length !== 0) await membership.data.sendData({ text, topic, to: to?.map(({ id }) => id) });
  }

  /**
   * Gives a member rights. Like the methods below, it needs the `host` right and resolves at the commit.
   * @param {Participant} participant
   * @param {Right[]} [rights]
   */
  async promoteParticipant(participant, rights = ['publish']) {
    await this.#getMembership().sendCommand({
      action: 'promote',
      memberId: getMemberId(participant),
      rights: encodeRights(rights),
    });
  }

  /**
   * Takes rights from a member. Without `publish`, its sources are turned off.
   * @param {Participant} participant
   * @param {Right[]} [rights]
   */
  async demoteParticipant(participant, rights = ['publish']) {
    await this.#getMembership().sendCommand({
      action: 'demote',
      memberId: getMemberId(participant),
      rights: encodeRights(rights),
    });
  }

  /**
   * Turns off sources of a member, who may turn them on again.
   * @param {Participant} participant
   * @param {Source[]} [sources]
   */
  async muteParticipant(participant, sources = ['microphone']) {
    await this.#getMembership().sendCommand({
      action: 'mute',
      memberId: getMemberId(participant),
      sources: encodeSources(sources),
    });
  }

  /**
   * Turns off sources of every other member.
   * @param {Source[]} [sources]
   */
  async muteAll(sources = ['microphone']) {
    await this.#getMembership().sendCommand({ action: 'mute-all', sources: encodeSources(sources) });
  }

  /**
   * Removes a member, who needs a new token to join again.
   * @param {Participant} participant
   */
  async removeParticipant(participant) {
    await this.#getMembership().sendCommand({ action: 'remove', memberId: getMemberId(participant) });
  }

  /**
   * Lowers a hand. The member's own needs no right.
   * @param {Participant} [participant]
   */
  async lowerHand(participant = this.localParticipant) {
    await this.#getMembership().sendCommand({ action: 'lower-hand', memberId: getMemberId(participant) });
  }

  /** Raises this member's hand, which needs no right. */
  async raiseHand() {
    await this.#getMembership().sendCommand({ action: 'raise-hand', memberId: getMemberId(this.localParticipant) });
  }

  /** Starts audio that the browser's autoplay policy has blocked. Call it from a user gesture. */
  startAudio() {
    this.#audio.startPlayback();
  }

  /** @param {string} deviceId An `audiooutput` device from `enumerateDevices`. */
  setAudioOutputDevice(deviceId) {
    return this.#audio.setOutputDevice(deviceId);
  }

  /** Returns the WebRTC statistics of the current media session, if there is one. */
  async getStats() {
    const { connection } = this.#media;
    return connection && readStats(connection);
  }

  #getMembership() {
    if (!this.#membership || this.#hasEnded) throw new SteadycallError('disconnected', 'the room is not connected');
    return this.#membership;
  }

  /** @param {Joined} joined */
  #handleJoined({ room, rights, members, memberId, provisional = [], qualityIntervalMs = 0 }) {
    this.#qualityReporter.handleJoined(qualityIntervalMs);
    const local = this.localParticipant;
    this.name = room;
    // Without a roster, the changes that follow bring the rights up to date.
    if (members) local.rights = rights;
    if (!local.rights.publish) local.disableSources();
    this.#members.setProvisional(provisional);
    const ownMember = members?.find(({ id }) => id === memberId);
    if (ownMember) local.setMember(ownMember);
    if (members) this.#members.replaceMembers(members.filter((member) => member !== ownMember));
    this.#members.subscriber.sendSubscription();
    if (this.state === 'connecting') {
      this.#qualityMonitor.expectPacket();
      this.#setState('connected');
      this.#joined.resolve();
    }
    this.#finishReconnecting();
  }

  /** @param {RosterChange} change */
  #handleRosterChange({ kind, member, reason }) {
    if (this.#hasEnded) return;
    if (kind === 'leave') this.#members.removeMember(member.id, reason ?? 'requested');
    else this.#members.putMember(member);
  }

  /** @param {RosterChange} change */
  #handleOwnUpdate({ member, muted, rightsChanged }) {
    const local = this.localParticipant;
    const wasHandRaised = local.isHandRaised;
    local.setMember(member);
    if (muted?.microphone) local.stopScreenAudio();
    for (const source of /** @type {const} */ (['microphone', 'camera', 'screen'])) {
      if (!muted?.[source]) continue;
      const wasEnabled = local.tracks.has(source);
      void local.setSourceEnabled(source, false);
      if (wasEnabled) this.emit('mutedByServer', source);
    }
    if (rightsChanged) this.#members.subscriber.sendSubscription();
    if (rightsChanged || local.isHandRaised !== wasHandRaised) this.emit('localParticipantUpdated');
  }

  /** @param {Data} data */
  #handleData({ from = 0, text, topic = '' }) {
    if (from === this.localParticipant.id) this.emit('dataSent', { text, topic, participant: this.localParticipant });
    else this.emit('dataReceived', { text, topic, participant: this.remoteParticipants.get(from) });
  }

  /** @param {ClientMessage} message */
  #sendSubscription(message) {
    if (!this.localParticipant.rights.subscribe) return;
    this.#media.handleSubscription();
    this.#send(message);
  }

  /** @param {ServerMessage} message */
  #handleMessage(message) {
    const { slots, speakers, provisional, dataGap } = message;
    this.#media.handleMessage(message);
    if (slots) {
      const tiles = slots.tiles ?? [];
      this.#qualityMonitor.hasPausedVideo = tiles.some(({ paused }) => paused === 'downlink');
      this.#qualityMonitor.isDownlinkSlow = Boolean(slots.downlinkSlow);
      const tracks = this.#members.handleSlots(tiles);
      this.#qualityReporter.stallMeter.setTracks(tracks);
    }
    if (speakers) {
      this.#speakerIds = { active: speakers.active ?? [], dominant: speakers.dominant };
      this.#updateSpeakers();
    }
    if (provisional) this.#members.setProvisional(provisional.members ?? []);
    if (dataGap) this.emit('dataLost');
  }

  /** Nobody counts as speaking while no media arrives. */
  #updateSpeakers() {
    /** @param {number} id */
    const findParticipant = (id) =>
      id === this.localParticipant.id ? this.localParticipant : this.remoteParticipants.get(id);
    const activeIds = this.connectionQuality === 'lost' ? [] : this.#speakerIds.active;
    const speakers = activeIds.flatMap((id) => findParticipant(id) ?? []);
    const dominantSpeaker = findParticipant(this.#speakerIds.dominant);
    const isSameList =
      speakers.length === this.activeSpeakers.length &&
      speakers.every((speaker, index) => speaker === this.activeSpeakers[index]);
    if (isSameList && dominantSpeaker === this.dominantSpeaker) return;
    for (const speaker of this.activeSpeakers) speaker.isSpeaking = false;
    this.activeSpeakers = speakers;
    for (const speaker of this.activeSpeakers) speaker.isSpeaking = true;
    this.dominantSpeaker = dominantSpeaker;
    this.emit('activeSpeakersChanged', this.activeSpeakers, this.dominantSpeaker);
  }

  /** @param {Source} source */
  #handleLocalChange(source) {
    this.#membership?.updatePublishing();
    this.#media.updateSenders();
    this.emit('localTrackChanged', source, this.localParticipant.tracks.get(source));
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
    for (const part of [this.#membership, this.#media, this.#members, this.#audio, this.#qualityMonitor]) part?.close();
    this.#qualityReporter.close();
    this.localParticipant.disableSources();
    this.#ended.resolve();
    if (previousState === 'disconnected') return;
    this.#setState('disconnected');
    if (previousState === 'connecting') this.#joined.reject(error);
    else this.emit('disconnected', reason);
  }

  /** @param {ConnectionState} state */
  #setState(state) {
    this.state = state;
    this.emit('connectionStateChanged', state);
  }
}
