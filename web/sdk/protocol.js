// The signalling messages and media constants. They mirror the Go packages
// `protocol` and `internal/media/profile`; docs/protocol.md describes them.

export const SIGNALLING_PATH = '/v1/signal';
export const MAX_MESSAGE_BYTES = 64 << 10;
export const MAX_DATA_BYTES = 32 << 10;
export const MAX_UNRELIABLE_DATA_BYTES = 4 << 10;
export const MAX_TOPIC_BYTES = 128;
export const MAX_SEARCH_BYTES = 128;
export const MAX_RECIPIENT_COUNT = 1000;
export const MAX_PENDING_COMMANDS = 20;
export const COMMAND_TIMEOUT_MS = 30_000;
export const MAX_END_DELAY_MS = 3000;
export const COMMAND_RETRY_DELAY_MS = 500;
export const MAX_ROOM_ATTRIBUTE_BYTES = 2048;
export const MAX_REACTION_BYTES = 40;
export const MAX_REACTION_BURST = 10;
export const REACTION_INTERVAL_MS = 200;
export const RECORDER_IDENTITY = 'steadycall:recorder';
export const RIGHTS = /** @type {Right[]} */ (['publish', 'subscribe', 'data', 'host']);

/** The m-line index of each uplink. */
export const UPLINK_INDEXES = { microphone: 0, camera: 1, screen: 2 };
export const SOURCES = /** @type {Source[]} */ (Object.keys(UPLINK_INDEXES));
export const FIRST_AUDIO_SLOT_INDEX = 3;
export const AUDIO_SLOT_COUNT = 3;
export const FIRST_VIDEO_SLOT_INDEX = FIRST_AUDIO_SLOT_INDEX + AUDIO_SLOT_COUNT;
/** Each epoch has its own range of SSRCs. */
export const FIRST_SSRC = 1 << 28;
export const SSRCS_PER_EPOCH = 128;
/** The media stream ID of the beacon's m-line. */
export const BEACON_STREAM_ID = 'beacon';

/** @typedef {'camera' | 'screen'} VideoSource */
/** @typedef {'microphone' | VideoSource} Source */
/** @typedef {Record<Source, boolean>} Publishing */
/** @typedef {Record<'videoMs' | 'stalledMs' | 'audioMs' | 'concealedMs' | 'cpuLimitedMs', number> & {cpuUnmeasured?: boolean}} Playback */
/** @typedef {{publish: boolean, subscribe: boolean, data: boolean, host?: boolean}} Rights */
/** @typedef {keyof Rights} Right */
/** @typedef {Record<string, string>} Attributes */
/**
 * @typedef {'mute' | 'mute-all' | 'remove' | 'end' | 'invite' | 'block' | 'unblock' | 'block-all' | 'unblock-all'
 *   | 'promote' | 'demote' | 'admit' | 'admit-all' | 'raise-hand' | 'lower-hand' | 'lower-all-hands' | 'set-attributes'
 *   | 'set-room-attributes' | 'lock' | 'unlock' | 'enable-waiting-room' | 'disable-waiting-room'
 *   | 'list-audience' | 'start-recording' | 'stop-recording'} CommandAction
 */
/**
 * @typedef {{sequence: number, action: CommandAction, identity?: string, sources?: Partial<Publishing>,
 *   rights?: Partial<Rights>, attributes?: Attributes, revoke?: boolean, query?: AudienceQuery}} Command
 */
/** @typedef {{search?: string, raisedHand?: boolean, after?: number}} AudienceQuery */
/** @typedef {{members: Member[], next?: number}} StoredAudiencePage */
/** @typedef {{count: number, raisedHands?: number}} StoredAudience */
/** @typedef {{after: number, through: number}} VersionRange */
/**
 * @typedef {{sequence: number, enforced: boolean, pending?: string[], token?: string, audience?: StoredAudiencePage,
 *   error?: ServerError}} CommandResult
 */
/**
 * @typedef {{id: number, identity: string, name?: string, publishing: Publishing, host?: boolean, missingRights?: Rights,
 *   waiting?: boolean, audience?: boolean, blockedSources?: Publishing, handVersion?: number, attributes?: Attributes}} Member
 */
/** @typedef {{locked?: boolean, waitingRoom?: boolean, blockedSources?: Publishing, attributes?: Attributes, recordingVersion?: number, recorderStalled?: boolean}} StoredRoomState */
/** @typedef {'requested' | 'timeout' | 'replaced' | 'removed' | 'room-ended' | 'roster-lost' | 'audience'} LeaveReason */
/** @typedef {{version: number, kind: 'join' | 'update' | 'leave', member: Member, reason?: LeaveReason, commandSequence?: number, revoked?: boolean, room?: StoredRoomState}} RosterChange */
/** @typedef {'downlink' | 'sender' | 'no-slot' | 'codec' | 'overload'} PauseReason */
/** @typedef {{memberId: number, source: VideoSource, height: number}} Tile */
/** @typedef {{memberId: number, source: VideoSource, slot: number, fallbackSlot?: number, paused?: PauseReason}} TileState */
/** @typedef {{active: boolean, maxBitrate?: number}} Encoding */
/** @typedef {Record<VideoSource, Encoding[] | null> & {fallback?: Encoding, needsVp8?: boolean}} Encodings */
/**
 * @typedef {{rosterVersion: number, ownerAlive?: boolean, ownerNew?: boolean, storeDown?: boolean,
 *   inputAgeMs?: number}} Heartbeat
 */
