/** @import { Member, Publishing, VideoSource } from './protocol.js' */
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
  setMember({ id, identity, name }) {
    this.id = id;
    this.identity = identity;
    this.name = name?.trim() ? name : identity;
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
}
