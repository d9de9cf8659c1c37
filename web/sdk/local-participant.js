/** @import { Source } from './protocol.js' */
import { AudioMixer } from './audio-mixer.js';
import { SteadycallError } from './errors.js';
import { Participant } from './participant.js';
import { LocalTrack } from './track.js';

/** @type {Record<Source, MediaTrackConstraints>} */
const DEFAULT_CONSTRAINTS = {
  microphone: { echoCancellation: true, noiseSuppression: true, autoGainControl: true },
  camera: { width: 1280, height: 720, frameRate: 30, facingMode: 'user' },
  screen: { width: { max: 1920 }, height: { max: 1080 }, frameRate: { max: 15 } },
};

/** The sound of a share is not speech, and must not include the call itself. */
const SCREEN_AUDIO_OPTIONS = {
  audio: { echoCancellation: false, noiseSuppression: false, autoGainControl: false, restrictOwnAudio: true },
  systemAudio: 'exclude',
};

/** A device that ends sooner after it replaced another is not replaced, so that a faulty one causes no loop. */
const MIN_REPLACEMENT_INTERVAL_MS = 2000;

/** Where one source gets its media. */
class SourceInput {
  /**
   * The application's track, which is used instead of a device until `unpublishTrack`.
   * @type {MediaStreamTrack | undefined}
   */
  suppliedTrack;
  /**
   * The latest capture. Captures of one source run one after another.
   * @type {Promise<unknown>}
   */
  capture = Promise.resolve();
  /**
   * The sound that was captured with a screen.
   * @type {MediaStreamTrack | undefined}
   */
  audioTrack;
  /** A capture is discarded if this has changed since it was requested. */
  generation = 0;
  replacementTime = -Infinity;

  /** @param {MediaTrackConstraints} constraints */
  constructor(constraints) {
    this.constraints = { ...constraints };
  }
}

/**
 * @param {Source} source
 * @param {MediaTrackConstraints} constraints
 */
async function captureTracks(source, constraints) {
  if (!navigator.mediaDevices) {
    throw new SteadycallError(
      'forbidden',
      `capturing the ${source} needs a page on https or localhost, not ${location.origin}`,
    );
  }
  const stream = await (source === 'screen'
    ? navigator.mediaDevices.getDisplayMedia({ video: constraints, ...SCREEN_AUDIO_OPTIONS })
    : navigator.mediaDevices.getUserMedia({ [source === 'camera' ? 'video' : 'audio']: constraints }));
  const [track, audioTrack] =
    source === 'screen' ? [...stream.getVideoTracks(), ...stream.getAudioTracks()] : stream.getTracks();
  if (source === 'screen') track.contentHint = 'detail';
  return { track, audioTrack };
}

/**
 * @typedef {object} LocalHandler
 * @property {(source: Source) => void} handleChange
 * @property {(source: Source, replacement: LocalTrack | undefined) => void} handleDeviceLoss
 */

