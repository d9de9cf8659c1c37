/** @import { SteadycallError } from './errors.js' */
/** @import { Participant, RemoteParticipant } from './participant.js' */
/** @import { Attributes, LeaveReason, PauseReason, ServerErrorCode, Source } from './protocol.js' */
/** @import { LocalTrack, RemoteVideoTrack } from './track.js' */

/** @typedef {'disconnected' | 'connecting' | 'connected' | 'reconnecting'} ConnectionState */
/** @typedef {'good' | 'fair' | 'poor'} ConnectionQuality */
/** @typedef {LeaveReason | ServerErrorCode | 'unsupported'} DisconnectReason */
/**
 * How far the roster can be relied on.
 * @typedef {object} RosterStatus
 * @property {boolean} isMembershipConfirmed False from a provisional resume until the store confirms it.
 * @property {boolean} isStoreAvailable While it is false, joins, leaves and changes of sources wait.
 * @property {Source[]} pendingSources The local sources whose change the other members do not see yet.
 */
/** @typedef {{text: string, topic: string, reliable: boolean, participant: RemoteParticipant | undefined}} DataMessage */
/** @typedef {{isLocked: boolean, hasWaitingRoom: boolean, isRecordingStarted: boolean, isRecorderStalled: boolean, blockedSources: Source[], attributes: Attributes}} RoomState */
/** @typedef {{count: number, raisedHandCount: number}} Audience */
/** @typedef {{kind: string, count: number, participants: Participant[]}} Reaction A large room names no participants. */

/**
 * The events of a Room, with their arguments.
 *
 * - `participantConnected`, `participantUpdated` and `participantDisconnected` come once, in one order for all members.
 * - `trackPublished` and `trackUnpublished` report a remote camera or screen. A leave and the end of the call unpublish.
 * - `trackPaused` has the reason `downlink` (this client's link), `sender` (nothing arrives), `no-slot`, `codec` or
 *   `overload` (the node is out of CPU or egress).
 * - `localTrackChanged` also follows an unplugged device. Its track is undefined for a disabled source.
 * - `mutedByServer` names a source that a host or the server API has turned off.
 * - `localParticipantUpdated` reports an admission too. While `isWaiting` the sources are off; enable them afterwards.
 * - `reactionsReceived` includes the local reactions.
 * - `dataReceived` has a participant who may have left, or none for the server API. `dataLost` marks a possible gap.
 * - `reconnecting` has the reason `signalling-lost`, `media-silence`, `recovery-timeout`, `connect-failure`,
 *   `session-replaced`, `negotiation-failed`, or the server's own.
 * - `nodeChanged` means that a standby has taken over. The tracks continue.
 * - `error` is a refusal or failure that does not end the call.
 *
 * @typedef {{
 *   connectionStateChanged: [state: ConnectionState],
 *   reconnecting: [reason: string],
 *   reconnected: [],
 *   disconnected: [reason: DisconnectReason],
 *   nodeChanged: [epoch: number],
 *   connectionQualityChanged: [quality: ConnectionQuality],
 *   rosterStatusChanged: [status: RosterStatus],
 *   participantConnected: [participant: RemoteParticipant],
 *   participantUpdated: [participant: RemoteParticipant],
 *   participantDisconnected: [participant: RemoteParticipant, reason: LeaveReason],
 *   localParticipantUpdated: [participant: Participant],
 *   waitingParticipantsChanged: [],
 *   recordingChanged: [isRecording: boolean],
 *   roomStateChanged: [state: RoomState],
 *   audienceChanged: [audience: Audience],
 *   reactionsReceived: [reactions: Reaction[]],
 *   trackPublished: [track: RemoteVideoTrack, participant: RemoteParticipant],
 *   trackUnpublished: [track: RemoteVideoTrack, participant: RemoteParticipant],
 *   trackPaused: [track: RemoteVideoTrack, reason: PauseReason],
 *   trackResumed: [track: RemoteVideoTrack],
 *   localTrackChanged: [source: Source, track: LocalTrack | undefined],
 *   mutedByServer: [source: Source],
 *   activeSpeakersChanged: [speakers: Participant[], dominantSpeaker: Participant | undefined],
 *   dataReceived: [message: DataMessage],
 *   dataLost: [],
 *   audioTracksChanged: [tracks: MediaStreamTrack[]],
 *   audioPlaybackChanged: [canPlayAudio: boolean],
 *   error: [error: SteadycallError],
 * }} RoomEvents
 */

export {};