/** @typedef {{epoch: number, addresses: string[]}} Standby */
/** @typedef {Standby & {sdp: string}} StandbyOffer */
/** @typedef {{standby?: Standby, secondStandby?: Standby, silenceAddresses?: string[]}} Standbys */
/** @typedef {{sessionId: number, generation: number, epoch: number, sdp: string} & OfferOptions} Offer */
/** @typedef {Standbys & {allowsPassive?: boolean, fragment?: boolean}} OfferOptions */
/** @typedef {{sessionId: number, generation: number, sdp: string}} Answer */
/** @typedef {{sessionId: number, reason: string, keepSession?: boolean}} Rejoin */
/**
 * @typedef {{from?: number, fromIdentity?: string, fromName?: string, index?: number, sequence: number,
 *   firstPending?: number, acceptsRefusal?: boolean, to?: number[], topic?: string, text: string,
 *   reliable?: boolean, query?: boolean, requestId?: string}} Data
 */
/** @typedef {{sequence: number, error: ServerError}} DataRefusal */

/**
 * @typedef {'bad-request' | 'too-large' | 'rate-limited' | 'invalid-token' | 'token-expired' | 'forbidden'
 *   | 'no-capacity' | 'unavailable' | 'left' | 'stale-attempt' | 'not-found' | 'room-locked' | 'no-recorder'} ServerErrorCode
 */

/**
 * @typedef {object} ServerError
 * @property {ServerErrorCode} code
 * @property {string} message
 * @property {boolean} [fatal]
 * @property {number} [retryAfterMs]
 * @property {boolean} [cutOff]
 * @property {number} [commandSequence]
 * @property {boolean} [revoked]
 * @property {LeaveReason} [leaveReason]
 * @property {boolean} [dataGap] The member has missed data messages from before its leave.
 * @property {number} [rosterVersion]
 */

/**
 * @typedef {object} Joined
 * @property {string} room
 * @property {number} memberId
 * @property {Rights} rights
 * @property {string} resumeToken
 * @property {Member[]} [members]
 * @property {StoredRoomState} [roomState] It applies when `members` does.
 * @property {number} rosterVersion
 * @property {StoredAudience} [audience] It applies unless `provisional`.
 * @property {string} [generation] Changes when the cluster's store loses data or is restored.
 * @property {boolean} [reset] The room has lost changes that the client has seen.
 * @property {number} [commonMemberId] After a reset, the IDs up to it name the same members as before.
 * @property {boolean} [provisional] The store has not confirmed the membership.
 * @property {boolean} [confirmation] It only confirms a provisional Joined.
 */

/** @typedef {{dominant: number, active: number[] | null}} Speakers */

/**
 * @typedef {object} ServerMessage
 * @property {Joined} [joined]
 * @property {{changes: RosterChange[] | null, range?: VersionRange, room?: StoredRoomState}} [roster]
 * @property {StoredAudience} [audience]
 * @property {{updateSequence?: number, left?: boolean, rosterVersion: number}} [ack]
 * @property {Offer} [offer]
 * @property {{epoch: number}} [takeover]
 * @property {{epoch: number}} [revoke]
 * @property {Rejoin} [rejoin]
 * @property {{tiles: TileState[] | null, downlinkBitrate: number, demandMet?: boolean, marksScreens?: boolean,
 *   audioDelaysMs?: number[]}} [slots]
 * @property {Speakers} [speakers]
 * @property {Encodings} [encodings]
 * @property {Data} [data]
 * @property {{index: number}} [dataGap]
 * @property {DataRefusal} [dataRefusal]
 * @property {CommandResult} [commandResult]
 * @property {{counts: {kind: string, count: number, from?: number[]}[]}} [reactions]
 * @property {{text: string, last?: boolean}} [fragment]
 * @property {Heartbeat} [heartbeat]
 * @property {ServerError} [error]
 */

/**
 * @typedef {object} ClientMessage
 * @property {{token: string, returnToken?: string, requestId: string, attempt: number, name?: string, publishing: Publishing,
 *   videoSlots?: number, acceptsFragments: boolean, acceptsBeacon: boolean, acceptsFallback?: boolean}} [join]
 * @property {{resumeToken: string, attempt: number, rosterVersion: number, sessionId: number, dataIndex: number,
 *   acceptsFragments: boolean, acceptsBeacon: boolean, acceptsFallback?: boolean}} [resume]
 * @property {Answer} [answer]
 * @property {Rejoin} [rejoin]
 * @property {{sequence: number, publishing: Publishing, requestVersions: Partial<Record<Source, number>>}} [update]
 * @property {{tiles: Tile[], acceptsFallback?: boolean, acceptsParity?: boolean}} [subscribe]
 * @property {Data} [data]
 * @property {Command} [command]
 * @property {{kind: string}} [reaction]
 * @property {{rosterVersion: number, acceptsRange?: boolean}} [sync]
 * @property {{rosterVersion: number, confirmed?: boolean, left?: boolean}} [applied]
 * @property {{token?: string, requestId?: string, resumeToken?: string, commands?: Command[]}} [leave]
 * @property {{ mediaSilent?: boolean, playback?: Playback }} [ping]
 */

/** @typedef {(message: ClientMessage) => void} SendMessage */

/** @param {Partial<Publishing>} [sources] */
export const listSources = (sources) => SOURCES.filter((source) => sources?.[source]);

const BYTES_PER_RATE_UNIT = 2048;

/**
 * Returns what a Data or Subscribe message costs in the gateway's rate limit.
 * @param {number} messageBytes
 */
export function countRateUnits(messageBytes) {
  return 1 + Math.floor(messageBytes / BYTES_PER_RATE_UNIT);
}

/** Appended to the node's ICE username fragment, it marks a check as a report that the client receives no media. */
export const SILENCE_SUFFIX = '+silent';
export const GAP_SUFFIX = '+gap';
