/** @import { DisconnectReason, RosterStatus } from './events.js' */
/** @import { ClientMessage, Data, Joined, Publishing, RosterChange, ServerError, ServerMessage, Source, StoredAudience, StoredRoomState } from './protocol.js' */
import { CommandSender } from './commands.js';
import { DataExchange } from './data.js';
import { SteadycallError } from './errors.js';
import { SOURCES } from './protocol.js';
import { PublishingAnnouncer } from './publishing.js';
import { RosterSequencer } from './roster.js';
import { Signalling, shuffleLaterUrls } from './signalling.js';
import { SUPPORTS_FALLBACK } from './video-frames.js';

/** Every Join and Resume declares these. */
const CAPABILITIES = { acceptsFragments: true, acceptsBeacon: true, acceptsFallback: SUPPORTS_FALLBACK };

/**
 * @typedef {object} MembershipHandler
 * @property {() => Publishing} getPublishing
 * @property {() => {sessionId: number, mediaSilent: boolean}} getSessionState
 * @property {(joined: Joined) => void} handleJoined
 * @property {(change: RosterChange) => void} handleRosterChange A change of another member.
 * @property {(change: RosterChange) => void} [handleOwnUpdate] Precedes its handleServerUpdate.
 * @property {(room: StoredRoomState) => void} [handleRoomState] The state from a change of another member of the audience.
 * @property {(audience: StoredAudience) => void} [handleAudience]
 * @property {(mutedSources: Source[]) => void} handleServerUpdate An administrator has turned these sources off.
 * @property {(data: Data) => void} handleData
 * @property {(message: ServerMessage) => void} handleMessage Receives every message.
 * @property {(status: RosterStatus) => void} [handleStatus] Follows each message and each change of the Publishing.
 * @property {(cause: SteadycallError) => void} handleInterruption
 * @property {(reason: DisconnectReason, error: SteadycallError) => void} handleEnd The member is out of the room.
 */

/** One roster entry, from Join to Leave. It repeats every unacknowledged request on each new connection. */
export class Membership {
  /** Whether the end of the meeting has revoked its tokens. */
  isTokenRevoked = false;
  memberId = 0;
  /** Whether a Join has been sent and not refused, so that a roster entry may exist. */
  mayHaveJoined = false;
  /** @type {(message: ClientMessage) => void} */
  send = (message) => this.signalling.send(message);
  signalling;
  data = new DataExchange(this.send);
  commands = new CommandSender(
    this.send,
    () => this.data.waitForPending(),
    () => this.#isLeaving && this.requestLeave(),
  );
  #roster = new RosterSequencer(this.send, (change) => this.#handleRosterChange(change));
  #handler;
  #cancellation;
  #resumeToken = '';
  #isProvisional = false;
  #isStoreDown = false;
  #announcer;
  /**
   * What the roster shows for this member.
   * @type {Publishing | undefined}
   */
  #committedPublishing;
  /** That of a Joined, or of a change of this member, that no Applied has covered, or 0. */
  #unappliedVersion = 0;
  #dataIndex = 0;
  #isLeaving = false;
  #isUnloading = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #resendTimer;

