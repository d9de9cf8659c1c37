/** @import { Capture, CaptureConstraints } from './capture.js' */
/** @import { Rights, Source } from './protocol.js' */
import { captureSource } from './capture.js';
import { checkCaptureArguments, checkPublishedTracks } from './constraints.js';
import { SteadycallError } from './errors.js';
import { Participant } from './participant.js';
import { SOURCES } from './protocol.js';
import { LocalTrack } from './track.js';

/** @type {Record<Source, CaptureConstraints>} */
const DEFAULT_CONSTRAINTS = {
  microphone: { echoCancellation: true, noiseSuppression: true, autoGainControl: true },
  camera: { width: 1280, height: 720, frameRate: 30, facingMode: 'user' },
  screen: { width: { max: 1920 }, height: { max: 1080 }, frameRate: { max: 15 } },
};
/** getDisplayMedia answers `exact` and `min` with a TypeError. */
const CONSTRAINT_ERROR_NAMES = ['OverconstrainedError', 'TypeError'];
/** A replacement for an unplugged device that ends sooner is not replaced in turn. */
const MIN_REPLACEMENT_LIFETIME_MS = 2000;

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
  /**
   * The sound that is shared with the screen. The user may have declined it, and a browser may not offer it.
   * @type {MediaStreamTrack | undefined}
   */
  screenAudioTrack;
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
   * @param {CaptureConstraints} [constraints] Kept for later calls. Changes an enabled source at once.
   */
  setMicrophoneEnabled(isEnabled, constraints) {
    return this.setSourceEnabled('microphone', isEnabled, constraints);
  }

  /**
   * Opens or releases the camera.
   * @param {boolean} isEnabled
   * @param {CaptureConstraints} [constraints] Kept for later calls. Changes an enabled source at once.
   */
  setCameraEnabled(isEnabled, constraints) {
    return this.setSourceEnabled('camera', isEnabled, constraints);
  }

  /**
   * Starts or stops sharing a screen, which the user picks. Starting needs a user gesture.
   * With `{ audio: true }`, the user can share its sound too.
   * @param {boolean} isEnabled
   * @param {CaptureConstraints} [constraints]
   */
  setScreenShareEnabled(isEnabled, constraints) {
    return this.setSourceEnabled('screen', isEnabled, constraints);
  }

  /**
   * Opens or releases a source, and resolves to its track. Disabling takes effect at once, also during a capture.
   * A capture error rejects, discards `constraints` and leaves the source disabled.
   * @param {Source} source
   * @param {boolean} isEnabled
   * @param {CaptureConstraints} [constraints]
   * @returns {Promise<LocalTrack | undefined>}
   */
  async setSourceEnabled(source, isEnabled, constraints) {
    if (!isEnabled) this.disableSources([source]);
    checkCaptureArguments(source, isEnabled, constraints);
    if (!isEnabled) {
      Object.assign(this.#constraints[source], constraints);
      return undefined;
    }
    const request = this.#addRequest(source);
    return this.#enqueueChange(source, async () => {
      if (this.#requests.has(source) && (constraints || !this.tracks.has(source)))
        await this.#openDevice(source, request, constraints);
      Object.assign(this.#constraints[source], constraints);
    });
  }

  /**
   * Turns a source on with a track of the application, such as a blurred camera, in place of any earlier one.
   * The SDK stops the track when the source is turned off or replaced, so pass a clone of one that must go on.
   * @param {Source} source
   * @param {MediaStreamTrack} track
   * @param {{audioTrack?: MediaStreamTrack}} [options] `audioTrack` is the sound of a screen.
   * @returns {Promise<LocalTrack | undefined>}
   */
  async publishTrack(source, track, { audioTrack } = {}) {
    checkPublishedTracks(source, track, audioTrack);
    this.#addRequest(source);
    return this.#enqueueChange(source, () => this.#acceptCapture(source, { track, audioTrack }));
  }

  /**
   * Records that the application wants source on, or throws if it cannot be.
   * @param {Source} source
   */
  #addRequest(source) {
    if (this.#isClosed)
      throw new SteadycallError('disconnected', `the ${source} cannot start after the room has ended`);
    if (!this.rights.publish) throw new SteadycallError('forbidden', 'the token lacks the right to publish');
    if (this.blockedSources.includes(source))
      throw new SteadycallError('forbidden', `a host has blocked the ${source}`);
    if (!this.#requests.has(source)) this.#handleRequest(source);
    const request = Symbol(source);
    this.#requests.set(source, request);
    return request;
  }

  /**
   * Runs change after the source's earlier ones, and resolves to the source's track.
   * @param {Source} source
   * @param {() => unknown} change
   */
  #enqueueChange(source, change) {
    const runChange = async () => {
      await change();
      return this.tracks.get(source);
    };
    const result = (this.#operations.get(source) ?? Promise.resolve()).then(runChange, runChange);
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
   * @param {CaptureConstraints} [constraints]
   * @param {boolean} isReplacement The previous device was unplugged.
   */
  async #openDevice(source, request, constraints, isReplacement = false) {
    // Phones cannot open a second camera, nor Firefox a second microphone, while the first is open.
    const previous = this.tracks.get(source)?.mediaStreamTrack;
    previous?.stop();
    let capture;
    try {
      capture = await this.#captureWithKeptConstraints(source, constraints);
    } catch (error) {
      if (this.#requests.get(source) === request) this.#requests.delete(source);
      if (this.#removeTrack(source)) this.#handleChange(source);
      throw error;
    }
    // An application may have muted the track itself.
    if (previous) capture.track.enabled = previous.enabled;
    const replacementTime = performance.now() + (isReplacement ? MIN_REPLACEMENT_LIFETIME_MS : 0);
    this.#acceptCapture(source, capture, source === 'screen' ? Infinity : replacementTime);
  }

  /**
   * Opens the default device in place of the one whose track has ended. A failure turns the source off.
   * @param {Source} source
   * @param {MediaStreamTrack} track
   */
  #replaceDevice(source, track) {
    const change = () => {
      const request = this.#requests.get(source);
      const isCurrent = this.tracks.get(source)?.mediaStreamTrack === track;
      return request && isCurrent && this.#openDevice(source, request, { deviceId: undefined }, true);
    };
    this.#enqueueChange(source, change).catch(() => {});
  }

  /**
   * Omits what earlier calls have kept if it cannot be satisfied: an unplugged device, untested constraints, or both.
   * @param {Source} source
   * @param {CaptureConstraints} [constraints]
   */
  async #captureWithKeptConstraints(source, constraints) {
    /** @type {Map<string, unknown>} */
    const errorsByAttempt = new Map();
    for (const kept of [{ ...this.#constraints[source] }, this.#testedConstraints[source]]) {
      for (const deviceId of [{ ...kept, ...constraints }.deviceId, constraints?.deviceId]) {
        const attempt = { ...kept, ...constraints, deviceId };
        if (errorsByAttempt.has(JSON.stringify(attempt))) continue;
        try {
          const capture = await captureSource(source, attempt);
          if (kept === this.#testedConstraints[source]) this.#constraints[source] = { ...kept };
          this.#testedConstraints[source] = { ...kept, ...constraints };
          return capture;
        } catch (error) {
          if (!CONSTRAINT_ERROR_NAMES.includes(Object(error).name) || !this.#requests.has(source)) throw error;
          errorsByAttempt.set(JSON.stringify(attempt), error);
        }
      }
    }
    throw [...errorsByAttempt.values()].at(-1);
  }

  /**
   * Publishes capture, or stops it if the source has been turned off meanwhile.
   * @param {Source} source
   * @param {Capture} capture
   * @param {number} replacementTime From then on, the default device replaces the track if that ends.
   */
  #acceptCapture(source, { track: mediaStreamTrack, audioTrack }, replacementTime = Infinity) {
    if (!this.#requests.has(source)) {
      for (const discarded of [mediaStreamTrack, audioTrack]) discarded?.stop();
      return;
    }
    // The device was unplugged, or the user stopped sharing through the browser's own control.
    mediaStreamTrack.onended = () =>
      performance.now() >= replacementTime
        ? this.#replaceDevice(source, mediaStreamTrack)
        : this.disableSources([source]);
    if (source === 'screen') this.#setScreenAudio(audioTrack);
    const track = this.tracks.get(source);
    if (track?.mediaStreamTrack !== mediaStreamTrack) track?.mediaStreamTrack?.stop();
    if (track) track.setMediaStreamTrack(mediaStreamTrack);
    else this.tracks.set(source, new LocalTrack(source, mediaStreamTrack));
    this.publishing = { ...this.publishing, [source]: true };
    this.#handleChange(source);
  }

  /** @param {MediaStreamTrack | undefined} track */
  #setScreenAudio(track) {
    if (this.screenAudioTrack !== track) this.screenAudioTrack?.stop();
    this.screenAudioTrack = track;
  }

  /**
   * Releases a source's device, and returns whether it had one.
   * @param {Source} source
   */
  #removeTrack(source) {
    const track = this.tracks.get(source);
    track?.mediaStreamTrack?.stop();
    track?.detach();
    if (source === 'screen') this.#setScreenAudio(undefined);
    this.publishing = { ...this.publishing, [source]: false };
    return this.tracks.delete(source);
  }
}
