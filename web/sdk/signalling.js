/** @import { ClientMessage, ServerError, ServerMessage } from './protocol.js' */
import { SteadycallError } from './errors.js';
import { SIGNALLING_PATH, SUBPROTOCOLS } from './protocol.js';

/** A third of the silence after which a gateway closes the connection. Pings are most of an idle member's cost to it. */
const PING_INTERVAL_MS = 5000;
/** Three missed heartbeats. A lower value abandons connections that are only retransmitting. */
const SILENCE_TIMEOUT_MS = 3000;
/** A client whose media is missing pings at this interval. */
export const PROBE_INTERVAL_MS = 300;
/** During a rejoin or a handshake it doubts a gateway that has not reported a live owner for this long. */
export const REPLY_TIMEOUT_MS = 700;
/**
 * It then dials a further gateway at this interval, plus one more for each gateway that answers and is still looking
 * for the owner. The earlier connections stay open, so a slow link or a slow lookup loses no progress.
 */
const DIAL_INTERVAL_MS = 1000;
/** Bounds the wait for Joined on a connection that still has heartbeats. */
const ATTACH_TIMEOUT_MS = 10_000;
/** The back-off doubles from the minimum, on which a rejoin may wait. A higher maximum delays the return after an outage. */
const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 2000;
/** The errors after which a new connection can succeed. */
const RETRYABLE_CODES = new Set(['no-capacity', 'unavailable', 'rate-limited', 'stale-attempt']);
/** These refuse a join, but one bad message must not end a member's call. */
const MESSAGE_ERROR_CODES = new Set(['bad-request', 'too-large']);

/**
 * @typedef {object} SignallingHandler
 * @property {(attempt: number) => ClientMessage} createFirstMessage Returns the Join or Resume of a new connection.
 * @property {(message: ServerMessage) => void} handleMessage
 * @property {(cause: SteadycallError) => void} handleInterruption The connection is lost and will be retried.
 * @property {(error: ServerError) => void} handleRefusal The server has refused this client permanently.
 */

/**
 * Returns the WebSocket endpoint of a gateway's http(s) or ws(s) base URL.
 * @param {string} gatewayUrl
 */
export function getSignallingUrl(gatewayUrl) {
  const url = URL.canParse(gatewayUrl) && new URL(gatewayUrl);
  if (!url || !/^(http|ws)s?:$/.test(url.protocol)) {
    throw new SteadycallError('bad-request', `gateway URL "${gatewayUrl}" is not an http, https, ws or wss URL`);
  }
  const basePath = url.pathname.replace(/\/$/, '');
  const path = basePath.endsWith(SIGNALLING_PATH) ? basePath : basePath + SIGNALLING_PATH;
  return `${url.protocol.replace('http', 'ws')}//${url.host}${path}`;
}

/**
 * Returns the subprotocols that carry a Join inside the upgrade request, which saves one round trip.
 * @param {string} text
 */
function encodeEarlyJoin(text) {
  const base64 = btoa(Array.from(new TextEncoder().encode(text), (byte) => String.fromCharCode(byte)).join(''));
  const base64Url = base64.replaceAll('+', '-').replaceAll('/', '_').replaceAll('=', '');
  return [SUBPROTOCOLS.plain, SUBPROTOCOLS.earlyJoin, base64Url];
}

/**
 * One attempt.
 * @typedef {object} GatewayConnection
 * @property {WebSocket} socket
 * @property {number} dialTime
 * @property {boolean} [isWaiting] The gateway has sent a message, but not Joined. Unset before any message.
 * @property {ReturnType<typeof setTimeout>} [silenceTimer]
 * @property {ReturnType<typeof setInterval>} [pingTimer]
 */

/** Keeps the member joined through any of the gateways, and reconnects with back-off. */
export class Signalling {
  /** Whether any connection has completed its upgrade. */
  hasOpened = false;
  #urls;
  #handler;
  /**
   * In the order of the attempts. The owner prefers the latest attempt that reaches it.
   * @type {GatewayConnection[]}
   */
  #connections = [];
  /** @type {GatewayConnection | undefined} */
  #joinedConnection;
  #attempt = 0;
  #dialTime = 0;
  /** The end of the back-off, if the latest attempt failed before any message. */
  #redialTime = Infinity;
  #failureCount = 0;
  #isMember = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #retryTimer;
  #probeTime = -Infinity;
  /** That of the first probe since the owner was last reported alive. */
  #unansweredTime = Infinity;
  /** A rejoin request that has had no offer yet. It follows each Resume: a gateway needs it to have a room claimed. */
  #rejoinRequest = '';

