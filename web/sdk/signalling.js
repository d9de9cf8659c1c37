/** @import { ClientMessage, ServerError, ServerMessage } from './protocol.js' */
import { SteadycallError } from './errors.js';
import { SIGNALLING_PATH } from './protocol.js';

/** A third of the silence after which a gateway closes the connection. Pings are most of an idle member's cost to it. */
const PING_INTERVAL_MS = 5000;
// How long a connection that cancels a join stays open, for the gateway to reach the room's owner.
const CANCELLATION_TIMEOUT_MS = 3000;
/** Three missed heartbeats. A lower value abandons connections that are only retransmitting. */
const SILENCE_TIMEOUT_MS = 3000;
/** Applies while media is interrupted too. It must cover a round trip. */
const SUSPECT_TIMEOUT_MS = 500;
/** How long an expected message may be missing before the gateway is suspected. */
const SUSPICION_DELAY_MS = 500;
/** Bounds the wait for Joined on a connection that still has heartbeats. */
const ATTACH_TIMEOUT_MS = 10_000;
/** A connection that takes longer to open has probably lost a packet. */
const STALLED_DIAL_MS = 700;
/** The back-off doubles from the minimum, on which a rejoin may wait. A higher maximum delays the return after an outage. */
const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 2000;
/** Firefox's own delay is under 2 s until this retry, and at most the time that the maximum interval takes. */
const FIRST_ENCODED_RETRY = 5;
const MAX_PLAIN_RETRY_INTERVAL = 32;
/** The errors after which a new connection can succeed. */
const RETRYABLE_CODES = new Set(['no-capacity', 'unavailable', 'rate-limited', 'stale-attempt']);
/** These refuse a join, but one bad message must not end a member's call. */
const MESSAGE_ERROR_CODES = new Set(['bad-request', 'too-large']);

/**
 * @typedef {object} SignallingHandler
 * @property {(attempt: number) => ClientMessage} createFirstMessage Returns the Join or Resume of a new connection.
 * @property {() => boolean} isLeaving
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
 * Returns the URL for a retry in Firefox, which delays a connection by up to a minute after repeated failures of the same
 * host, port and path. Percent-encoded letters make an equivalent path that has not failed (RFC 3986, 2.3).
 * @param {string} url
 * @param {number} retryCount That URL's failures since the last Joined. Its bits select the letters.
 */
function getFirefoxRetryUrl(url, retryCount) {
  // A proxy may accept only the plain path. Its attempts are spaced more widely than Firefox's delay, which grows by half.
  const isPlainRetry = Number.isInteger(Math.log2(retryCount)) || retryCount % MAX_PLAIN_RETRY_INTERVAL === 0;
  if (retryCount < FIRST_ENCODED_RETRY || isPlainRetry) return url;
  let bitIndex = 0;
  const path = SIGNALLING_PATH.replace(/\w/g, (letter) =>
    (retryCount >> bitIndex++) & 1 ? `%${letter.charCodeAt(0).toString(16).toUpperCase()}` : letter,
  );
  return url.slice(0, -SIGNALLING_PATH.length) + path;
}

/** Keeps one WebSocket open to any of the gateways, and reconnects with back-off. */
export class Signalling {
  #urls;
  #handler;
  /** @type {WebSocket | undefined} */
  #socket;
  #attempt = 0;
  #openTime = 0;
  #failureCount = 0;
  #isJoined = false;
  #isMember = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #silenceTimer;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #retryTimer;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #pingTimer;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #expectationTimer;

  /**
   * @param {string[]} gatewayUrls Tried in order, cyclically.
   * @param {SignallingHandler} handler
   */
  constructor(gatewayUrls, handler) {
    if (gatewayUrls.length === 0) throw new SteadycallError('bad-request', 'the list of gateway URLs is empty');
    this.#urls = gatewayUrls.map(getSignallingUrl);
    this.#handler = handler;
  }

  /** Whether the server has acknowledged the current connection's Join or Resume. */
  get isJoined() {
    return this.#isJoined;
  }

