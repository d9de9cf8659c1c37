// The signalling messages and media constants. They mirror the Go packages
// `protocol` and `internal/media/profile`; docs/protocol.md describes them.

export const SIGNALLING_PATH = '/v1/signal';
export const SUBPROTOCOLS = { plain: 'steadycall', earlyJoin: 'steadycall.early-join' };
export const PROTOCOL_VERSION = 2;
export const MAX_MESSAGE_BYTES = 64 << 10;
export const MAX_DATA_BYTES = 32 << 10;
export const MAX_TOPIC_BYTES = 128;
export const MAX_RECIPIENT_COUNT = 1000;

/** The m-line index of each uplink. */
export const UPLINK_INDEXES = { microphone: 0, camera: 1, screen: 2 };
export const FIRST_AUDIO_SLOT_INDEX = 3;
export const AUDIO_SLOT_COUNT = 3;
export const FIRST_VIDEO_SLOT_INDEX = FIRST_AUDIO_SLOT_INDEX + AUDIO_SLOT_COUNT;
export const SSRCS_PER_EPOCH = 128;

/** @typedef {'camera' | 'screen'} VideoSource */
/** @typedef {'microphone' | VideoSource} Source */
/** @typedef {Record<Source, boolean> & {screenAudio?: boolean}} Publishing */
/** @typedef {{publish: boolean, subscribe: boolean, data: boolean, host: boolean}} Rights */
/** @typedef {keyof Rights} Right */
/** @typedef {{id: number, publishing: Publishing}} MemberPublishing */
/**
 * @typedef {MemberPublishing & {identity: string, name?: string, rights: Rights, raisedHandVersion?: number}} Member
 */
/** @typedef {'requested' | 'timeout' | 'replaced' | 'removed' | 'room-ended'} LeaveReason */
/**
 * @typedef {{version: number, kind: 'join' | 'update' | 'leave', member: Member, reason?: LeaveReason,
 *   muted?: Publishing, rightsChanged?: boolean}} RosterChange
 */
/**
 * @typedef {{sequence: number, action: string, memberId?: number, rights?: Partial<Rights>,
 *   sources?: Partial<Publishing>}} Command
 */
/** @typedef {'downlink' | 'sender' | 'no-slot' | 'codec' | 'overload'} PauseReason */
/** @typedef {{memberId: number, source: VideoSource, height: number}} Tile */
/**
 * @typedef {{memberId: number, source: VideoSource, slot: number, fallbackSlot?: number,
 *   paused?: PauseReason}} TileState
 */
/** @typedef {{active: boolean, maxBitrate?: number}} Encoding */
/** @typedef {Record<VideoSource, Encoding[] | null> & {fallback?: Encoding, needsVp8?: boolean}} Encodings */
/** @typedef {{epoch: number, sdp: string, addresses: string[]}} StandbyOffer */
/** @typedef {{epoch: number, ssrcOffset: number, addresses: string[]}} SecondStandby */
/** @typedef {{standby?: StandbyOffer, secondStandby?: SecondStandby}} Standbys */
/** @typedef {{sessionId: number, generation: number, epoch: number, sdp: string} & OfferOptions} Offer */
/** @typedef {Standbys & {allowsPassive?: boolean, allowsPartial?: boolean, fragment?: boolean}} OfferOptions */
/** @typedef {{sessionId: number, generation: number, sdp: string}} Answer */
/** @typedef {{sessionId: number, reason: string, keepSession?: boolean}} Rejoin */
/** @typedef {{from?: number, index?: number, sequence: number, to?: number[], topic?: string, text: string}} Data */

/**
 * @typedef {'bad-request' | 'too-large' | 'rate-limited' | 'invalid-token' | 'token-expired' | 'forbidden'
 *   | 'not-found' | 'no-capacity' | 'unavailable' | 'left' | 'stale-attempt'} ServerErrorCode
 */

/**
 * @typedef {object} ServerError
 * @property {ServerErrorCode} code
 * @property {string} message
 * @property {boolean} [fatal]
 * @property {number} [retryAfterMs]
 * @property {LeaveReason} [leaveReason]
 * @property {number} [dataSequence]
 * @property {number} [commandSequence]
 */

/**
 * @typedef {object} Joined
 * @property {string} room
 * @property {number} memberId
 * @property {Rights} rights
 * @property {string} resumeToken
 * @property {number} [qualityIntervalMs]
 * @property {Member[]} [members]
 * @property {MemberPublishing[]} [provisional]
 * @property {number} rosterVersion
 */

/** @typedef {{dominant: number, active: number[] | null}} Speakers */

/**
 * @typedef {object} ServerMessage
 * @property {Joined} [joined]
 * @property {{changes: RosterChange[] | null}} [roster]
 * @property {{members: MemberPublishing[] | null}} [provisional]
 * @property {{updateSequence?: number, commandSequence?: number, left?: boolean, rosterVersion: number}} [ack]
 * @property {Offer} [offer]
 * @property {{epoch: number}} [takeover]
 * @property {{epoch: number}} [revoke]
 * @property {Rejoin} [rejoin]
 * @property {{tiles: TileState[] | null, downlinkBitrate: number, downlinkSlow?: boolean}} [slots]
 * @property {Speakers} [speakers]
 * @property {Encodings} [encodings]
 * @property {Data} [data]
 * @property {{index: number}} [dataGap]
 * @property {{rosterVersion: number, ownerAlive?: boolean}} [heartbeat]
 * @property {ServerError} [error]
 */

/**
 * @typedef {Record<'joinMs' | 'videoMs' | 'stalledMs' | 'audioMs' | 'concealedMs' | 'cpuLimitedMs' | 'rttMs', number>}
 *   ClientQuality
 */

/**
 * @typedef {object} ClientMessage
 * @property {ClientQuality} [quality]
 * @property {{token: string, requestId: string, attempt: number, name?: string, publishing: Publishing,
 *   protocolVersion?: number, videoSlots?: number}} [join]
 * @property {{resumeToken: string, attempt: number, rosterVersion: number, sessionId: number, dataIndex: number}} [resume]
 * @property {Answer} [answer]
 * @property {Rejoin} [rejoin]
 * @property {{sequence: number, publishing: Publishing, rosterVersion: number}} [update]
 * @property {Command} [command]
 * @property {{tiles: Tile[], acceptParity?: boolean}} [subscribe]
 * @property {Data} [data]
 * @property {{rosterVersion: number}} [sync]
 * @property {{}} [leave]
 * @property {{ mediaSilent?: boolean }} [ping]
 */

/** @typedef {(message: ClientMessage) => void} SendMessage */