  /**
   * @param {string[]} gatewayUrls
   * @param {{token: string, name?: string, videoSlots?: number, returnToken?: string}} request
   * @param {MembershipHandler} handler
   */
  constructor(gatewayUrls, request, handler) {
    this.#handler = handler;
    this.#announcer = new PublishingAnnouncer(this.send, handler.getPublishing());
    const requestId = crypto.getRandomValues(new Uint32Array(4)).join('-');
    this.#cancellation = { token: request.token, requestId };
    this.signalling = new Signalling(shuffleLaterUrls(gatewayUrls), {
      createFirstMessage: (attempt) => {
        this.mayHaveJoined = true;
        if (this.#resumeToken) return this.#createResume(attempt);
        // A further Join could replace the member of a later connect().
        if (this.#isLeaving) return { leave: this.#cancellation };
        return {
          join: { ...request, requestId, attempt, publishing: handler.getPublishing(), ...CAPABILITIES },
        };
      },
      handleMessage: (message) => this.#handleMessage(message),
      handleInterruption: (cause) => {
        if (cause.code === 'no-capacity' && !this.memberId) this.mayHaveJoined = false;
        handler.handleInterruption(cause);
      },
      handleRefusal: (error) => {
        this.mayHaveJoined = false;
        this.#handleRefusal(error);
      },
    });
  }

  /** Announces a change of the handler's Publishing. */
  updatePublishing() {
    if (!this.#isLeaving) this.#announcer.setPublishing(this.#handler.getPublishing());
    this.#reportStatus();
  }

  /**
   * Records that the application has asked for a source, which overrides the mutes that this client has received.
   * @param {Source} source
   */
  recordSourceRequest(source) {
    this.#announcer.recordRequest(source, this.#roster.version);
  }

  get resumeToken() {
    return this.#resumeToken;
  }

  get isLeaving() {
    return this.#isLeaving;
  }

  /**
   * A join in flight is completed first, so that it cannot leave an entry behind. So are the data
   * messages, since the leave could reach a new owner ahead of their repeats, and the commands, which it could overtake.
   */
  requestLeave() {
    this.#isLeaving = true;
    if (this.#isUnloading) this.#sendLastLeave();
    else if (this.data.pendingCount === 0 && this.commands.pendingCommands.length === 0) this.send({ leave: {} });
  }

  /** @param {boolean} isUnloading Whether the client is about to stop, so that a leave cannot wait. */
  setUnloading(isUnloading) {
    this.#isUnloading = isUnloading;
    if (this.#isLeaving && isUnloading && this.mayHaveJoined) this.#sendLastLeave();
  }

  /** Sends a leave that needs no answer and no connection. The server first runs the commands that it carries. */
  #sendLastLeave() {
    this.signalling.cancelJoin();
    const { pendingCommands: commands } = this.commands;
    this.signalling.sendLastLeave(
      this.#resumeToken ? { resumeToken: this.#resumeToken, commands } : this.#cancellation,
    );
  }

  close() {
    this.#isLeaving = true;
    clearTimeout(this.#resendTimer);
    this.#announcer.close();
    this.signalling.cancelJoin();
    if (this.mayHaveJoined) this.signalling.cancelEarlierJoin();
    this.mayHaveJoined = false;
    this.signalling.close();
    this.data.rejectPending(
      new SteadycallError('disconnected', 'the room disconnected before the message was acknowledged'),
    );
  }

  /** @param {number} attempt */
  #createResume(attempt) {
    return {
      resume: {
        resumeToken: this.#resumeToken,
        attempt,
        rosterVersion: this.#roster.version,
        ...this.#handler.getSessionState(),
        dataIndex: this.#dataIndex,
        ...CAPABILITIES,
      },
    };
  }

  /** @param {ServerMessage} message */
  #handleMessage(message) {
    const { joined, roster, heartbeat, ack, data, dataGap, dataRefusal, error } = message;
    if (joined) this.#isProvisional = Boolean(joined.provisional);
    // A provisional Joined may carry a token that is older than the client's.
    if (joined && !joined.provisional) this.#resumeToken = joined.resumeToken;
    if (joined) this.commands.handleJoined(!joined.provisional);
    const audience = joined && !joined.provisional ? (joined.audience ?? { count: 0 }) : message.audience;
    if (audience) this.#handler.handleAudience?.(audience);
    if (message.commandResult) this.commands.handleResult(message.commandResult);
    if (joined?.confirmation) {
      this.data.queryPending();
      this.#sendApplied(true);
      return this.#reportStatus();
    }
    if (joined) this.#handleJoined(joined);
    this.#handler.handleMessage(message);
    // A gateway that has lost the owner does not know whether that reaches the store.
    if (heartbeat?.ownerAlive || heartbeat?.ownerNew) this.#isStoreDown = Boolean(heartbeat.storeDown);
    if (roster && this.#roster.handleChanges(roster.changes ?? [], roster.range)) {
      if (roster.room) this.#handler.handleRoomState?.(roster.room);
      this.#applyMutes();
    }
    if (heartbeat && this.memberId) this.#roster.handleHeartbeat(heartbeat.rosterVersion);
    if (heartbeat && this.data.isUplinkStalled(heartbeat.inputAgeMs ?? 0)) this.signalling.dialIfDue();
    if (data) this.#handleData(data);
    if (dataGap) {
      this.#dataIndex = dataGap.index;
      this.data.handleGap(dataGap.index ?? 0);
    }
    if (dataRefusal) this.data.handleRefusal(dataRefusal);
    if (dataRefusal && this.#isLeaving) this.requestLeave();
    if (ack?.updateSequence) this.#announcer.handleAck(ack.updateSequence, ack.rosterVersion);
    if (ack) this.#applyMutes();
    if ((roster || ack) && this.#unappliedVersion > 0) this.#sendApplied(false);
    if (ack?.left) this.#endWithLeave('requested');
    if (error?.retryAfterMs) {
      clearTimeout(this.#resendTimer);
      this.#resendTimer = setTimeout(() => this.#resendRequests(), error.retryAfterMs);
    }
    this.#reportStatus();
  }

  #reportStatus() {
    const committed = this.#committedPublishing;
    if (!committed || this.#isLeaving) return;
    const publishing = this.#handler.getPublishing();
    this.#handler.handleStatus?.({
      isMembershipConfirmed: !this.#isProvisional,
      isStoreAvailable: !this.#isStoreDown,
      pendingSources: SOURCES.filter((source) => !committed[source] !== !publishing[source]),
    });
  }

  /** @param {Joined} joined */
  #handleJoined(joined) {
    // A repeated Joined can carry a roster that is older than the delivered changes.
    const members = joined.reset || joined.rosterVersion > this.#roster.version ? joined.members : undefined;
    this.data.setRight(Boolean(joined.rights?.data), !this.memberId);
    this.memberId = joined.memberId;
    this.#unappliedVersion = joined.rosterVersion;
    if (members) this.#roster.version = joined.rosterVersion;
    if (!this.#isLeaving) this.#handler.handleJoined({ ...joined, members });
    if (members) this.#committedPublishing = members.find(({ id }) => id === this.memberId)?.publishing;
    if (joined.reset && this.#committedPublishing) {
      this.#announcer.restorePublishing(this.#committedPublishing, joined.rosterVersion);
      this.data.forgetSenders(joined);
    }
    this.#applyMutes();
    if (!joined.provisional) this.#sendApplied(true);
    if (!this.#isLeaving) this.#announcer.scheduleRepetition();
    this.#resendRequests();
  }

  /** @param {RosterChange} change */
  #handleRosterChange(change) {
    if (change.member.id !== this.memberId) this.#handler.handleRosterChange(change);
    else this.#handleOwnChange(change);
    this.#applyMutes();
  }

  /** @param {RosterChange} change */
  #handleOwnChange(change) {
    const { version, kind, member, reason = 'requested' } = change;
    if (kind === 'leave') {
      this.signalling.acknowledgeLeave(version);
      this.commands.handleLeave(change.commandSequence);
      this.isTokenRevoked = Boolean(change.revoked);
      this.#endWithLeave(reason);
    } else {
      this.#committedPublishing = member.publishing;
      this.#unappliedVersion = version;
      this.#handler.handleOwnUpdate?.(change);
    }
  }

  /** @param {boolean} followsJoined Whether to send it although it does not reach `#unappliedVersion`. */
  #sendApplied(followsJoined) {
    if (!this.#committedPublishing) return;
    const rosterVersion = this.#announcer.getAppliedVersion(this.#committedPublishing, this.#roster.version);
    const isComplete = rosterVersion >= this.#unappliedVersion;
    if (isComplete) this.#unappliedVersion = 0;
    if (isComplete || followsJoined) this.send({ applied: { rosterVersion, confirmed: !this.#isProvisional } });
  }

  #applyMutes() {
    if (!this.#committedPublishing || this.#isLeaving) return;
    const mutedSources = this.#announcer.takeMutedSources(this.#committedPublishing, this.#roster.version);
    if (mutedSources.length > 0) this.#handler.handleServerUpdate(mutedSources);
  }

  /** @param {Data} data */
  #handleData(data) {
    this.#dataIndex = data.index ?? this.#dataIndex;
    if (data.from === this.memberId) return this.#handleEcho(data);
    this.signalling.recordDataProgress(data.text?.length ?? 0);
    if (data.reliable === false || this.data.acceptDelivery(data.from ?? 0, data.sequence, data.index, data.requestId))
      this.#handler.handleData(data);
  }

  /** @param {Data} echo */
  #handleEcho(echo) {
    this.signalling.recordDataProgress(this.data.handleEcho(echo));
    if (this.#isLeaving) this.requestLeave();
  }

  /** @param {ServerError} error */
  #handleRefusal({ code, message, leaveReason, commandSequence, revoked, dataGap }) {
    if (dataGap) this.#handler.handleMessage({ dataGap: { index: this.#dataIndex } });
    this.commands.handleLeave(commandSequence);
    this.isTokenRevoked = Boolean(revoked);
    this.#handler.handleEnd(leaveReason ?? code, new SteadycallError(code, message));
  }

  /** @param {DisconnectReason} reason */
  #endWithLeave(reason) {
    this.#handler.handleEnd(reason, new SteadycallError('left', `the member left the room: ${reason}`));
  }

  #resendRequests() {
    this.#announcer.sendPending();
    this.data.resendPending();
    if (this.#isLeaving) this.requestLeave();
  }
}