/** This client's member. Its sources can be enabled before `Room.connect`, for a preview. */
export class LocalParticipant extends Participant {
  /**
   * The enabled sources.
   * @type {Map<Source, LocalTrack>}
   */
  tracks = new Map();
  #inputs = new Map(
    Object.entries(DEFAULT_CONSTRAINTS).map(([source, constraints]) => [source, new SourceInput(constraints)]),
  );
  #mixer = new AudioMixer();
  #handler;

  /** @param {LocalHandler} handler */
  constructor(handler) {
    super();
    this.#handler = handler;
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
   * Disabling takes effect at once: a capture that is still pending is never published.
   * @param {Source} source
   * @param {boolean} isEnabled
   * @param {MediaTrackConstraints} [constraints]
   * @returns {Promise<LocalTrack | undefined>}
   */
  async setSourceEnabled(source, isEnabled, constraints) {
    const input = this.#getInput(source);
    if (isEnabled) this.#checkPublishRight();
    if (constraints && input.suppliedTrack) {
      const message = `constraints do not apply to the supplied ${source} track; call unpublishTrack first`;
      throw new SteadycallError('bad-request', message);
    }
    Object.assign(input.constraints, constraints);
    if (!isEnabled) this.#disableSource(source);
    else if (input.suppliedTrack) await this.publishTrack(source, input.suppliedTrack);
    else await this.#queueCapture(source, Boolean(constraints));
    return this.tracks.get(source);
  }

  /**
   * Enables a source with the application's own track, which the SDK never stops. Until `unpublishTrack`, disabling
   * and enabling the source withdraws and publishes this track, and opens no device.
   * @param {Source} source
   * @param {MediaStreamTrack} track
   * @returns {Promise<LocalTrack | undefined>}
   */
  async publishTrack(source, track) {
    const input = this.#getInput(source);
    const expectedKind = source === 'microphone' ? 'audio' : 'video';
    this.#checkPublishRight();
    if (!(track instanceof MediaStreamTrack) || track.kind !== expectedKind)
      throw new SteadycallError('bad-request', `source ${source} needs a MediaStreamTrack of kind ${expectedKind}`);
    if (track.readyState === 'ended')
      throw new SteadycallError('bad-request', `the supplied ${source} track has ended`);
    input.generation++;
    this.#releaseDevice(source);
    input.suppliedTrack = track;
    if (source === 'screen') track.contentHint ||= 'detail';
    this.#setTrack(source, track);
    return this.tracks.get(source);
  }

  /**
   * Disables a source and forgets its supplied track, so that enabling it opens a device again.
   * @param {Source} source
   */
  unpublishTrack(source) {
    this.#disableSource(source);
    this.#getInput(source).suppliedTrack = undefined;
  }

  /**
   * Releases every device.
   * @internal
   */
  disableSources() {
    for (const source of this.#inputs.keys()) this.#disableSource(/** @type {Source} */ (source));
  }

  /**
   * Returns the track to send on a source's uplink.
   * @internal
   * @param {Source} source
   */
  getUplinkTrack(source) {
    return source === 'microphone' ? this.#mixer.output : (this.tracks.get(source)?.mediaStreamTrack ?? null);
  }

  /**
   * Ends the sound of a share, and keeps its picture.
   * @internal
   */
  stopScreenAudio() {
    if (!this.publishing.screenAudio) return;
    this.#getInput('screen').audioTrack?.stop();
    this.#announceChange('screen');
  }

  /** @param {Source} source */
  #getInput(source) {
    const input = this.#inputs.get(source);
    if (!input) throw new SteadycallError('bad-request', `source "${source}" is not microphone, camera or screen`);
    return input;
  }

  #checkPublishRight() {
    if (!this.rights.publish) throw new SteadycallError('forbidden', 'this member lacks the right to publish');
  }

  /** @param {Source} source */
  #disableSource(source) {
    this.#getInput(source).generation++;
    this.#releaseDevice(source);
    this.#setTrack(source, null);
  }

  /** @param {Source} source */
  #releaseDevice(source) {
    this.#getInput(source).audioTrack?.stop();
    if (!this.#getInput(source).suppliedTrack) this.tracks.get(source)?.mediaStreamTrack?.stop();
  }

  /**
   * @param {Source} source
   * @param {boolean} replacesOpenDevice
   */
  #queueCapture(source, replacesOpenDevice) {
    const input = this.#getInput(source);
    const { generation } = input;
    const openDevice = async () => {
      if (input.generation !== generation || (this.tracks.has(source) && !replacesOpenDevice)) return;
      // Phones cannot open a second camera, nor Firefox a second microphone, while the first is open.
      this.#releaseDevice(source);
      /** @type {MediaStreamTrack | null} */
      let track = null;
      try {
        ({ track, audioTrack: input.audioTrack } = await captureTracks(source, input.constraints));
      } finally {
        if (input.generation === generation) this.#setTrack(source, track);
        else for (const discarded of [track, input.audioTrack]) discarded?.stop();
      }
    };
    input.capture = input.capture.then(openDevice, openDevice);
    return input.capture;
  }

  /**
   * The device was unplugged, the user stopped sharing through the browser's own control, or a supplied track ended.
   * @param {Source} source
   * @param {MediaStreamTrack} track
   */
  async #handleTrackEnd(source, track) {
    if (this.tracks.get(source)?.mediaStreamTrack !== track) return;
    const input = this.#getInput(source);
    input.audioTrack?.stop();
    if (source === 'screen' || input.suppliedTrack) return this.#setTrack(source, null);
    delete input.constraints.deviceId;
    if (performance.now() - input.replacementTime < MIN_REPLACEMENT_INTERVAL_MS) {
      this.#setTrack(source, null);
    } else {
      // A failure disables the source, which the event reports.
      await this.#queueCapture(source, true).catch(() => {});
      input.replacementTime = performance.now();
    }
    this.#handler.handleDeviceLoss(source, this.tracks.get(source));
  }

  /**
   * @param {Source} source
   * @param {MediaStreamTrack | null} mediaStreamTrack
   */
  #setTrack(source, mediaStreamTrack) {
    const track = this.tracks.get(source);
    if ((track?.mediaStreamTrack ?? null) === mediaStreamTrack) return;
    mediaStreamTrack?.addEventListener('ended', () => this.#handleTrackEnd(source, mediaStreamTrack));
    if (!mediaStreamTrack) {
      track?.detach();
      this.tracks.delete(source);
    } else if (track) {
      track.setMediaStreamTrack(mediaStreamTrack);
    } else {
      this.tracks.set(source, new LocalTrack(source, mediaStreamTrack));
    }
    this.#announceChange(source);
  }

  /** @param {Source} source */
  #announceChange(source) {
    const { audioTrack } = this.#getInput('screen');
    const screenAudio = audioTrack?.readyState === 'live';
    const microphone = this.tracks.get('microphone')?.mediaStreamTrack;
    this.#mixer.setInputs([microphone ?? [], screenAudio ? audioTrack : []].flat());
    this.publishing = { ...this.publishing, [source]: this.tracks.has(source), screenAudio };
    this.#handler.handleChange(source);
  }
}
