/** @import { Member, Publishing, Rights, VideoSource } from './protocol.js' */
/** @import { RemoteVideoTrack } from './track.js' */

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
  /**
   * What the member may do. Until the room is connected, the local one has every right but `host`.
   * @type {Rights}
   */
  rights = { publish: true, subscribe: true, data: true, host: false };
  /** Orders the raised hands, earliest first. It is 0 while the hand is lowered. */
  raisedHandVersion = 0;

  get isHandRaised() {
    return this.raisedHandVersion > 0;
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
  setMember({ id, identity, name, rights = this.rights, raisedHandVersion = 0 }) {
    this.id = id;
    this.identity = identity;
    this.name = name || identity;
    this.rights = rights;
    this.raisedHandVersion = raisedHandVersion;
  }
}

/** Another member of the room. */
export class RemoteParticipant extends Participant {
  /**
   * The videos that the member publishes.
   * @type {Map<VideoSource, RemoteVideoTrack>}
   */
  videoTracks = new Map();
}
