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
const RESTART_TIMEOUT_MS = 3000;
const MAX_BACKOFF_SHIFT = 3;
const BACKOFF_RESET_MS = 10_000;
const MAX_RETRY_DELAY_MS = 10_000;
const MAX_CLOCK_DRIFT_MS = 0.05;
const DOWNLINK_STALL_TIMEOUT_MS = 600;

/**
 * @typedef {object} WatchdogOutput
 * @property {(cause: string, keepSession: boolean) => void} sendRejoin `keepSession` asks for an ICE restart.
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
  #lastBeacon = { ssrc: 0, sendMs: 0, time: 0, arrivalTime: 0 };
  /** Empty unless a rejoin is in progress. */
  #cause = '';
  #needsNewSession = false;
  /** Only RESTART_TIMEOUT_MS has set #needsNewSession. Media that returns then clears both, as does #hasOutageEnded. */
  #hasRestartTimedOut = false;
  /** Whether a beacon has ended an outage since the latest request. */
  #hasOutageEnded = false;
  /**
   * When an offer first followed the latest request.
   * @type {number | undefined}
   */
  #offerTime;
  /**
   * When an offer last followed that request or its latest repetition.
   * @type {number | undefined}
   */
  #lastOfferTime;
  #retryTime = 0;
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
    this.#isConnected = this.#needsNewSession = this.#hasRestartTimedOut = false;
    this.#lastBeacon.ssrc = 0;
    this.#connectDeadline = this.#retryTime = now + (CONNECT_TIMEOUT_MS << Math.max(this.#backoffShift - 1, 0));
    this.#offerTime = this.#lastOfferTime = now;
  }

  /**
   * Takes each later offer.
   * @param {number} now
   */
  handleRestart(now) {
    if (this.#needsNewSession) return;
    this.#lastOfferTime = now;
    if (!this.#isConnected || this.#offerTime !== undefined) return;
    this.#offerTime = now;
    this.#retryTime = now + (RESTART_TIMEOUT_MS << this.#backoffShift);
  }

  /**
   * Raises both watermarks to `now`, or to the offer of a rejoin's new session. Call it when the
   * handshake completes.
   * @param {number} now
   */
  handleConnectivity(now) {
    let watermark = now;
    if (!this.#isConnected && this.isRejoining) {
      watermark = this.#offerTime ?? -Infinity;
      this.#retryTime = Math.max(this.#retryTime, now + RETRY_TIMEOUT_MS);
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
  handleBeacon(now, ssrc, { sendMs, audioAgeMs, videoAgeMs, hasSpeech, tiles }, reception) {
    const endsOutage = this.#getOutageMs(now) > 0;
    this.#hasOutageEnded ||= endsOutage;
    const last = this.#lastBeacon;
    const elapsedMs = (sendMs - last.sendMs) | 0; // The node's clock wraps at 32 bits.
    const time = ssrc === last.ssrc ? Math.min(now, last.time + elapsedMs + MAX_CLOCK_DRIFT_MS) : now;
    this.#lastBeacon = { ssrc, sendMs, time, arrivalTime: now };
    // A new owner may lack a recent subscription.
    if (ssrc !== last.ssrc && now - this.#subscribeTime < REPLICATION_MS) {
      this.#subscribeTime = now;
      this.needsGateway = last.ssrc !== 0;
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
    // Watermarks that rise show a working session behind a long queue.
    if ((this.deadline > previousDeadline || endsOutage) && this.#offerTime !== undefined) {
      const postponedTime = Math.min(now + RESTART_TIMEOUT_MS, this.#offerTime + MAX_RETRY_DELAY_MS);
      this.#retryTime = Math.max(this.#retryTime, postponedTime);
    }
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
   * Takes any signalling message except an error.
   * @param {number} now
   */
  handleGatewayMessage(now) {
    this.#gatewayTime = now;
    this.needsGateway = false;
  }

  /**
   * Takes a Joined message, and repeats a request that may have been lost before it.
   * @param {number} now
   */
  handleJoined(now) {
    if (this.#subscribeTime > -Infinity) this.#subscribeTime = now; // The client repeats its subscription.
    if (this.#isConnected) this.#backoffShift = 0;
    if (this.isRejoining && (this.#isConnected || this.#needsNewSession)) this.#sendRequest(now);
    else if (this.isRejoining && this.#lastOfferTime === undefined) this.#repeatRequest();
  }

  /**
   * Requests a new session in place of one that cannot continue.
   * @param {number} now
   * @param {string} cause
   */
  handleFailure(now, cause) {
    this.#hasRestartTimedOut = false;
    if (this.#needsNewSession) return;
    this.#needsNewSession = true;
    this.#startRejoin(now, cause);
  }

  /**
   * Acts on the deadlines.
   * @param {number} now
   * @param {boolean} isAttached Joined has arrived on the present signalling connection. Without it the client's
   *   own link may be out, which is no reason to give up the session.
   */
  poll(now, isAttached) {
    const { deadline, cause } = this.#findEarliestDeadline();
    const hasMedia = this.#isConnected && deadline - now >= REJOIN_END_MARGIN_MS;
    const outageMs = this.#getOutageMs(now);
    const awaitsOutageEnd = this.#offerTime !== undefined && outageMs > 0 && outageMs < RESTART_TIMEOUT_MS;
    if (!this.isRejoining) {
      if (now < deadline) return;
      this.#needsNewSession = !this.#isConnected;
      this.#startRejoin(now, cause);
    } else if (this.#lastOfferTime !== undefined && hasMedia) {
      this.#cause = '';
      this.#rejoinEndTime = now;
      this.#output.handleRejoinEnd();
    } else if (this.#hasRestartTimedOut && (hasMedia || this.#hasOutageEnded)) {
      // The owner keeps the session of a client whose downlink alone is out.
      this.#needsNewSession = this.#hasRestartTimedOut = false;
      this.#sendRequest(now);
    } else if (isAttached && now >= this.#retryTime && !awaitsOutageEnd) {
      if (this.#offerTime !== undefined && !hasMedia) {
        this.#hasRestartTimedOut = this.#isConnected;
        this.#needsNewSession = true;
        this.#backoffShift = Math.min(this.#backoffShift + 1, MAX_BACKOFF_SHIFT);
      }
      this.#sendRequest(now);
    } else if (now - (this.#lastOfferTime ?? now) >= AUDIO_TIMEOUT_MS) {
      this.#repeatRequest();
    }
  }

  /**
   * Returns the time since the session's latest beacon if that exceeds DOWNLINK_STALL_TIMEOUT_MS, and otherwise 0.
   * @param {number} now
   */
  #getOutageMs(now) {
    const silenceMs = now - this.#lastBeacon.arrivalTime;
    return this.#lastBeacon.ssrc !== 0 && silenceMs > DOWNLINK_STALL_TIMEOUT_MS ? silenceMs : 0;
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
    this.#sendRequest(now);
    if (!wasRejoining) this.#output.handleRejoinStart(cause);
  }

  /** @param {number} now */
  #sendRequest(now) {
    this.#offerTime = this.#lastOfferTime = undefined;
    this.#retryTime = now + RETRY_TIMEOUT_MS;
    this.#hasOutageEnded = false;
    this.#output.sendRejoin(this.#cause, !this.#needsNewSession);
  }

  /** Covers a failure since the last offer. It does not postpone a new session. */
  #repeatRequest() {
    this.#lastOfferTime = undefined;
    this.#output.sendRejoin(this.#cause, true);
  }
}
