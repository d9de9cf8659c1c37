/** @import { Data, DataRefusal, SendMessage } from './protocol.js' */
import { SteadycallError } from './errors.js';
import {
  countRateUnits,
  MAX_DATA_BYTES,
  MAX_MESSAGE_BYTES,
  MAX_RECIPIENT_COUNT,
  MAX_TOPIC_BYTES,
  MAX_UNRELIABLE_DATA_BYTES,
} from './protocol.js';

/** Data takes 30 of the gateway's 50 rate units a second, and half of its burst. Other messages need the rest. */
const UNIT_INTERVAL_MS = 1000 / 30;
const BURST_UNITS = 100;
/**
 * A message waits while this much text has no echo. Every other request queues behind that on a slow uplink.
 * A larger window keeps the rate of a backlog over a longer round trip.
 */
const WINDOW_BYTES = 24 << 10;
/** A message of up to SHORT_TEXT_BYTES may take this long to reach the gateway before the client dials another. */
const UPLINK_TIMEOUT_MS = 2000;
const SHORT_TEXT_BYTES = 4 << 10;
/** This exceeds the messages that the server API can send during the servers' retention. */
const MAX_SERVER_REQUEST_COUNT = 4096;

/** @param {string} text */
export const countBytes = (text) => new TextEncoder().encode(text).length;

/**
 * The server would refuse the message, and then every later one for the gap in the sequence.
 * @param {string} quantity
 * @param {number} value
 * @param {number} limit
 */
export function checkLimit(quantity, value, limit) {
  if (value > limit) throw new SteadycallError('too-large', `${quantity} is ${value}; the limit is ${limit}`);
}

/**
 * The server would refuse another type, and replace half of a surrogate pair.
 * @param {string} name
 * @param {unknown} value
 */
export function checkText(name, value) {
  if (typeof value !== 'string')
    throw new SteadycallError('bad-request', `${name} is of type ${typeof value}, expected a string`);
  if (!value.isWellFormed())
    throw new SteadycallError('bad-request', `${name} contains half of a surrogate pair; split it between characters`);
}

/**
 * Returns what a valid message costs in the rate limit.
 * @param {Data} data
 * @param {number} maxTextBytes
 */
function validateData(data, maxTextBytes) {
  checkText('text', data.text);
  checkText('topic', data.topic ?? '');
  const messageBytes = countBytes(JSON.stringify({ data }));
  checkLimit('the byte count of text', countBytes(data.text), maxTextBytes);
  checkLimit('the byte count of topic', countBytes(data.topic ?? ''), MAX_TOPIC_BYTES);
  checkLimit('the length of to', data.to?.length ?? 0, MAX_RECIPIENT_COUNT);
  checkLimit('the byte count of the encoded message', messageBytes, MAX_MESSAGE_BYTES);
  return countRateUnits(messageBytes);
}

/**
 * Returns the member IDs of the `to` option of sendData.
 * @param {{id: number}[]} to
 */
export function getRecipientIds(to) {
  if (!Array.isArray(to)) throw new SteadycallError('bad-request', 'to is not an array of participants');
  return Array.from(to, (participant, index) => {
    const id = participant?.id;
    if (Number.isInteger(id) && id > 0 && id < 2 ** 32) return id;
    throw new SteadycallError('bad-request', `to[${index}] is not a participant, such as one of remoteParticipants`);
  });
}

/** Sends data messages until the server echoes them, and filters repeated deliveries. */
export class DataExchange {
  /** Is called for each message that the server acknowledges. */
  handleProgress = () => {};
  #send;
  #nextSequence = 1;
  #lastSentSequence = 0;
  /** The highest sequence that has been transmitted on any connection. */
  #maxSentSequence = 0;
  /** The sequence that was transmitted exactly once, with acceptsRefusal, or 0. */
  #refusableSequence = 0;
  /** When the rate limit's token bucket will be full again. */
  #refillTime = 0;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #pacingTimer;
  /**
   * sendTime is that of the latest transmission.
   * @type {Map<number, {data: Data, cost: number, byteCount: number, sendTime: number, resolve: () => void,
   *   reject: (error: Error) => void, echo?: Promise<void>}>}
   */
  #pendingBySequence = new Map();
  /** @type {Map<number, number>} */
  #lastSequenceBySender = new Map();
  /**
   * The index of the latest message of the server API, whose sequence can restart after a loss of the store.
   * A resume replays what has arrived on the earlier connection since it was sent.
   */
  #lastServerIndex = 0;
  /**
   * The request IDs of the latest such messages. One from before the latest gap or reset can get a second index.
   * Otherwise an ID repeats only with an expired idempotency key.
   * @type {Set<string>}
   */
  #serverRequestIds = new Set();
  /** @type {Set<string>} */
  #suspectRequestIds = new Set();
  /** @type {string | undefined} */
  #resetGeneration;
  #hasRight = true;

