/** @import { ClientMessage, Rejoin, ServerError, ServerMessage } from './protocol.js' */
import { encodeEarlyJoin } from './early-join.js';
import { SteadycallError } from './errors.js';
import { FIRST_RIVAL_COUNT, GatewayRace, REDIAL_RIVAL_COUNT } from './gateway-race.js';
import { SIGNALLING_PATH } from './protocol.js';
import { SilenceTimer } from './silence-timer.js';

/** A third of the silence after which a gateway closes the connection. Pings are most of an idle member's cost to it. */
const PING_INTERVAL_MS = 5000;
// How long a connection that cancels a join stays open, for the gateway to reach the room's owner.
const CANCELLATION_TIMEOUT_MS = 3000;
/** Three missed heartbeats. A lower value abandons connections that are only retransmitting. */
const SILENCE_TIMEOUT_MS = 3000;
/** A client whose media is missing pings at this interval. */
export const PROBE_INTERVAL_MS = 300;
/** During a rejoin or a handshake it doubts a gateway that has not reported a live owner for this long. */
export const REPLY_TIMEOUT_MS = 700;
/** The same without packets. After the loss of a region, only a report through another gateway starts the takeover. */
const SILENT_REPLY_TIMEOUT_MS = 500;
/** Applies instead to a new session whose gateway sends nothing at all. */
const NEW_SESSION_REPLY_TIMEOUT_MS = 200;
/**
 * It then dials a further gateway at this interval, plus one more for each gateway that answers and is still looking
 * for the owner. The earlier connections stay open, so a slow link or a slow lookup loses no progress.
 */
const DIAL_INTERVAL_MS = 1000;
/** Follows each further connection. An expected message then causes no dial, which would add to a burst of resumes. */
const REDIAL_COOLDOWN_MS = 30_000;
/** The interval at which the gateway of an unacknowledged Update is checked. */
const UPDATE_POLL_INTERVAL_MS = 50;
/** The data rate, in bytes a second, above which a bulk transfer is in progress. Chat stays below it. */
const TRANSFER_BYTE_RATE = 2048;
/** Bounds the wait for Joined, or for its next fragment, on a connection that still has heartbeats. */
const ATTACH_TIMEOUT_MS = 10_000;
/**
 * After this many attempts of a join without any message, a first message may take ATTACH_TIMEOUT_MS: it follows
 * three round trips, so SILENCE_TIMEOUT_MS would end every attempt on a link with over 1 s.
 */
const MAX_SILENT_DIAL_COUNT = 2;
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
 * @property {(attempt: number) => ClientMessage} createFirstMessage Returns the Join, Resume or Leave of a new connection.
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
 * Returns the first URL, and then the others in a random order. In a common order, all clients of a failed gateway
 * would move to the same one.
 * @param {string[]} gatewayUrls
 */
export function shuffleLaterUrls(gatewayUrls) {
  const urls = [...gatewayUrls];
  for (let index = urls.length - 1; index > 1; index--) {
    const otherIndex = 1 + Math.floor(Math.random() * index);
    [urls[index], urls[otherIndex]] = [urls[otherIndex], urls[index]];
  }
  return urls;
}

/**
 * Returns the URL for a retry in Firefox, which delays a connection by up to a minute after repeated failures of the same
 * host, port and path. Percent-encoded letters make an equivalent path that has not failed (RFC 3986, 2.3).
 * @param {string} url
 * @param {number} retryCount That URL's attempts since the last Joined. Its bits select the letters.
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

/**
 * Returns whether a message shows that its gateway reaches the room's owner.
 * @param {ServerMessage} message
 */
export function isFromLiveOwner({ error, heartbeat }) {
  return !error && (!heartbeat || Boolean(heartbeat.ownerAlive || heartbeat.ownerNew));
}

/**
 * One attempt.
 * @typedef {object} GatewayConnection
 * @property {WebSocket} socket
 * @property {string} url Its element of the gateway URLs.
 * @property {number} dialTime
 * @property {boolean} hasMessage
 * @property {number} fragmentTime When the latest fragment arrived.
 * @property {boolean} [precedesEcho] Whether an earlier connection has delivered an echo since this one's Resume.
 * @property {SilenceTimer} silenceTimer
 * @property {boolean} [isMessageExpected] From `expectMessage` until any message.
 * @property {SilenceTimer} expectationTimer
 * @property {ReturnType<typeof setInterval>} [pingTimer]
 */

