/** @import { Source } from './protocol.js' */
import { SteadycallError } from './errors.js';
import { SOURCES } from './protocol.js';

/** Options of getDisplayMedia itself. A browser would ignore them as unknown constraints. */
const DISPLAY_OPTION_NAMES = [
  'controller',
  'monitorTypeSurfaces',
  'preferCurrentTab',
  'selfBrowserSurface',
  'surfaceSwitching',
  'systemAudio',
  'windowAudio',
];

/**
 * Reports whether value is a MediaStreamTrack, a MediaStream or a track of this SDK, from any frame.
 * @param {unknown} value
 */
const isMedia = (value) => ['getSettings', 'getTracks', 'mediaStreamTrack'].some((name) => name in Object(value));

/**
 * Returns why the arguments ask for something other than a capture of source, or undefined.
 * @param {Source} source
 * @param {unknown} isEnabled
 * @param {unknown} constraints
 */
function findProblem(source, isEnabled, constraints) {
  const entries = Object.entries(constraints ?? {});
  if ([isEnabled, constraints, ...entries.map(([, value]) => value)].some(isMedia))
    return `this method captures the ${source} itself; use publishTrack for a given track or stream`;
  if (constraints && (typeof constraints !== 'object' || Array.isArray(constraints)))
    return `constraints is ${JSON.stringify(constraints)}, expected a MediaTrackConstraints object`;
  const ownKind = source === 'microphone' ? 'audio' : 'video';
  for (const [name, value] of entries.filter(([, value]) => value !== undefined)) {
    if (name === 'audio' && typeof value === 'boolean' && source === 'screen') continue;
    const isKindOption = ['audio', 'video'].includes(name) && value !== (name === ownKind);
    if (isKindOption || DISPLAY_OPTION_NAMES.includes(name))
      return `"${name}" is not a constraint of the ${source}'s track; pass MediaTrackConstraints, such as { deviceId }`;
  }
  return undefined;
}

/**
 * Throws if a browser would ignore the arguments of setSourceEnabled, and capture something else.
 * @param {Source} source
 * @param {unknown} isEnabled
 * @param {unknown} constraints
 */
export function checkCaptureArguments(source, isEnabled, constraints) {
  const problem = findProblem(source, isEnabled, constraints);
  if (problem) throw new SteadycallError('bad-request', problem);
}

/**
 * Throws unless the arguments of publishTrack are live tracks of the kinds that source needs.
 * @param {Source} source
 * @param {MediaStreamTrack} track
 * @param {MediaStreamTrack | undefined} audioTrack
 */
export function checkPublishedTracks(source, track, audioTrack) {
  if (!SOURCES.includes(source))
    throw new SteadycallError('bad-request', `source is ${String(source)}, expected one of ${SOURCES.join(', ')}`);
  checkTrack('track', track, source === 'microphone' ? 'audio' : 'video');
  if (audioTrack === undefined) return;
  if (source !== 'screen') throw new SteadycallError('bad-request', `audioTrack is for a screen, not the ${source}`);
  checkTrack('audioTrack', audioTrack, 'audio');
}

/**
 * @param {string} name
 * @param {unknown} track
 * @param {string} expectedKind
 */
function checkTrack(name, track, expectedKind) {
  const { kind, readyState } = Object(track);
  if (kind === expectedKind && readyState === 'live') return;
  const actual = kind && readyState ? `a ${readyState} ${kind} track` : 'no MediaStreamTrack';
  throw new SteadycallError('bad-request', `${name} is ${actual}, expected a live ${expectedKind} track`);
}
