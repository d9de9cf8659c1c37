// A client rejoins when its audio watermark is 900 ms old, or its video watermark 2,800 ms. The Go package
// internal/sdk/watchdog is the same state machine, with more comments. Both pass protocol/testdata/watchdog.json.
/** @import { Beacon } from './beacon.js' */

const AUDIO_TIMEOUT_MS = 900;
const VIDEO_TIMEOUT_MS = 2800;
const REJOIN_END_MARGIN_MS = 200;
const DELIVERY_MS = 500;
const REPLICATION_MS = 3000;
const MAX_PICTURE_AGE_MS = 700;
const CONNECT_TIMEOUT_MS = 5000;
const RETRY_TIMEOUT_MS = 2000;
const PATH_TIMEOUT_MS = 3000;
const MAX_BACKOFF_SHIFT = 3;
const BACKOFF_RESET_MS = 10_000;
const RECEPTION_TIMEOUT_MS = 10_000;
const CONTACT_LIFETIME_MS = 600;
const MIN_RISE_MS = 50;
const MAX_CLOCK_DRIFT_MS = 0.05;
const DOWNLINK_STALL_TIMEOUT_MS = 600;

/**
 * @typedef {object} WatchdogOutput
 * @property {(cause: string, keepSession: boolean) => void} sendRejoin With `keepSession` the owner tests the path.
 * @property {(cause: string) => void} handleRejoinStart
 * @property {() => void} handleRejoinEnd
 */

/**
 * What the client has received from the node that sent a beacon.
 * @typedef {object} Reception
 * @property {() => number} getAudioTime When an audio packet last arrived.
 * @property {(slot: number) => number} getPictureTime When the video slot last decoded a frame.
 */

/** Decides when a client rejoins, through all its sessions. Times are in milliseconds on one monotonic clock. */
export class Watchdog {
  #output;
  #isConnected = false;
  #connectDeadline = Infinity;
  #audioWatermark = 0;
  #videoWatermark = 0;
  #subscribeTime = -Infinity;
  /**
   * Whether only a message from a gateway can prevent a rejoin, because a new owner may lack the subscription. The
   * client's gateway may have failed together with the previous owner.
   */
  needsGateway = false;
  #gatewayTime = 0;
  /** The beacon with this SSRC and send time would have arrived at `time`, had it not queued. */
  #lastBeacon = { ssrc: 0, sendMs: 0, time: 0 };
  /** The latest deadline that a beacon would have set, had all of its media arrived. */
  #claimedDeadline = -Infinity;
  /** The contact clock had the value #contactMs at #contactTime. */
  #contactMs = 0;
  #contactTime = -Infinity;
  /** Empty unless a rejoin is in progress. */
  #cause = '';
  /** Whether the session cannot continue. */
  #hasFailed = false;
  /** Whether the latest request was for a new session. */
  #isReplacing = false;
  /**
   * That of the first request that has had no offer.
   * @type {number | undefined}
   */
  #requestTime;
  /** That of the latest request that has had one. */
  #answeredTime = -Infinity;
  /** When the request is repeated. */
  #retryTime = 0;
  #offerTime = 0;
  /** The session is given up when the contact clock reaches either. The first is Infinity until the owner has answered. */
  #pathLimitMs = Infinity;
  #receptionLimitMs = 0;
  #rejoinEndTime = -Infinity;
  #backoffShift = 0;

  /** @param {WatchdogOutput} output */
  constructor(output) {
    this.#output = output;
  }

  get isRejoining() {
    return this.#cause !== '';
  }

  get isConnected() {
    return this.#isConnected;
  }

  /** When `poll` starts a rejoin unless a watermark rises. During a rejoin, call `poll` regularly. */
  get deadline() {
    return this.#findEarliestDeadline().deadline;
  }

