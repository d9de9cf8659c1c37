/** @import { Rights, Source } from './protocol.js' */
import { checkCaptureArguments } from './constraints.js';
import { SteadycallError } from './errors.js';
import { Participant } from './participant.js';
import { SOURCES } from './protocol.js';
import { LocalTrack } from './track.js';

/** @type {Record<Source, MediaTrackConstraints>} */
const DEFAULT_CONSTRAINTS = {
  microphone: { echoCancellation: true, noiseSuppression: true, autoGainControl: true },
  camera: { width: 1280, height: 720, frameRate: 30, facingMode: 'user' },
  screen: { width: { max: 1920 }, height: { max: 1080 }, frameRate: { max: 15 } },
};
/** getDisplayMedia answers `exact` and `min` with a TypeError. */
const CONSTRAINT_ERROR_NAMES = ['OverconstrainedError', 'TypeError'];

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
   * What the member may do now; everything but `host` until the room is connected.
   * @type {Rights}
   */
  rights = { publish: true, subscribe: true, data: true };
  /**
   * The enabled sources.
   * @type {Map<Source, LocalTrack>}
   */
  tracks = new Map();
  #constraints = structuredClone(DEFAULT_CONSTRAINTS);
  /** `#constraints` as of each source's latest successful capture. A disabling or cancelled call adds untested ones. */
  #testedConstraints = { ...DEFAULT_CONSTRAINTS };
  /**
   * The latest call that enabled each source. A source without an entry is off, and its pending capture is discarded.
   * @type {Map<Source, symbol>}
   */
  #requests = new Map();
  /**
   * Serializes the captures of each source.
   * @type {Map<Source, Promise<unknown>>}
   */
  #operations = new Map();
  #isClosed = false;
  #handleChange;
  #handleRequest;

  /**
   * @param {(source: Source) => void} handleChange
   * @param {(source: Source) => void} handleRequest The application has enabled a source that was off.
   */
  constructor(handleChange, handleRequest) {
    super();
    this.#handleChange = handleChange;
    this.#handleRequest = handleRequest;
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
   * Opens or releases a source, and resolves to its track. Disabling takes effect at once, also during a capture.
   * A capture error rejects, discards `constraints` and leaves the source disabled.
   * @param {Source} source
   * @param {boolean} isEnabled
   * @param {MediaTrackConstraints} [constraints]
   * @returns {Promise<LocalTrack | undefined>}
   */
  async setSourceEnabled(source, isEnabled, constraints) {
    if (!isEnabled) this.disableSources([source]);
    checkCaptureArguments(source, isEnabled, constraints);
    if (!isEnabled) {
      Object.assign(this.#constraints[source], constraints);
      return undefined;
    }
    if (this.#isClosed)
      throw new SteadycallError('disconnected', `the ${source} cannot start after the room has ended`);
    if (!this.rights.publish) throw new SteadycallError('forbidden', 'the token lacks the right to publish');
    if (this.blockedSources.includes(source))
      throw new SteadycallError('forbidden', `a host has blocked the ${source}`);
    if (!this.#requests.has(source)) this.#handleRequest(source);
    const request = Symbol(source);
    this.#requests.set(source, request);
    const change = async () => {
      if (this.#requests.has(source) && (constraints || !this.tracks.has(source)))
        await this.#openDevice(source, request, constraints);
      Object.assign(this.#constraints[source], constraints);
      return this.tracks.get(source);
    };
    const result = (this.#operations.get(source) ?? Promise.resolve()).then(change, change);
    this.#operations.set(source, result);
    return result;
  }

  /**
   * Releases the devices of all `sources` before it reports the first change.
   * @internal
   * @param {Source[]} sources
   */
  disableSources(sources) {
    for (const source of sources) this.#requests.delete(source);
    sources.filter((source) => this.#removeTrack(source)).forEach((source) => this.#handleChange(source));
  }

  /**
   * Releases every device, and refuses to open another.
   * @internal
   */
  close() {
    this.#isClosed = true;
    this.disableSources(SOURCES);
  }

  /**
   * @param {Source} source
   * @param {symbol} request
   * @param {MediaTrackConstraints} [constraints]
   */
  async #openDevice(source, request, constraints) {
    // Phones cannot open a second camera, nor Firefox a second microphone, while the first is open.
    this.tracks.get(source)?.mediaStreamTrack?.stop();
    let track;
    try {
      track = await this.#captureWithKeptConstraints(source, constraints);
    } catch (error) {
      if (this.#requests.get(source) === request) this.#requests.delete(source);
      if (this.#removeTrack(source)) this.#handleChange(source);
      throw error;
    }
    if (this.#requests.has(source)) this.#setTrack(source, track);
    else track.stop();
  }

  /**
   * Omits what earlier calls have kept if it cannot be satisfied: an unplugged device, untested constraints, or both.
   * @param {Source} source
   * @param {MediaTrackConstraints} [constraints]
   */
  async #captureWithKeptConstraints(source, constraints) {
    /** @type {Map<string, unknown>} */
    const errorsByAttempt = new Map();
    for (const kept of [{ ...this.#constraints[source] }, this.#testedConstraints[source]]) {
      for (const deviceId of [{ ...kept, ...constraints }.deviceId, constraints?.deviceId]) {
        const attempt = { ...kept, ...constraints, deviceId };
        if (errorsByAttempt.has(JSON.stringify(attempt))) continue;
        try {
          const track = await captureTrack(source, attempt);
          if (kept === this.#testedConstraints[source]) this.#constraints[source] = { ...kept };
          this.#testedConstraints[source] = { ...kept, ...constraints };
          return track;
        } catch (error) {
          if (!CONSTRAINT_ERROR_NAMES.includes(Object(error).name) || !this.#requests.has(source)) throw error;
          errorsByAttempt.set(JSON.stringify(attempt), error);
        }
      }
    }
    throw [...errorsByAttempt.values()].at(-1);
  }

  /**
   * @param {Source} source
   * @param {MediaStreamTrack} mediaStreamTrack
   */
  #setTrack(source, mediaStreamTrack) {
    // The device was unplugged, or the user stopped sharing through the browser's own control.
    mediaStreamTrack.onended = () => this.disableSources([source]);
    const track = this.tracks.get(source);
    if (track) track.setMediaStreamTrack(mediaStreamTrack);
    else this.tracks.set(source, new LocalTrack(source, mediaStreamTrack));
    this.publishing = { ...this.publishing, [source]: true };
    this.#handleChange(source);
  }

  /**
   * Releases a source's device, and returns whether it had one.
   * @param {Source} source
   */
  #removeTrack(source) {
    const track = this.tracks.get(source);
    track?.mediaStreamTrack?.stop();
    track?.detach();
    this.publishing = { ...this.publishing, [source]: false };
    return this.tracks.delete(source);
  }
}
