/** @import { Rights, Source } from './protocol.js' */
import { SteadycallError } from './errors.js';
import { Participant } from './participant.js';
import { LocalTrack } from './track.js';

/** @type {Record<Source, MediaTrackConstraints>} */
const DEFAULT_CONSTRAINTS = {
  microphone: { echoCancellation: true, noiseSuppression: true, autoGainControl: true },
  camera: { width: 1280, height: 720, frameRate: 30, facingMode: 'user' },
  screen: { width: { max: 1920 }, height: { max: 1080 }, frameRate: { max: 15 } },
};

/**
 * @param {Source} source
 * @param {MediaTrackConstraints} constraints
 */
async function captureTrack(source, constraints) {
  if (!navigator.mediaDevices) {
    throw new SteadycallError(
      'forbidden',
      `capturing the ${source} needs a page on https or localhost, not ${location.origin}`,
    );
  }
  const stream = await (source === 'screen'
    ? navigator.mediaDevices.getDisplayMedia({ video: constraints })
    : navigator.mediaDevices.getUserMedia({ [source === 'camera' ? 'video' : 'audio']: constraints }));
  const [track] = stream.getTracks();
  if (source === 'screen') track.contentHint = 'detail';
  return track;
}

/** This client's member. Its sources can be enabled before `Room.connect`, for a preview. */
export class LocalParticipant extends Participant {
  /**
   * What the token permits; everything until the room is connected.
   * @type {Rights}
   */
  rights = { publish: true, subscribe: true, data: true };
  /**
   * The enabled sources.
   * @type {Map<Source, LocalTrack>}
   */
  tracks = new Map();
  #constraints = structuredClone(DEFAULT_CONSTRAINTS);
  /**
   * Serializes the changes of each source, so that the last call wins while a permission prompt is open.
   * @type {Map<Source, Promise<unknown>>}
   */
  #operations = new Map();
  #handleChange;

  /** @param {(source: Source) => void} handleChange */
  constructor(handleChange) {
    super();
    this.#handleChange = handleChange;
  }

  /**
   * Opens or releases the microphone.
   * @param {boolean} isEnabled
   * @param {MediaTrackConstraints} [constraints] Kept for later calls. Changes an enabled source at once.
   */
  setMicrophoneEnabled(isEnabled, constraints) {
    return this.setSourceEnabled('microphone', isEnabled, constraints);
  }

  /**
   * Opens or releases the camera.
   * @param {boolean} isEnabled
   * @param {MediaTrackConstraints} [constraints] Kept for later calls. Changes an enabled source at once.
   */
  setCameraEnabled(isEnabled, constraints) {
    return this.setSourceEnabled('camera', isEnabled, constraints);
  }

  /**
   * Starts or stops sharing a screen, which the user picks. Starting needs a user gesture.
   * @param {boolean} isEnabled
   * @param {MediaTrackConstraints} [constraints]
   */
  setScreenShareEnabled(isEnabled, constraints) {
    return this.setSourceEnabled('screen', isEnabled, constraints);
  }

  /**
   * Opens or releases a source, and resolves to its track. A capture error rejects, and leaves the source disabled.
   * @param {Source} source
   * @param {boolean} isEnabled
   * @param {MediaTrackConstraints} [constraints]
   * @returns {Promise<LocalTrack | undefined>}
   */
  setSourceEnabled(source, isEnabled, constraints) {
    const change = async () => {
      if (isEnabled && !this.rights.publish)
        throw new SteadycallError('forbidden', 'the token lacks the right to publish');
      Object.assign(this.#constraints[source], constraints);
      if (!isEnabled) this.#setTrack(source, null);
      else if (constraints || !this.tracks.has(source)) await this.#openDevice(source);
      return this.tracks.get(source);
    };
    const result = (this.#operations.get(source) ?? Promise.resolve()).then(change, change);
    this.#operations.set(source, result);
    return result;
  }

  /**
   * Releases every device.
   * @internal
   */
  disableSources() {
    for (const source of this.#operations.keys()) {
      this.#setTrack(source, null);
      void this.setSourceEnabled(source, false); // Follows a capture that is still pending.
    }
  }

  /** @param {Source} source */
  async #openDevice(source) {
    // Phones cannot open a second camera, nor Firefox a second microphone, while the first is open.
    this.tracks.get(source)?.mediaStreamTrack?.stop();
    /** @type {MediaStreamTrack | null} */
    let track = null;
    try {
      track = await captureTrack(source, this.#constraints[source]);
      // The device was unplugged, or the user stopped sharing through the browser's own control.
      track.onended = () => this.#setTrack(source, null);
    } finally {
      this.#setTrack(source, track);
    }
  }

  /**
   * @param {Source} source
   * @param {MediaStreamTrack | null} mediaStreamTrack
   */
  #setTrack(source, mediaStreamTrack) {
    const track = this.tracks.get(source);
    if (!track && !mediaStreamTrack) return;
    if (!mediaStreamTrack) {
      track?.mediaStreamTrack?.stop();
      track?.detach();
      this.tracks.delete(source);
    } else if (track) {
      track.setMediaStreamTrack(mediaStreamTrack);
    } else {
      this.tracks.set(source, new LocalTrack(source, mediaStreamTrack));
    }
    this.publishing = { ...this.publishing, [source]: mediaStreamTrack !== null };
    this.#handleChange(source);
  }
}