  /**
   * Takes the first offer of a session.
   * @param {number} now
   */
  handleSessionStart(now) {
    this.#isConnected = this.#hasFailed = this.#isReplacing = false;
    this.#lastBeacon.ssrc = 0;
    const timeoutMs = CONNECT_TIMEOUT_MS << Math.max(this.#backoffShift - 1, 0);
    this.#offerTime = now;
    this.#connectDeadline = now + timeoutMs;
    this.#pathLimitMs = Infinity;
    this.#recordOffer(now, timeoutMs);
  }

  /**
   * Takes each later offer, with or without SDP.
   * @param {number} now
   */
  handleRestart(now) {
    if (!this.#isReplacing) this.#recordOffer(now, PATH_TIMEOUT_MS << this.#backoffShift);
  }

  /**
   * @param {number} now
   * @param {number} timeoutMs
   */
  #recordOffer(now, timeoutMs) {
    this.#answeredTime = this.#requestTime ?? this.#answeredTime;
    this.#requestTime = undefined;
    this.#retryTime = now + AUDIO_TIMEOUT_MS;
    if (this.#pathLimitMs < Infinity) return;
    this.#pathLimitMs = this.#getContactClock(now) + timeoutMs;
    this.#receptionLimitMs = this.#getContactClock(now) + Math.max(timeoutMs, RECEPTION_TIMEOUT_MS);
  }

  /**
   * Raises both watermarks to `now`, or to the offer of a rejoin's new session. Call it when the
   * handshake completes.
   * @param {number} now
   */
  handleConnectivity(now) {
    let watermark = now;
    if (!this.#isConnected && this.isRejoining) {
      watermark = this.#offerTime;
      this.#pathLimitMs = Math.max(this.#pathLimitMs, this.#getContactClock(now) + RETRY_TIMEOUT_MS);
    }
    this.#isConnected = true;
    this.#audioWatermark = this.#videoWatermark = watermark;
  }

  /**
   * Accepts what the node claims to have sent only as far as `reception` confirms it.
   * @param {number} now
   * @param {number} ssrc
   * @param {Beacon} beacon
   * @param {Reception} reception
   */
  handleBeacon(now, ssrc, { sendMs, audioAgeMs, videoAgeMs, hasSpeech, isClientUnheard, tiles }, reception) {
    const last = this.#lastBeacon;
    const elapsedMs = (sendMs - last.sendMs) | 0; // The node's clock wraps at 32 bits.
    // A beacon behind an offer was sent after that offer's request, even if the node's clock has been suspended.
    const unqueuedTime = Math.max(last.time + elapsedMs + MAX_CLOCK_DRIFT_MS, this.#answeredTime);
    const time = ssrc === last.ssrc ? Math.min(now, unqueuedTime) : now;
    this.#lastBeacon = { ssrc, sendMs, time };
    // A new owner may lack a recent subscription.
    if (ssrc !== last.ssrc && now - this.#subscribeTime < REPLICATION_MS) {
      this.#subscribeTime = now;
      this.needsGateway = last.ssrc !== 0;
    }

    const claimedDeadline = time + Math.min(AUDIO_TIMEOUT_MS - audioAgeMs, VIDEO_TIMEOUT_MS - videoAgeMs);
    if (claimedDeadline - this.#claimedDeadline >= MIN_RISE_MS) {
      this.#claimedDeadline = claimedDeadline;
      this.#pathLimitMs = Math.max(this.#pathLimitMs, this.#getContactClock(now) + PATH_TIMEOUT_MS);
    }
    // The media that last arrived was as old then as the node's claim is now.
    const audio = time - audioAgeMs - (hasSpeech ? now - reception.getAudioTime() : 0);
    const pictureTime = Math.min(now, ...tiles.map((slots) => Math.max(...slots.map(reception.getPictureTime))));
    const video = Math.min(
      time - videoAgeMs,
      pictureTime - Math.min(now - time + videoAgeMs, MAX_PICTURE_AGE_MS),
      this.#gatewayTime - this.#subscribeTime < DELIVERY_MS ? this.#gatewayTime : Infinity,
    );
    const previousDeadline = this.deadline;
    this.#audioWatermark = Math.max(this.#audioWatermark, audio);
    this.#videoWatermark = Math.max(this.#videoWatermark, video);
    if (isClientUnheard) {
      this.#audioWatermark = Math.min(this.#audioWatermark, time - audioAgeMs);
      this.#videoWatermark = Math.min(this.#videoWatermark, time - videoAgeMs);
    }
    if (this.deadline - previousDeadline >= MIN_RISE_MS)
      this.#receptionLimitMs = Math.max(this.#receptionLimitMs, this.#getContactClock(now) + RECEPTION_TIMEOUT_MS);
  }

  /**
   * Returns the total time for which the owner has been answering by signalling.
   * @param {number} now
   */
  #getContactClock(now) {
    return this.#contactMs + Math.min(now - this.#contactTime, CONTACT_LIFETIME_MS);
  }

  /**
   * Reports whether the node's packets, and so its requests for repairs, are missing or far too late.
   * @param {number} now
   */
  isDownlinkStalled(now) {
    return this.#lastBeacon.ssrc !== 0 && now - this.#lastBeacon.time > DOWNLINK_STALL_TIMEOUT_MS;
  }

  /**
   * Holds the video watermark until `handleGatewayMessage`: a beacon covers only the tiles that its node knows.
   * @param {number} now
   */
  handleSubscription(now) {
    this.#subscribeTime = now;
  }

  /**
   * Takes any signalling message that shows a live owner.
   * @param {number} now
   */
  handleGatewayMessage(now) {
    this.#gatewayTime = now;
    this.needsGateway = false;
    // Messages also arrive while only the client's uplink is out, but no answer to its request does.
    if (now - (this.#requestTime ?? now) >= CONTACT_LIFETIME_MS) return;
    this.#contactMs = this.#getContactClock(now);
    this.#contactTime = now;
  }

  /**
   * Takes a Joined message, and repeats a request that may have been lost before it.
   * @param {number} now
   */
  handleJoined(now) {
    if (this.#subscribeTime > -Infinity) this.#subscribeTime = now; // The client repeats its subscription.
    if (this.#isConnected) this.#backoffShift = 0;
    if (this.#isConnected && !this.#isReplacing) this.#pathLimitMs = Infinity; // The owner may be a new one.
    if (!this.isRejoining || (!this.#isConnected && this.#requestTime === undefined)) return;
    this.#requestTime = undefined;
    this.#sendRequest(now);
  }

  /**
   * Requests a new session in place of one that cannot continue.
   * @param {number} now
   * @param {string} cause
   */
  handleFailure(now, cause) {
    this.#hasFailed = true;
    if (!this.#isReplacing) this.#startRejoin(now, cause);
  }

  /**
   * Acts on the deadlines.
   * @param {number} now
   * @param {boolean} isAttached Joined has arrived on the present signalling connection.
   */
  poll(now, isAttached) {
    const { deadline, cause } = this.#findEarliestDeadline();
    const isAnswered = this.#requestTime === undefined;
    const needsNewSession = this.#needsNewSession(now);
    if (!this.isRejoining) {
      if (now < deadline) return;
      this.#hasFailed = !this.#isConnected;
      this.#startRejoin(now, cause);
    } else if (isAnswered && this.#hasMedia(now)) {
      this.#cause = '';
      this.#rejoinEndTime = now;
      this.#output.handleRejoinEnd();
    } else if (needsNewSession && !this.#isReplacing) {
      this.#hasFailed = !this.#isConnected;
      this.#backoffShift = Math.min(this.#backoffShift + 1, MAX_BACKOFF_SHIFT);
      this.#sendRequest(now);
    } else if (needsNewSession !== this.#isReplacing || (now >= this.#retryTime && (isAttached || isAnswered))) {
      // The owner keeps the session of a client whose downlink alone is out, so a request for a new one can be withdrawn.
      this.#sendRequest(now);
    }
  }

  /** @param {number} now */
  #hasMedia(now) {
    return this.#isConnected && this.deadline - now >= REJOIN_END_MARGIN_MS;
  }

  /** @param {number} now */
  #needsNewSession(now) {
    const limitMs = this.#pathLimitMs < Infinity ? Math.min(this.#pathLimitMs, this.#receptionLimitMs) : Infinity;
    return this.#hasFailed || (this.#getContactClock(now) >= limitMs && !this.#hasMedia(now));
  }

  #findEarliestDeadline() {
    if (!this.#isConnected) return { deadline: this.#connectDeadline, cause: 'connect-failure' };
    const audio = this.#audioWatermark + AUDIO_TIMEOUT_MS;
    const video = this.#videoWatermark + VIDEO_TIMEOUT_MS;
    return video < audio ? { deadline: video, cause: 'recovery-timeout' } : { deadline: audio, cause: 'media-silence' };
  }

  /**
   * @param {number} now
   * @param {string} cause
   */
  #startRejoin(now, cause) {
    const wasRejoining = this.isRejoining;
    if (!wasRejoining && now - this.#rejoinEndTime >= BACKOFF_RESET_MS) this.#backoffShift = 0;
    this.#cause = cause;
    this.#pathLimitMs = Infinity;
    this.#sendRequest(now);
    if (!wasRejoining) this.#output.handleRejoinStart(cause);
  }

  /** @param {number} now */
  #sendRequest(now) {
    this.#requestTime ??= now;
    this.#retryTime = now + RETRY_TIMEOUT_MS;
    this.#isReplacing = this.#needsNewSession(now);
    this.#output.sendRejoin(this.#cause, !this.#isReplacing);
  }
}
