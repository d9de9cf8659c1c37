/** @import { Source } from './protocol.js' */
import { SteadycallError } from './errors.js';

/**
 * `audio` is for a screen only. It lets the user share the sound of a tab or of the system too.
 * @typedef {MediaTrackConstraints & {audio?: boolean}} CaptureConstraints
 */

/**
 * @typedef {object} Capture
 * @property {MediaStreamTrack} track
 * @property {MediaStreamTrack} [audioTrack] The sound of a screen.
 */

/** The processing for a voice would distort music and make it mono. */
const SCREEN_AUDIO_CONSTRAINTS = {
  echoCancellation: false,
  noiseSuppression: false,
  autoGainControl: false,
  channelCount: 2,
  restrictOwnAudio: true,
};

/** Without `restrictOwnAudio`, the system's sound would return the call to its members, so only a tab's is offered. */
function getScreenAudioOptions() {
  const canExcludeCall = 'restrictOwnAudio' in navigator.mediaDevices.getSupportedConstraints();
  return { audio: SCREEN_AUDIO_CONSTRAINTS, systemAudio: canExcludeCall ? 'include' : 'exclude' };
}

/**
 * @param {Source} source
 * @param {CaptureConstraints} constraints
 * @returns {Promise<Capture>}
 */
export async function captureSource(source, { audio, ...constraints }) {
  const { mediaDevices } = navigator;
  if (!mediaDevices) {
    throw new SteadycallError(
      'forbidden',
      `capturing the ${source} needs a page on https or localhost, not ${location.origin}`,
    );
  }
  if (source !== 'screen') {
    const stream = await mediaDevices.getUserMedia({ [source === 'camera' ? 'video' : 'audio']: constraints });
    return { track: stream.getTracks()[0] };
  }
  const stream = await mediaDevices.getDisplayMedia({ video: constraints, ...(audio && getScreenAudioOptions()) });
  const [[track], [audioTrack]] = [stream.getVideoTracks(), stream.getAudioTracks()];
  track.contentHint = 'detail';
  if (audioTrack) audioTrack.contentHint = 'music';
  return { track, audioTrack };
}