  /** @param {SendMessage} send */
  constructor(send) {
    this.#send = send;
  }

  /**
   * Resolves when the server has echoed the message.
   * @param {Omit<Data, 'sequence'>} content
   * @returns {Promise<void>}
   */
  sendData(content) {
    // This firstPending is the longest that a later transmission can have.
    const data = { ...content, sequence: this.#nextSequence, firstPending: this.#nextSequence };
    const cost = validateData({ ...data, acceptsRefusal: true }, MAX_DATA_BYTES);
    this.#nextSequence++;
    /** @type {Promise<void>} */
    const echo = new Promise((resolve, reject) => {
      this.#pendingBySequence.set(data.sequence, {
        data,
        cost,
        byteCount: countBytes(data.text),
        sendTime: Infinity,
        resolve,
        reject,
      });
      this.#sendQueued();
    });
    const pending = this.#pendingBySequence.get(data.sequence);
    if (pending) pending.echo = echo;
    return echo;
  }

  /** Resolves once each message that is pending now has its echo or has failed. Without any, it returns nothing. */
  waitForPending() {
    const echoes = Array.from(this.#pendingBySequence.values(), ({ echo }) => echo);
    return echoes.length > 0 ? Promise.allSettled(echoes) : undefined;
  }

  /**
   * Drops the message once half of the burst is used, which leaves the other half to reliable messages.
   * @param {Omit<Data, 'sequence'>} content
   */
  sendUnreliable(content) {
    const data = { ...content, sequence: 0, reliable: false };
    const cost = validateData(data, MAX_UNRELIABLE_DATA_BYTES);
    const now = performance.now();
    if (this.#refillTime - now > (BURST_UNITS / 2) * UNIT_INTERVAL_MS) return;
    this.#refillTime = Math.max(this.#refillTime, now) + cost * UNIT_INTERVAL_MS;
    this.#send({ data });
  }

  /** The number of messages without an echo. */
  get pendingCount() {
    return this.#pendingBySequence.size;
  }

  /**
   * Without the right, only the messages that have reached no server fail at once.
   * @param {boolean} hasRight Whether the member may send.
   * @param {boolean} isFirstJoined Nothing is transmitted before it.
   */
  setRight(hasRight, isFirstJoined) {
    this.#hasRight = hasRight;
    if (hasRight) return;
    if (isFirstJoined) this.#maxSentSequence = 0;
    for (const [sequence, { reject }] of this.#pendingBySequence) {
      if (sequence <= this.#maxSentSequence) continue;
      reject(new SteadycallError('forbidden', 'the member does not have the data right'));
      this.#pendingBySequence.delete(sequence);
    }
    // The server accepts no gap after a message that is still pending.
    this.#nextSequence = this.#maxSentSequence + 1;
  }

  /** Asks which of the transmitted messages the server had accepted before the member lost the data right. */
  queryPending() {
    if (!this.#hasRight && this.pendingCount > 0)
      this.#send({ data: { sequence: this.#maxSentSequence, text: '', query: true } });
  }

  /**
   * TCP can back off for many seconds in one direction, while heartbeats still arrive. A missing echo alone does not
   * show that, since the message may wait for the store.
   * @param {number} inputAgeMs That of a heartbeat.
   */
  isUplinkStalled(inputAgeMs) {
    const [first] = this.#pendingBySequence.values();
    if (!first || first.data.sequence > this.#lastSentSequence || first.byteCount > SHORT_TEXT_BYTES) return false;
    const ageMs = performance.now() - first.sendTime;
    return ageMs >= UPLINK_TIMEOUT_MS && inputAgeMs > ageMs;
  }

  resendPending() {
    this.#lastSentSequence = 0;
    this.queryPending();
    this.#sendQueued();
  }

  /** Sends the unsent messages in order, as fast as the rate limit allows. */
  #sendQueued() {
    clearTimeout(this.#pacingTimer);
    const [firstPending] = this.#pendingBySequence.keys();
    let unacknowledgedBytes = 0;
    for (const pending of this.#pendingBySequence.values()) {
      const { data, cost, byteCount } = pending;
      if (!this.#hasRight || unacknowledgedBytes >= WINDOW_BYTES) return;
      unacknowledgedBytes += byteCount;
      if (data.sequence <= this.#lastSentSequence) continue;
      const now = performance.now();
      const delayMs = this.#refillTime - now - BURST_UNITS * UNIT_INTERVAL_MS;
      if (delayMs > 0) {
        this.#pacingTimer = setTimeout(() => this.#sendQueued(), delayMs);
        return;
      }
      this.#refillTime = Math.max(this.#refillTime, now) + cost * UNIT_INTERVAL_MS;
      this.#lastSentSequence = data.sequence;
      pending.sendTime = now;
      if (data.sequence === firstPending)
        this.#refusableSequence = data.sequence > this.#maxSentSequence ? data.sequence : 0;
      this.#maxSentSequence = Math.max(this.#maxSentSequence, data.sequence);
      const acceptsRefusal = data.sequence === this.#refusableSequence;
      this.#send({ data: { ...data, firstPending, ...(acceptsRefusal && { acceptsRefusal }) } });
    }
  }

  /**
   * Rejects a message that has exceeded the room's limit, unless it has been repeated and may still be accepted.
   * @param {DataRefusal} refusal
   */
  handleRefusal({ sequence, error }) {
    if (error.code === 'forbidden') {
      // This answers a query.
      this.handleEcho({ sequence: sequence - 1, text: '' });
      this.rejectPending(new SteadycallError(error.code, error.message));
      return this.handleProgress();
    }
    const pending = this.#pendingBySequence.get(sequence);
    if (!pending || sequence !== this.#refusableSequence) return;
    this.#pendingBySequence.delete(sequence);
    pending.reject(new SteadycallError(error.code, error.message));
    // The server has dropped the later messages, which followed a gap.
    this.resendPending();
    this.handleProgress();
  }

  /**
   * Returns the total text length of the acknowledged messages.
   * @param {Data} echo It also acknowledges the messages before it.
   */
  handleEcho(echo) {
    let textLength = 0;
    for (const [sequence, { data, resolve }] of this.#pendingBySequence) {
      if (sequence > echo.sequence) break;
      textLength += data.text.length;
      resolve();
      this.#pendingBySequence.delete(sequence);
      this.handleProgress();
    }
    this.#sendQueued();
    return textLength;
  }

  /**
   * Records a message of another sender, and returns whether this is its first delivery.
   * @param {number} senderId It is 0 for the server API.
   * @param {number} sequence
   * @param {number} [index]
   * @param {string} [requestId]
   */
  acceptDelivery(senderId, sequence, index = 0, requestId = '') {
    if (senderId === 0) {
      const requestIds = this.#serverRequestIds;
      if (index <= this.#lastServerIndex || this.#suspectRequestIds.has(requestId)) return false;
      this.#lastServerIndex = index;
      if (requestId) requestIds.add(requestId);
      const [oldestId] = requestIds;
      if (requestIds.size > MAX_SERVER_REQUEST_COUNT) requestIds.delete(oldestId);
      return true;
    }
    if (sequence <= (this.#lastSequenceBySender.get(senderId) ?? 0)) return false;
    this.#lastSequenceBySender.set(senderId, sequence);
    return true;
  }

  /** @param {number} index That of a gap, which can be below the latest after a loss of the store. */
  handleGap(index) {
    this.#lastServerIndex = Math.min(this.#lastServerIndex, index);
    this.#suspectRequestIds = new Set(this.#serverRequestIds);
  }

  /**
   * Follows a reset of the roster, after which a member ID may name someone else. A further reset in the same
   * generation only answers a resume that was sent before the first one arrived.
   * @param {{generation?: string, commonMemberId?: number}} reset
   */
  forgetSenders({ generation, commonMemberId = 0 }) {
    if (generation && generation === this.#resetGeneration) return;
    this.#resetGeneration = generation;
    this.handleGap(0);
    for (const senderId of this.#lastSequenceBySender.keys())
      if (senderId > commonMemberId) this.#lastSequenceBySender.delete(senderId);
  }

  /** @param {Error} error */
  rejectPending(error) {
    clearTimeout(this.#pacingTimer);
    for (const { reject } of this.#pendingBySequence.values()) reject(error);
    this.#pendingBySequence.clear();
  }
}
