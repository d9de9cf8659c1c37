// The page's wording for the SDK's reasons and the browser's errors.

/** @import { PauseReason, Source } from '../sdk/index.js' */

/** @type {Record<PauseReason, string>} */
export const PAUSE_MESSAGES = {
  downlink: 'Paused because of your connection',
  sender: 'Waiting for their video',
  'no-slot': 'Too many videos on screen',
  codec: 'Your browser cannot play this video',
  overload: 'Paused because the server is busy',
};

export const QUALITY_MESSAGES = { good: 'Good connection', fair: 'Fair connection', poor: 'Poor connection' };

export const DELAYED_QUALITY_MESSAGE = 'Updates delayed';
export const ROSTER_DELAY_MESSAGE =
  'Updates are delayed. Who is here, muted or on video may be out of date, and messages may wait.';
/** @type {Record<Source, string>} */
export const PENDING_SOURCE_MESSAGES = {
  microphone: 'Others may hear you although they see you as muted.',
  camera: 'Others cannot see your camera yet.',
  screen: 'Others cannot see your screen yet.',
};

export const RECONNECTING_MESSAGE = 'Reconnecting…';
export const MEDIA_UNREACHABLE_MESSAGE =
  'Audio and video cannot connect, so nobody hears or sees you. A firewall may block them. Still trying…';

export const NO_PUBLISH_MESSAGE = 'A viewer has no microphone, camera or screen share until a host allows them';
/** The page knows only the link's rights before the join. */
export const VIEWER_LINK_MESSAGE = 'This link does not allow a microphone or camera, unless a host lets you speak';
export const BLOCKED_SOURCE_MESSAGE = 'A host keeps this turned off';
/** @type {Record<Source, string>} */
export const BLOCK_LABELS = { microphone: 'Kept muted', camera: 'Camera blocked', screen: 'Sharing blocked' };
export const SHIFTED_LIST_MESSAGE = 'The list had just changed. Click again.';
export const DENIED_MESSAGE = 'A host has declined your request to join';
export const REVOCATION_HINT = 'Its links no longer work.';

/** @type {Record<string, string | undefined>} */
const REQUEST_ERROR_MESSAGES = {
  unavailable: 'The server has not confirmed the request. It may have taken effect.',
  disconnected: 'You were disconnected before the request was confirmed. It may have taken effect.',
  forbidden: 'You are not allowed to do that.',
  'not-found': 'That participant is no longer here.',
  'rate-limited': 'There were too many requests. Try again in a moment.',
  'too-large': 'That text is too long.',
  'no-recorder': 'No recorder is available, so nothing is recorded.',
};

/** @type {Record<string, string | undefined>} */
const ROOM_ERROR_MESSAGES = {
  'video-unavailable': "This browser cannot show the others' video.",
  'negotiation-failed': 'This browser could not set up audio and video.',
  'rate-limited': REQUEST_ERROR_MESSAGES['rate-limited'],
  forbidden: REQUEST_ERROR_MESSAGES.forbidden,
};

/** @type {Record<string, string | undefined>} */
const CHAT_ERROR_MESSAGES = {
  'too-large': 'The message was not sent because it is too long.',
  forbidden: 'The message was not sent because you are not allowed to chat.',
  'rate-limited': 'The message was not sent because there were too many. Try again in a moment.',
};

/**
 * Returns the page's wording for an error. Its own text is written for programmers, so that goes to the console.
 * @param {unknown} error
 * @param {Record<string, string | undefined>} messagesByCode
 * @param {string} defaultMessage
 */
function describeError(error, messagesByCode, defaultMessage) {
  const { code, message } = /** @type {{code: string, message: string}} */ (error);
  console.error(message);
  return messagesByCode[code] ?? defaultMessage;
}

/** @param {unknown} error */
export const describeRequestError = (error) => describeError(error, REQUEST_ERROR_MESSAGES, 'The request has failed.');

/** @param {unknown} error */
export const describeRoomError = (error) =>
  describeError(error, ROOM_ERROR_MESSAGES, 'Something has failed. If the call does not work, reload the page.');

/** @param {unknown} error */
export const describeChatError = (error) => describeError(error, CHAT_ERROR_MESSAGES, 'The message was not sent.');

/** @param {Error} error Only the SDK's errors have a code. The others come from the page's check of its link. */
export const describeJoinError = (error) =>
  describeError(error, { ...TOKEN_ADVICE, ...RETRY_ADVICE }, 'code' in error ? '' : error.message);

/**
 * These replace the server's text, which is written for programmers.
 * @type {Record<string, string | undefined>}
 */
export const TOKEN_ADVICE = {
  'invalid-token':
    'A link stops working once you or the host who invited you are removed. Check that the whole link was copied, or ask for a new one.',
  'token-expired': 'Ask for a new link.',
};

/**
 * Likewise, for the refusals after which the same link can work.
 * @type {Record<string, string | undefined>}
 */
const RETRY_ADVICE = {
  'bad-request': 'Your name may be too long, or the link damaged.',
  unavailable: 'It may be busy or recovering. Try again in a moment.',
  unreachable: 'Check your connection, and try again.',
  'no-capacity': '',
  forbidden: 'It admits one guest. Leave the meeting on your other device or tab, or ask for a new link.',
};

/** @type {Record<string, string | undefined>} */
export const END_MESSAGES = {
  requested: 'You left the meeting',
  timeout: 'You were disconnected for too long',
  replaced: 'You joined this meeting from another tab or device',
  removed: 'You were removed from the meeting',
  'room-ended': 'The meeting has ended',
  'room-locked': 'This meeting is locked',
  forbidden: 'Someone is using this invitation',
  'roster-lost': 'The server has lost its record of this call',
  'invalid-token': 'This meeting link is not valid',
  'token-expired': 'This meeting link has expired',
  'no-capacity': 'The service is full; try again in a minute',
  unavailable: 'The service is unavailable',
  unsupported: 'This browser cannot make calls',
  unreachable: 'The server cannot be reached',
};

/**
 * @param {Source} source
 * @param {unknown} error
 */
export function describeCaptureError(source, error) {
  switch (/** @type {Error} */ (error).name) {
    case 'NotAllowedError':
      // Browsers report a closed picker and a refusal by the system alike.
      if (source === 'screen')
        return 'Your screen is not shared. You cancelled, or your browser or system does not allow it.';
      return `Access to your ${source} was not allowed. You can allow it in the browser's site settings.`;
    case 'NotFoundError':
    case 'OverconstrainedError':
      return `No ${source} was found.`;
    case 'NotReadableError':
      return `Your ${source} could not be started. Another program may be using it.`;
    default:
      return describeError(
        error,
        { forbidden: `You are not allowed to turn on your ${source}.` },
        `Your ${source} could not be started.`,
      );
  }
}
