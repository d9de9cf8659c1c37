/** @import { DisconnectReason } from './events.js' */
/** @import { Command } from './protocol.js' */
/** @import { ClientMessage, Data, Joined, Publishing, RosterChange, ServerError, ServerMessage } from './protocol.js' */
import { DataExchange } from './data.js';
import { SteadycallError } from './errors.js';
import { PROTOCOL_VERSION } from './protocol.js';
import { RequestQueue } from './requests.js';
import { RosterSequencer } from './roster.js';
import { Signalling } from './signalling.js';

/** In the gateway's rate units. */
const COMMAND_COST = 10;

/**
 * @typedef {object} MembershipHandler
 * @property {() => Publishing} getPublishing
 * @property {() => {sessionId: number, mediaSilent: boolean}} getSessionState
 * @property {(joined: Joined) => void} handleJoined
 * @property {(change: RosterChange) => void} handleRosterChange A change of another member.
 * @property {(change: RosterChange) => void} handleOwnUpdate An update of this member.
 * @property {(data: Data) => void} handleData Receives each message once, also those of this member.
 * @property {(error: SteadycallError) => void} handleError Receives the refusals that reject no promise.
 * @property {(message: ServerMessage) => void} handleMessage Receives every message.
 * @property {(cause: SteadycallError) => void} handleInterruption
 * @property {(reason: DisconnectReason, error: SteadycallError) => void} handleEnd The member is out of the room.
 */

/** One roster entry, from Join to Leave. It repeats every unacknowledged request on each new connection. */
export class Membership {
  memberId = 0;
  resumeToken = '';
  /** Whether a Join has been sent and not refused, so that a roster entry may exist. */
  mayHaveJoined = false;
  /** @type {(message: ClientMessage) => void} */
  send = (message) => this.signalling.send(message);
  signalling;
  #requests = new RequestQueue(this.send);
  data = new DataExchange(this.#requests);
  #roster = new RosterSequencer(this.send, (change) => this.#handleRosterChange(change));
  #handler;
  #updateSequence = 0;
  #acknowledgedSequence = 0;
  #commandSequence = 0;
  #dataIndex = 0;
  #isLeaving = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #resendTimer;

  /**
   * @param {string[]} gatewayUrls
   * @param {{token: string, name?: string, videoSlots?: number}} request
   * @param {MembershipHandler} handler
   */
  constructor(gatewayUrls, request, handler) {
    this.#handler = handler;
    const requestId = crypto.getRandomValues(new Uint32Array(4)).join('-');
    this.signalling = new Signalling(gatewayUrls, {
      createFirstMessage: (attempt) => {
        this.mayHaveJoined = true;
        if (this.resumeToken) return this.#createResume(attempt);
        return {
          join: {
            ...request,
            protocolVersion: PROTOCOL_VERSION,
            requestId,
            attempt,
            publishing: handler.getPublishing(),
          },
        };
      },
      handleMessage: (message) => this.#handleMessage(message),
      handleInterruption: (cause) => {
        if ((cause.code === 'no-capacity' && !this.memberId) || !this.signalling.hasOpened) this.mayHaveJoined = false;
        handler.handleInterruption(cause);
      },
      handleRefusal: (error) => this.#handleRefusal(error),
    });
  }

  /** Announces a change of the handler's Publishing. Sources that change together share one Update. */
  updatePublishing() {
    const sequence = ++this.#updateSequence;
    queueMicrotask(() => sequence === this.#updateSequence && this.#sendUpdate());
  }

  /**
   * Resolves when the command is committed.
   * @param {Omit<Command, 'sequence'>} command
   */
  sendCommand(command) {
    return this.#requests.addRequest('command', { ...command, sequence: ++this.#commandSequence }, COMMAND_COST);
  }

  /** A join in flight is completed first, so that it cannot leave an entry behind. */
  requestLeave() {
    this.#isLeaving = true;
    this.send({ leave: {} });
  }

  close() {
    clearTimeout(this.#resendTimer);
    this.signalling.close();
    this.#requests.rejectPending(
      new SteadycallError('disconnected', 'the room disconnected before the request was acknowledged'),
    );
  }

  /** @param {number} attempt */
  #createResume(attempt) {
    return {
      resume: {
        resumeToken: this.resumeToken,
        attempt,
        rosterVersion: this.#roster.version,
        ...this.#handler.getSessionState(),
        dataIndex: this.#dataIndex,
      },
    };
  }

  /** @param {ServerMessage} message */
  #handleMessage(message) {
    const { joined, roster, heartbeat, ack, data, dataGap, error } = message;
    if (joined) this.#handleJoined(joined);
    this.#handler.handleMessage(message);
    if (roster) this.#roster.handleChanges(roster.changes ?? []);
    if (heartbeat && this.memberId) this.#roster.handleHeartbeat(heartbeat.rosterVersion);
    this.#dataIndex = Math.max(this.#dataIndex, (data ?? dataGap)?.index ?? 0);
    if (data) this.#handleData(data);
    this.#acknowledgedSequence = Math.max(this.#acknowledgedSequence, ack?.updateSequence ?? 0);
    if (ack) this.#requests.finishRequest('command', ack.commandSequence);
    if (ack?.left) this.#endWithLeave('requested');
    if (error) this.#handleError(error);
  }