  /** Opens a connection to the next gateway. */
  open() {
    const url = this.#urls[this.#attempt++ % this.#urls.length];
    const isFirefox = globalThis.navigator?.userAgent?.includes('Firefox/');
    const retryCount = Math.floor(this.#failureCount / this.#urls.length);
    const socket = new WebSocket(isFirefox ? getFirefoxRetryUrl(url, retryCount) : url);
    this.#socket = socket;
    this.#openTime = performance.now();
    socket.onopen = () => {
      socket.send(JSON.stringify(this.#handler.createFirstMessage(this.#attempt)));
      if (this.#handler.isLeaving()) this.cancelJoin();
      this.#pingTimer = setInterval(() => socket.send(JSON.stringify({ ping: {} })), PING_INTERVAL_MS);
    };
    let partialMessage = '';
    socket.onmessage = (event) => {
      /** @type {ServerMessage} */
      const message = JSON.parse(event.data);
      partialMessage += message.fragment?.text ?? '';
      if (!message.fragment?.last) return this.#handleMessage(message);
      const text = partialMessage;
      partialMessage = '';
      this.#handleMessage(JSON.parse(text));
    };
    socket.onclose = () => this.#scheduleRetry(new SteadycallError('unreachable', `the connection to ${url} closed`));
    this.#restartSilenceTimer();
  }

  /**
   * Sends a message, or drops it while not joined: callers repeat their state after each Joined.
   * @param {ClientMessage} message
   */
  send(message) {
    if (this.#isJoined) this.#socket?.send(JSON.stringify(message));
  }

  /** Sends a Leave behind a Join that is unanswered, so that it leaves no member behind. */
  cancelJoin() {
    if (!this.#isMember && this.#socket?.readyState === WebSocket.OPEN)
      this.#socket.send(JSON.stringify({ leave: {} }));
  }

  /** Between two attempts, opens one more connection to cancel the Join of an earlier one. It outlives `close`. */
  cancelEarlierJoin() {
    if (this.#isMember || this.#socket?.readyState === WebSocket.OPEN) return;
    const socket = new WebSocket(this.#urls[this.#attempt++ % this.#urls.length]);
    const join = JSON.stringify(this.#handler.createFirstMessage(this.#attempt));
    const timer = setTimeout(() => socket.close(), CANCELLATION_TIMEOUT_MS);
    socket.onclose = () => clearTimeout(timer);
    socket.onopen = () => {
      socket.send(join);
      socket.send(JSON.stringify({ leave: {} }));
    };
  }

  /** Moves to the next gateway unless this one is heard soon. It may have failed together with the room's nodes. */
  suspectGateway() {
    if (!this.#isJoined) return;
    this.send({ ping: {} });
    this.#restartSilenceTimer(SUSPECT_TIMEOUT_MS);
  }

  /** Follows the end of an outage. A connection that began to open during it would wait for TCP's next retransmission. */
  redialIfStalled() {
    if (this.#socket?.readyState !== WebSocket.CONNECTING || performance.now() - this.#openTime < STALLED_DIAL_MS)
      return;
    this.close();
    this.open();
  }

  /** Checks the gateway after a handshake or a takeover. Until the next offer arrives, the session may have no standby. */
  expectMessage() {
    clearTimeout(this.#expectationTimer);
    this.#expectationTimer = setTimeout(() => this.suspectGateway(), SUSPICION_DELAY_MS);
  }

  /** Closes the connection and cancels any retry. */
  close() {
    clearTimeout(this.#silenceTimer);
    clearTimeout(this.#retryTimer);
    clearTimeout(this.#expectationTimer);
    clearInterval(this.#pingTimer);
    this.#isJoined = false;
    if (!this.#socket) return;
    this.#socket.onopen = this.#socket.onmessage = this.#socket.onclose = null;
    this.#socket.close();
    this.#socket = undefined;
  }

  /** @param {ServerMessage} message */
  #handleMessage(message) {
    clearTimeout(this.#expectationTimer);
    this.#restartSilenceTimer();
    const { error, joined } = message;
    if (error && (error.fatal || !this.#isJoined)) {
      if (this.#isRetryable(error)) {
        this.#scheduleRetry(new SteadycallError(error.code, error.message), error.retryAfterMs);
      } else {
        this.close();
        this.#handler.handleRefusal(error);
      }
      return;
    }
    if (joined) {
      this.#isJoined = this.#isMember = true;
      this.#failureCount = 0;
    }
    if (this.#isJoined || performance.now() - this.#openTime < ATTACH_TIMEOUT_MS) this.#handler.handleMessage(message);
    else this.#scheduleRetry(new SteadycallError('unreachable', `no reply to the join for ${ATTACH_TIMEOUT_MS} ms`));
  }

  /** @param {ServerError} error */
  #isRetryable({ code, retryAfterMs }) {
    return MESSAGE_ERROR_CODES.has(code) ? this.#isMember : RETRYABLE_CODES.has(code) || Boolean(retryAfterMs);
  }

  #restartSilenceTimer(timeoutMs = SILENCE_TIMEOUT_MS) {
    clearTimeout(this.#silenceTimer);
    this.#silenceTimer = setTimeout(() => {
      const message = `no message from ${this.#socket?.url} for ${timeoutMs} ms`;
      this.#scheduleRetry(new SteadycallError('unreachable', message));
    }, timeoutMs);
  }

  /**
   * The random part of the delay spreads the clients of a failed gateway over time.
   * @param {SteadycallError} cause
   */
  #scheduleRetry(cause, minDelayMs = 0) {
    this.close();
    const backoffMs = Math.min(MIN_BACKOFF_MS * 2 ** this.#failureCount++, MAX_BACKOFF_MS);
    this.#retryTimer = setTimeout(() => this.open(), minDelayMs + (backoffMs * (1 + Math.random())) / 2);
    this.#handler.handleInterruption(cause);
  }
}
