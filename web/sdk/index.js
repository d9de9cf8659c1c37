export { SteadycallError } from './errors.js';
export { LocalParticipant } from './local-participant.js';
export { Participant, RemoteParticipant } from './participant.js';
export { Room } from './room.js';
export { LocalTrack, RemoteVideoTrack, Track } from './track.js';

/** @typedef {import('./capture.js').CaptureConstraints} CaptureConstraints */
/** @typedef {import('./commands.js').Enforcement} Enforcement */
/** @typedef {import('./encodings.js').VideoCodec} VideoCodec */
/** @typedef {import('./errors.js').ErrorCode} ErrorCode */
/** @typedef {import('./events.js').Audience} Audience */
/** @typedef {import('./events.js').ConnectionQuality} ConnectionQuality */
/** @typedef {import('./events.js').ConnectionState} ConnectionState */
/** @typedef {import('./events.js').DataMessage} DataMessage */
/** @typedef {import('./events.js').DisconnectReason} DisconnectReason */
/** @typedef {import('./events.js').Reaction} Reaction */
/** @typedef {import('./events.js').RoomEvents} RoomEvents */
/** @typedef {import('./events.js').RoomState} RoomState */
/** @typedef {import('./events.js').RosterStatus} RosterStatus */
/** @typedef {import('./protocol.js').LeaveReason} LeaveReason */
/** @typedef {import('./protocol.js').PauseReason} PauseReason */
/** @typedef {import('./protocol.js').Right} Right */
/** @typedef {import('./protocol.js').Source} Source */
/** @typedef {import('./room.js').ConnectOptions} ConnectOptions */