  /** @param {ServerError} error */
  #handleError(error) {
    const refusal = new SteadycallError(error.code, error.message);
    if (error.commandSequence) this.#requests.finishRequest('command', error.commandSequence, refusal);
    else if (error.dataSequence) this.#requests.finishRequest('data', error.dataSequence, refusal);
    else this.#handler.handleError(refusal);
    if (error.retryAfterMs) {
      clearTimeout(this.#resendTimer);
      this.#resendTimer = setTimeout(() => this.#resendRequests(), error.retryAfterMs);
    }
  }

  /** @param {Joined} joined */
  #handleJoined(joined) {
    // A repeated Joined can carry a roster that is older than the delivered changes.
    const members = joined.rosterVersion > this.#roster.version ? joined.members : undefined;
    this.memberId = joined.memberId;
    this.resumeToken = joined.resumeToken;
    if (members) this.#roster.version = joined.rosterVersion;
    if (!this.#isLeaving) this.#handler.handleJoined({ ...joined, members });
    this.#resendRequests();
  }

  /** @param {RosterChange} change */
  #handleRosterChange(change) {
    if (change.member.id !== this.memberId) this.#handler.handleRosterChange(change);
    else if (change.kind === 'leave') this.#endWithLeave(change.reason ?? 'requested');
    else this.#handler.handleOwnUpdate(change);
  }

  /** @param {Data} data */
  #handleData(data) {
    const isFirstDelivery =
      data.from === this.memberId
        ? this.#requests.finishRequest('data', data.sequence)
        : this.data.acceptDelivery(data.from ?? 0, data.sequence);
    if (isFirstDelivery) this.#handler.handleData(data);
  }

  /** @param {ServerError} error */
  #handleRefusal({ code, message, leaveReason }) {
    this.#handler.handleEnd(leaveReason ?? code, new SteadycallError(code, message));
  }

  /** @param {DisconnectReason} reason */
  #endWithLeave(reason) {
    this.#handler.handleEnd(reason, new SteadycallError('left', `the member left the room: ${reason}`));
  }

  #sendUpdate() {
    const publishing = this.#handler.getPublishing();
    this.send({ update: { sequence: this.#updateSequence, publishing, rosterVersion: this.#roster.version } });
  }

  #resendRequests() {
    if (this.#acknowledgedSequence < this.#updateSequence) this.#sendUpdate();
    this.#requests.resendPending();
    if (this.#isLeaving) this.requestLeave();
  }
}
