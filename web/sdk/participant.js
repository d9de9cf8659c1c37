/** @import { Attributes, Member, Publishing, Rights, Source, VideoSource } from './protocol.js' */
/** @import { RemoteVideoTrack } from './track.js' */
import { listSources } from './protocol.js';

/** A member of the room. */
export class Participant {
  /** Identifies the roster entry; a member who leaves and returns gets a new one. */
  id = 0;
  /** The identity in the member's token. */
  identity = '';
  /** The display name, or the identity if there is none. */
  name = '';
  isSpeaking = false;
  /**
   * The sources that the member has turned on.
   * @type {Publishing}
   */
  publishing = { microphone: false, camera: false, screen: false };

  /** Whether the member is in the waiting room. */
  isWaiting = false;
  /** Whether the member is in the audience, which `remoteParticipants` lacks. */
  isAudience = false;
  /**
   * The sources that a host keeps off.
   * @type {Source[]}
   */
  blockedSources = [];
  /** 0 while the hand is down. An earlier hand has a lower number. */
  handVersion = 0;
  /** @type {Attributes} */
  attributes = {};

  get isHandRaised() {
    return this.handVersion > 0;
  }

  get isMicrophoneEnabled() {
    return this.publishing.microphone;
  }

  get isCameraEnabled() {
    return this.publishing.camera;
  }

  get isScreenShareEnabled() {
    return this.publishing.screen;
  }

  /**
   * @internal
   * @param {Member} member
   */
  setMember({
    id,
    identity,
    name,
    waiting = false,
    audience = false,
    blockedSources,
    handVersion = 0,
    attributes = {},
  }) {
    this.id = id;
    this.identity = identity;
    this.name = name && /[^\s\p{Default_Ignorable_Code_Point}]/u.test(name) ? name : identity;
    this.isWaiting = waiting;
    this.isAudience = audience;
    this.blockedSources = listSources(blockedSources);
    this.handVersion = handVersion;
    this.attributes = attributes;
  }

  /**
   * Keeps Vue from wrapping the instance in a proxy, which would lack the private fields.
   * @internal
   */
  get [Symbol.toStringTag]() {
    return 'Participant';
  }
}

/** Another member of the room. */
export class RemoteParticipant extends Participant {
  /**
   * The videos that the member publishes.
   * @type {Map<VideoSource, RemoteVideoTrack>}
   */
  videoTracks = new Map();
  /** @type {Rights} */
  rights = { publish: true, subscribe: true, data: true, host: false };

  /**
   * @internal
   * @override
   * @param {Member} member
   */
  setMember(member) {
    super.setMember(member);
    const { host = false, missingRights: missing } = member;
    this.rights = { publish: !missing?.publish, subscribe: !missing?.subscribe, data: !missing?.data, host };
  }
}