/** Keeps the member joined through any of the gateways, and reconnects with back-off. */
export class Signalling {
  #urls;
  #firstUrl;
  /** That of the latest Joined. */
  #latestUrl;
  #handler;
  /**
   * In the order of the attempts. The owner prefers the latest attempt that reaches it.
   * @type {GatewayConnection[]}
   */
  #connections = [];
  /** @type {GatewayConnection | undefined} */
  #joinedConnection;
  /**
   * The latest that has answered a Join or Resume.
   * @type {ServerMessage['joined']}
   */
  #joined;
  #attempt = 0;
  /** The attempt to which `#skipRegion` last led. */
  #skipAttempt = 0;
  /** @type {GatewayRace | undefined} */
  #race;
  /** Whether a connection has timed out in silence since the latest attempt. */
  #followsSilence = false;
  /** The join's attempts without a message, since the latest first message that arrived within SILENCE_TIMEOUT_MS. */
  #silentDialCount = 0;
  #dialTime = 0;
  /** The end of the back-off, if the latest attempt failed before any message. */
  #redialTime = Infinity;
  /** These two count from the last Joined. */
  #dialCount = 0;
  #failureCount = 0;
  #isMember = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #retryTimer;
  #probeTime = -Infinity;
  #messageTime = -Infinity;
  /** A bulk transfer counts as in progress until then, which is at most SILENCE_TIMEOUT_MS after its latest progress. */
  #transferEndTime = -Infinity;
  /** That of the first probe since the owner was last reported alive. */
  #unansweredTime = Infinity;
  /**
   * A request that has had no offer yet. It follows each Resume, since a gateway needs it to have a room claimed.
   * @type {Rejoin | undefined}
   */
  #rejoin;
  /** How long the latest Joined took from its dial. */
  #attachDurationMs = 0;
  /** When `probeGateway` was last called for silent media. */
  #silenceReportTime = -Infinity;
  #updateSequence = 0;
  /** When the Update with `#updateSequence` was first sent. */
  #updateTime = -Infinity;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #updateTimer;