  /**
   * @param {string[]} gatewayUrls Tried in order, cyclically.
   * @param {SignallingHandler} handler
   */
  constructor(gatewayUrls, handler) {
    if (gatewayUrls.length === 0) throw new SteadycallError('bad-request', 'the list of gateway URLs is empty');
    this.#urls = gatewayUrls.map(getSignallingUrl);
    this.#handler = handler;
  }

  /** Whether the server has acknowledged the Join or Resume of an open connection. */
  get isJoined() {
    return this.#joinedConnection !== undefined;
  }

  /** Whether a connection has joined, and no probe of it is overdue. */
  get reachesOwner() {
    return this.isJoined && performance.now() - this.#unansweredTime < REPLY_TIMEOUT_MS;
  }

  /** Opens a connection to the next gateway. */
  open() {
    clearTimeout(this.#retryTimer);
    const url = this.#urls[this.#attempt % this.#urls.length];
    const attempt = ++this.#attempt;
    const encodeFirstMessage = () => JSON.stringify(this.#handler.createFirstMessage(attempt));
    // Later attempts have no early join: Chromium fails a connection whose gateway or proxy ignores subprotocols.
    const earlyJoin = attempt === 1 ? encodeFirstMessage() : '';
    const socket = new WebSocket(url, earlyJoin ? encodeEarlyJoin(earlyJoin) : []);
    this.#dialTime = performance.now();
    this.#redialTime = Infinity;
    /** @type {GatewayConnection} */
    const connection = { socket, dialTime: this.#dialTime };
    this.#connections.push(connection);
    socket.onopen = () => {
      this.hasOpened = true;
      if (socket.protocol !== SUBPROTOCOLS.earlyJoin) socket.send(earlyJoin || encodeFirstMessage());
      if (this.#rejoinRequest) socket.send(this.#rejoinRequest);
      connection.pingTimer = setInterval(() => socket.send(JSON.stringify({ ping: {} })), PING_INTERVAL_MS);
    };
    socket.onmessage = (event) => this.#handleMessage(connection, JSON.parse(event.data));
    socket.onclose = () =>
      this.#replaceConnection(connection, new SteadycallError('unreachable', `the connection to ${url} closed`));
    this.#restartSilenceTimer(connection);
  }

  /**
   * Sends a message, or drops it while not joined: callers repeat their state after each Joined.
   * @param {ClientMessage} message
   */
  send(message) {
    this.#joinedConnection?.socket.send(JSON.stringify(message));
  }

  /**
   * Sends a rejoin request on every connection, as soon as it is open, and ends a back-off.
   * @param {ClientMessage} message
   */
  sendRejoin(message) {
    this.#rejoinRequest = JSON.stringify(message);
    if (this.#connections.length === 0) this.open();
    this.#sendToAll(this.#rejoinRequest);
  }

  /** @param {string} text */
  #sendToAll(text) {
    for (const { socket } of this.#connections) if (socket.readyState === WebSocket.OPEN) socket.send(text);
  }

  /**
   * Called while media is missing, since the gateway may have failed together with the owner.
   * @param {boolean} mediaSilent
   * @param {boolean} needsOwner
   */
  probeGateway(mediaSilent, needsOwner) {
    const now = performance.now();
    const waitingCount = this.#connections.filter(({ isWaiting }) => isWaiting).length;
    const mayDial = now - this.#dialTime >= DIAL_INTERVAL_MS * (1 + waitingCount) || now >= this.#redialTime;
    if (needsOwner && !this.reachesOwner && mayDial) this.open();
    if (now - this.#probeTime >= PROBE_INTERVAL_MS) {
      this.#probeTime = now;
      this.#unansweredTime = Math.min(this.#unansweredTime, now);
      this.#sendToAll(JSON.stringify({ ping: { mediaSilent } }));
    }
  }

  /** Follows the end of an outage. A dial that began during it would wait for TCP's next retransmission. */
  redialIfStalled() {
    if (!this.isJoined && performance.now() - this.#dialTime >= PROBE_INTERVAL_MS) this.open();
  }

  /** Closes every connection, and cancels any retry. */
  close() {
    clearTimeout(this.#retryTimer);
    this.#dialTime = this.#redialTime = Infinity;
    this.#closeConnections(0, this.#connections.length);
  }

  /**
   * @param {number} startIndex
   * @param {number} count
   */
  #closeConnections(startIndex, count) {
    for (const connection of this.#connections.splice(startIndex, count)) {
      const { socket, silenceTimer, pingTimer } = connection;
      clearTimeout(silenceTimer);
      clearInterval(pingTimer);
      socket.onopen = socket.onmessage = socket.onclose = null;
      socket.close();
      if (connection === this.#joinedConnection) this.#joinedConnection = undefined;
    }
  }

  /**
   * @param {GatewayConnection} connection
   * @param {ServerMessage} message
   */
  #handleMessage(connection, message) {
    this.#restartSilenceTimer(connection);
    const { error, joined, heartbeat } = message;
    if (joined) {
      this.#closeConnections(0, this.#connections.indexOf(connection));
      this.#joinedConnection = connection;
      this.#isMember = true;
      this.#failureCount = 0;
    }
    const isJoined = connection === this.#joinedConnection;
    connection.isWaiting = !isJoined;
    if (error && (error.fatal || !isJoined)) {
      this.#handleRefusal(connection, error);
    } else if (isJoined) {
      if (!heartbeat || heartbeat.ownerAlive) this.#unansweredTime = Infinity;
      if (message.offer) this.#rejoinRequest = '';
      this.#handler.handleMessage(message);
    } else if (performance.now() - connection.dialTime >= ATTACH_TIMEOUT_MS) {
      const cause = new SteadycallError('unreachable', `no reply to the join for ${ATTACH_TIMEOUT_MS} ms`);
      this.#replaceConnection(connection, cause);
    }
  }

  /**
   * @param {GatewayConnection} connection
   * @param {ServerError} error
   */
  #handleRefusal(connection, error) {
    if (this.#isRetryable(error)) {
      this.#replaceConnection(connection, new SteadycallError(error.code, error.message), error.retryAfterMs);
    } else {
      this.close();
      this.#handler.handleRefusal(error);
    }
  }

  /** @param {ServerError} error */
  #isRetryable({ code, retryAfterMs }) {
    return MESSAGE_ERROR_CODES.has(code) ? this.#isMember : RETRYABLE_CODES.has(code) || Boolean(retryAfterMs);
  }

  /** @param {GatewayConnection} connection */
  #restartSilenceTimer(connection) {
    clearTimeout(connection.silenceTimer);
    connection.silenceTimer = setTimeout(() => {
      const message = `no message from ${connection.socket.url} for ${SILENCE_TIMEOUT_MS} ms`;
      this.#replaceConnection(connection, new SteadycallError('unreachable', message));
    }, SILENCE_TIMEOUT_MS);
  }

  /**
   * Closes `connection`, and schedules another if none is open. The random part of the delay spreads the clients of
   * a failed gateway over time.
   * @param {GatewayConnection} connection
   * @param {SteadycallError} cause
   */
  #replaceConnection(connection, cause, minDelayMs = 0) {
    const isFailedDial = connection === this.#connections.at(-1) && connection.isWaiting === undefined;
    this.#closeConnections(this.#connections.indexOf(connection), 1);
    const backoffMs = Math.min(MIN_BACKOFF_MS * 2 ** this.#failureCount++, MAX_BACKOFF_MS);
    const delayMs = minDelayMs + (backoffMs * (1 + Math.random())) / 2;
    if (this.#connections.length === 0) this.#retryTimer = setTimeout(() => this.open(), delayMs);
    else if (isFailedDial) this.#redialTime = performance.now() + delayMs;
    if (!this.isJoined) this.#handler.handleInterruption(cause);
  }
}