  /**
   * @param {string[]} gatewayUrls Tried in order, cyclically. Those that answer sooner move up.
   * @param {SignallingHandler} handler
   */
  constructor(gatewayUrls, handler) {
    if (gatewayUrls.length === 0) throw new SteadycallError('bad-request', 'the list of gateway URLs is empty');
    this.#urls = gatewayUrls.map(getSignallingUrl);
    this.#firstUrl = this.#latestUrl = this.#urls[0];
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

  /**
   * Opens a connection to the next gateway that has no handshake in progress, if there
   * is one. A browser would queue a second handshake behind the first (RFC 6455, 4.1).
   * @returns {void}
   */
  open() {
    this.#race?.stop();
    const pendingUrls = this.#listHandshakes().map(({ url }) => url);
    if (this.#urls.every((url) => pendingUrls.includes(url))) return;
    while (pendingUrls.includes(this.#urls[this.#attempt % this.#urls.length])) this.#attempt++;
    const url = this.#urls[this.#attempt % this.#urls.length];
    const attempt = ++this.#attempt;
    const isFirefox = globalThis.navigator?.userAgent?.includes('Firefox/');
    const retryCount = Math.floor(this.#dialCount++ / this.#urls.length);
    const subprotocols = attempt === 1 ? encodeEarlyJoin(this.#handler.createFirstMessage(attempt)) : [];
    const socket = this.#createSocket(url, isFirefox ? getFirefoxRetryUrl(url, retryCount) : url, subprotocols);
    if (!socket) return this.open();
    const connection = this.#addConnection(socket, url, attempt);
    // The gateway of an earlier connection that is still open, or was silent, may have failed together with its region.
    if (!this.#race) this.#startRace(connection, attempt, FIRST_RIVAL_COUNT);
    else if (this.#connections.length > 1 || this.#followsSilence)
      this.#startRace(connection, attempt, REDIAL_RIVAL_COUNT);
    this.#followsSilence = false;
  }

  /**
   * Replaces `first` if a rival's socket opens before it, and orders the URLs by their answers. No gateway
   * with a connection is a rival, so a near one that lacks the room's owner cannot win every race.
   * @param {GatewayConnection} first
   * @param {number} attempt That of `first`.
   * @param {number} rivalCount
   */
  #startRace(first, attempt, rivalCount) {
    const urls = this.#urls;
    const rivals = urls
      .map((_, offset) => urls[(attempt + offset) % urls.length])
      .filter((url) => !this.#connections.some((connection) => connection.url === url));
    let rank = 0;
    this.#race = new GatewayRace(rivals.slice(0, rivalCount), (url, socket) => {
      const isWinner = first.socket.readyState === WebSocket.CONNECTING;
      rank = isWinner ? 0 : rank + 1;
      const [from, to] = [urls.indexOf(url), (attempt - 1 + rank) % urls.length];
      [urls[from], urls[to]] = [urls[to], urls[from]];
      if (!isWinner) return false;
      this.#closeConnections([first]);
      this.#startConnection(this.#addConnection(socket, url, attempt), attempt);
      return true;
    });
  }

  /**
   * @param {GatewayConnection} connection Its socket has opened.
   * @param {number} attempt
   */
  #startConnection(connection, attempt) {
    const { socket } = connection;
    if (!this.#race?.isDialling) this.#race?.stop();
    socket.send(JSON.stringify(this.#handler.createFirstMessage(attempt)));
    if (this.#rejoin) socket.send(JSON.stringify({ rejoin: this.#rejoin }));
    connection.pingTimer = setInterval(() => socket.send(JSON.stringify({ ping: {} })), PING_INTERVAL_MS);
  }

  /**
   * @param {WebSocket} socket
   * @param {string} url
   * @param {number} attempt
   */
  #addConnection(socket, url, attempt) {
    clearTimeout(this.#retryTimer);
    this.#dialTime = performance.now();
    this.#redialTime = Infinity;
    /** @type {GatewayConnection} */
    const connection = {
      socket,
      url,
      dialTime: this.#dialTime,
      hasMessage: false,
      fragmentTime: -Infinity,
      silenceTimer: new SilenceTimer(),
      expectationTimer: new SilenceTimer(),
    };
    this.#connections.push(connection);
    socket.onopen = () => this.#startConnection(connection, attempt);
    let partialMessage = '';
    socket.onmessage = (event) => {
      /** @type {ServerMessage} */
      const message = JSON.parse(event.data);
      if (message.fragment) connection.fragmentTime = performance.now();
      partialMessage += message.fragment?.text ?? '';
      if (!message.fragment?.last) return this.#handleMessage(connection, message);
      const text = partialMessage;
      partialMessage = '';
      this.#handleMessage(connection, JSON.parse(text));
    };
    socket.onclose = () =>
      this.#replaceConnection(connection, new SteadycallError('unreachable', `the connection to ${url} closed`));
    const isSlow = this.#silentDialCount >= MAX_SILENT_DIAL_COUNT;
    this.#restartSilenceTimer(connection, isSlow ? ATTACH_TIMEOUT_MS : SILENCE_TIMEOUT_MS);
    return connection;
  }

  /**
   * Returns undefined, and removes `url` from the list, if the browser forbids it, as it does ws on an https page.
   * Throws if no other URL remains.
   * @param {string} url
   * @param {string} encodedUrl The form of `url` to dial.
   * @param {string[]} subprotocols
   */
  #createSocket(url, encodedUrl = url, subprotocols = []) {
    try {
      return new WebSocket(encodedUrl, subprotocols);
    } catch (error) {
      const remainingUrls = this.#urls.filter((other) => other !== url);
      if (remainingUrls.length === 0)
        throw new SteadycallError('bad-request', `this page may not connect to the gateway URL ${url}: ${error}`);
      this.#urls = remainingUrls;
      return undefined;
    }
  }

  /**
   * Sends a message, or drops it while not joined: callers repeat their state after each Joined.
   * @param {ClientMessage} message
   */
  send(message) {
    this.#joinedConnection?.socket.send(JSON.stringify(message));
    if (!this.isJoined) return;
    const { data, update } = message;
    if (data && data.sequence === data.firstPending) this.recordDataProgress(data.text.length);
    if (update && Object.values(update.publishing).includes(true)) {
      // A repetition does not restart the timeout, so that a store outage causes no redial loop.
      if (update.sequence !== this.#updateSequence) this.#updateTime = performance.now();
      this.#updateSequence = update.sequence;
      this.#watchUpdate();
    }
  }

  /**
   * Tracks bulk transfers, which can fill the queue of a slow link and so delay the replies to pings.
   * @param {number} textLength That of data messages that were received, were acknowledged, or start an upload.
   */
  recordDataProgress(textLength) {
    const now = performance.now();
    const endTime = Math.max(this.#transferEndTime, now) + (1000 * textLength) / TRANSFER_BYTE_RATE;
    this.#transferEndTime = Math.min(endTime, now + SILENCE_TIMEOUT_MS);
  }

  /**
   * Probes the gateway after an Update, since the node discards a source until it knows that it is on. It waits
   * for a reply for half of the three or more round trips that a connection takes. The Ack itself may wait for the store.
   */
  #watchUpdate() {
    clearTimeout(this.#updateTimer);
    this.#updateTimer = setTimeout(() => {
      const now = performance.now();
      if (!this.isJoined || now - this.#updateTime >= SILENCE_TIMEOUT_MS) return;
      const timeoutMs = Math.min(Math.max(this.#attachDurationMs / 2, PROBE_INTERVAL_MS), REPLY_TIMEOUT_MS);
      if (now - this.#unansweredTime >= timeoutMs) this.dialIfDue();
      this.#probeUnlessSilent();
      this.#watchUpdate();
    }, UPDATE_POLL_INTERVAL_MS);
  }

  /** A ping from here would displace a report of silence. */
  #probeUnlessSilent() {
    if (performance.now() - this.#silenceReportTime >= PROBE_INTERVAL_MS) this.probeGateway(false, false);
  }

  /**
   * Call it when a tile depends on the gateway's next message, and cannot wait for SILENCE_TIMEOUT_MS. A gateway
   * that sends nothing for PROBE_INTERVAL_MS is pinged. If it remains silent, the client dials one other.
   */
  expectMessage() {
    const connection = this.#joinedConnection;
    if (!connection || connection.isMessageExpected) return;
    if (this.#attempt > 1 && performance.now() - this.#dialTime < REDIAL_COOLDOWN_MS) return;
    connection.isMessageExpected = true;
    connection.expectationTimer.startTimeout(PROBE_INTERVAL_MS, () => {
      this.#probeUnlessSilent();
      connection.expectationTimer.startTimeout(Math.max(REPLY_TIMEOUT_MS, this.#attachDurationMs), () => {
        if (this.#connections.length === 1 && performance.now() >= this.#transferEndTime) this.dialIfDue();
      });
    });
  }

  /**
   * Sends a request on every connection, as soon as it is open, and ends a back-off.
   * @param {Rejoin} rejoin
   */
  sendRejoin(rejoin) {
    this.#rejoin = rejoin;
    if (this.#connections.length === 0) this.open();
    this.#sendToAll({ rejoin });
  }

  /**
   * Tells the server that the member's media has ended. The caller closes the media session in the same task.
   * @param {number} rosterVersion
   */
  acknowledgeLeave(rosterVersion) {
    this.#sendToAll({ applied: { rosterVersion, left: true } });
  }

  /** Sends a Leave behind a Join that is unanswered, so that it leaves no member behind. */
  cancelJoin() {
    if (!this.#isMember) this.#sendToAll({ leave: {} });
  }

  /**
   * Sends a leave with a token, for a client that stops at once. An HTTP request could overtake the data messages of an
   * open connection, so it serves only without one, as after Firefox has closed it for a navigation.
   * @param {NonNullable<ClientMessage['leave']>} leave
   */
  sendLastLeave(leave) {
    if (this.isJoined && this.#joinedConnection?.socket.readyState === WebSocket.OPEN) return this.send({ leave });
    // The page's policy may permit only the first gateway, which may have failed.
    for (const url of new Set([this.#firstUrl, this.#latestUrl]))
      globalThis.navigator?.sendBeacon?.(url.replace('ws', 'http'), JSON.stringify({ leave }));
  }

  /**
   * Between two attempts, opens one more connection to cancel the Join of an earlier one. It outlives `close`.
   * @returns {void}
   */
  cancelEarlierJoin() {
    if (this.#isMember || this.#connections.some(({ socket }) => socket.readyState === WebSocket.OPEN)) return;
    const socket = this.#createSocket(this.#urls[this.#attempt++ % this.#urls.length]);
    if (!socket) return this.cancelEarlierJoin();
    const leave = JSON.stringify(this.#handler.createFirstMessage(this.#attempt));
    const timer = setTimeout(() => socket.close(), CANCELLATION_TIMEOUT_MS);
    socket.onclose = () => clearTimeout(timer);
    socket.onopen = () => socket.send(leave);
  }

  /**
   * Call it repeatedly while media is missing, since the gateway may have failed together with the owner.
   * @param {boolean} mediaSilent
   * @param {boolean} needsOwner Whether to dial a further gateway if this one does not reach the owner.
   * @param {boolean} hasMedia Whether media still arrives, so that a bulk transfer explains a late reply.
   */
  probeGateway(mediaSilent, needsOwner, hasMedia = false) {
    const now = performance.now();
    if (mediaSilent) this.#silenceReportTime = now;
    const isTransferring = hasMedia && this.isJoined && now < this.#transferEndTime;
    const isOverdue = !this.reachesOwner || (mediaSilent && now - this.#unansweredTime >= SILENT_REPLY_TIMEOUT_MS);
    if (needsOwner && isOverdue && !isTransferring) this.dialIfDue();
    if (now - this.#probeTime < PROBE_INTERVAL_MS) return;
    this.#probeTime = now;
    this.#unansweredTime = Math.min(this.#unansweredTime, now);
    this.#sendToAll({ ping: { mediaSilent } });
  }

  /**
   * Call it while a session that may not know its standbys yet receives nothing.
   * Only an offer through another gateway can then lead it to a new owner.
   */
  dialIfGatewayIsSilent() {
    const isSilent = this.isJoined && this.#messageTime < this.#unansweredTime;
    if (isSilent && performance.now() - this.#unansweredTime >= NEW_SESSION_REPLY_TIMEOUT_MS) this.dialIfDue();
  }

  dialIfDue() {
    const now = performance.now();
    const waitingCount = this.#connections.filter(
      (other) => other.hasMessage && other !== this.#joinedConnection,
    ).length;
    const mayDial = now - this.#dialTime >= DIAL_INTERVAL_MS * (1 + waitingCount) || now >= this.#redialTime;
    // Replies are late behind a large message on a slow link, and a further connection would restart that message.
    const isBacklogged = this.#connections.some(({ fragmentTime }) => now - fragmentTime < SILENCE_TIMEOUT_MS);
    if (!isBacklogged && mayDial) this.open();
  }

  /** Follows the end of an outage. A handshake that began during it would wait for TCP's next retransmission. */
  redialIfStalled() {
    const now = performance.now();
    if (this.isJoined || now - this.#dialTime < PROBE_INTERVAL_MS) return;
    this.#closeConnections(this.#listHandshakes().filter(({ dialTime }) => now - dialTime >= STALLED_DIAL_MS));
    this.open();
  }

  /** Closes every connection, and cancels any retry. */
  close() {
    this.#race?.stop();
    clearTimeout(this.#retryTimer);
    this.#dialTime = this.#redialTime = Infinity;
    this.#closeConnections(this.#connections);
  }

  #listHandshakes() {
    return this.#connections.filter(({ socket }) => socket.readyState === WebSocket.CONNECTING);
  }

  /** @param {ClientMessage} message */
  #sendToAll(message) {
    for (const { socket } of this.#connections)
      if (socket.readyState === WebSocket.OPEN) socket.send(JSON.stringify(message));
  }

  /** @param {GatewayConnection[]} connections */
  #closeConnections(connections) {
    this.#connections = this.#connections.filter((connection) => !connections.includes(connection));
    for (const connection of connections) {
      const { socket, silenceTimer, expectationTimer, pingTimer } = connection;
      silenceTimer.cancelTimeout();
      expectationTimer.cancelTimeout();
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
    this.#restartSilenceTimer(connection, SILENCE_TIMEOUT_MS);
    if (!connection.hasMessage && performance.now() - connection.dialTime < SILENCE_TIMEOUT_MS)
      this.#silentDialCount = 0;
    connection.hasMessage = true;
    connection.isMessageExpected = false;
    connection.expectationTimer.cancelTimeout();
    const { ack, data, error, joined, offer } = message;
    if (joined && this.#mayHideLoss(connection, joined)) {
      this.#closeConnections(this.#connections.slice(0, this.#connections.indexOf(connection)));
      return this.#replaceConnection(connection, new SteadycallError('unavailable', 'the resume precedes an echo'));
    }
    if (data && data.from === this.#joined?.memberId && connection === this.#joinedConnection)
      for (const later of this.#connections.slice(1)) later.precedesEcho = later.socket.readyState === WebSocket.OPEN;
    if (ack?.updateSequence === this.#updateSequence) clearTimeout(this.#updateTimer);
    if (joined && !joined.confirmation) {
      this.#attachDurationMs = performance.now() - connection.dialTime;
      this.#closeConnections(this.#connections.slice(0, this.#connections.indexOf(connection)));
      this.#joinedConnection = connection;
      this.#latestUrl = connection.url;
      this.#joined = joined;
      this.#isMember = true;
      this.#dialCount = this.#failureCount = 0;
    }
    const isJoined = connection === this.#joinedConnection;
    if (error && (error.fatal || !isJoined)) {
      this.#handleRefusal(connection, error);
    } else if (
      !isJoined &&
      performance.now() - Math.max(connection.dialTime, connection.fragmentTime) >= ATTACH_TIMEOUT_MS
    ) {
      const cause = new SteadycallError('unreachable', `no reply to the join for ${ATTACH_TIMEOUT_MS} ms`);
      this.#replaceConnection(connection, cause);
    } else if (isJoined || !this.isJoined) {
      this.#messageTime = performance.now();
      if (isFromLiveOwner(message)) this.#unansweredTime = Infinity;
      this.#handler.handleMessage(message);
      if (offer) this.#rejoin = undefined;
    }
  }

  /**
   * Returns whether the owner that has sent `joined` may lack a message whose echo has followed the Resume.
   * Only a Resume with that message's index would then tell the room of the gap.
   * @param {GatewayConnection} connection
   * @param {NonNullable<ServerMessage['joined']>} joined
   */
  #mayHideLoss(connection, joined) {
    const mayFollowLoss = joined.provisional || joined.generation !== this.#joined?.generation;
    return connection.precedesEcho && connection !== this.#joinedConnection && mayFollowLoss;
  }

  /**
   * @param {GatewayConnection} connection
   * @param {ServerError} error
   */
  #handleRefusal(connection, error) {
    if (this.#isRetryable(error)) {
      if (error.cutOff) this.#skipRegion();
      this.#replaceConnection(connection, new SteadycallError(error.code, error.message), error.retryAfterMs);
    } else {
      if (error.code === 'left') this.acknowledgeLeave(error.rosterVersion ?? 0);
      this.close();
      this.#handler.handleRefusal(error);
    }
  }

  /**
   * Moves the next attempt half a cycle on, since gateways that are ranked by distance are grouped by region.
   * It never does so twice in a row, so that the attempts still reach every gateway.
   */
  #skipRegion() {
    if (this.#attempt === this.#skipAttempt) return;
    this.#skipAttempt = this.#attempt + Math.max(Math.floor(this.#urls.length / 2), 1);
    this.#attempt = this.#skipAttempt - 1;
  }

  /** @param {ServerError} error */
  #isRetryable({ code, retryAfterMs }) {
    return MESSAGE_ERROR_CODES.has(code) ? this.#isMember : RETRYABLE_CODES.has(code) || Boolean(retryAfterMs);
  }

  /**
   * @param {GatewayConnection} connection
   * @param {number} timeoutMs
   */
  #restartSilenceTimer(connection, timeoutMs) {
    connection.silenceTimer.startTimeout(timeoutMs, () => {
      const message = `no message from ${connection.url} for ${timeoutMs} ms`;
      if (!connection.hasMessage && !this.#isMember) this.#silentDialCount++;
      this.#followsSilence = true;
      this.#replaceConnection(connection, new SteadycallError('unreachable', message));
    });
  }

  /**
   * Closes `connection`, and schedules another if none is open. The
   * random part of the delay spreads the clients of a failed gateway over time.
   * @param {GatewayConnection} connection
   * @param {SteadycallError} cause
   */
  #replaceConnection(connection, cause, minDelayMs = 0) {
    const isFailedDial = connection === this.#connections.at(-1) && !connection.hasMessage;
    this.#closeConnections([connection]);
    this.#race?.stop();
    const backoffMs = Math.min(MIN_BACKOFF_MS * 2 ** this.#failureCount++, MAX_BACKOFF_MS);
    const delayMs = minDelayMs + (backoffMs * (1 + Math.random())) / 2;
    if (this.#connections.length === 0) this.#retryTimer = setTimeout(() => this.open(), delayMs);
    else if (isFailedDial) this.#redialTime = performance.now() + delayMs;
    if (!this.isJoined) this.#handler.handleInterruption(cause);
  }
}
