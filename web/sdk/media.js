/** @import { VideoCodec } from './encodings.js' */
/** @import { Offer, SendMessage, ServerMessage, Source } from './protocol.js' */
/** @import { PathSample } from './path-monitor.js' */
import { monitorPath } from './path-monitor.js';
import { Recovery } from './recovery.js';
import { MediaSession } from './session.js';
import { Watchdog } from './watchdog.js';

/** An unanswered Rejoin is repeated at this interval, which also bounds the rate of failing sessions. */
const REJOIN_INTERVAL_MS = 1000;
/** How long a standby's offer may take. A cluster of one node sends none. */
const STANDBY_OFFER_MS = 5000;

/**
 * @typedef {object} MediaHandler
 * @property {SendMessage} send
 * @property {() => void} expectMessage The server follows this event with a message.
 * @property {(source: Source) => MediaStreamTrack | null} getLocalTrack
 * @property {(connection: RTCPeerConnection) => Promise<void>} prepareConnection
 * @property {(audio: RTCRtpReceiver[], video: RTCRtpReceiver[]) => void} handleReceivers
 * @property {(epoch: number) => void} handleTakeover The server has named a new owner of the session.
 * @property {(sample: PathSample) => void} handleSample Packets are arriving.
 * @property {(reason: string) => void} handleInterruption Media has stopped, until the next handleSample.
 * @property {(error: unknown) => void} handleError
 */

/** Keeps one working media session: it routes the server's media messages, and rejoins when the session dies. */
export class MediaSupervisor {
  /** @type {VideoCodec} */
  cameraCodec = 'vp8';
  #handler;
  /** @type {MediaSession | undefined} */
  #session;
  /** @type {Watchdog | undefined} */
  #watchdog;
  #recovery = new Recovery();
  #self = { id: 0, canSubscribe: true };
  /** Why the current session is abandoned, or the empty string. */
  #rejoinReason = '';
  #lastRejoinTime = -Infinity;
  /** The highest epoch that the server has named as the session's owner. */
  #confirmedEpoch = 0;

  /** @param {MediaHandler} handler */
  constructor(handler) {
    this.#handler = handler;
  }

  /** The session to name in a Resume, or 0 to get a new one, and whether media is missing. */
  get sessionState() {
    const sessionId = this.#session && !this.#rejoinReason ? this.#session.id : 0;
    return { sessionId, mediaSilent: Boolean(this.#rejoinReason || this.#watchdog?.isDeferred) };
  }

  get connection() {
    return this.#session?.connection;
  }

  /** @param {ServerMessage} message */
  handleMessage({ offer, takeover, revoke, encodings, rejoin, heartbeat, joined, speakers, slots }) {
    if (joined) {
      this.#self = { id: joined.memberId, canSubscribe: joined.rights.subscribe };
      this.#watchdog?.handleJoined();
    }
    this.#watchdog?.handleSignalling(performance.now(), heartbeat, this.#session?.hasStandby);
    if (offer) this.#handleOffer(offer);
    if (takeover) {
      // The session applies it later, possibly after the new owner's list of speakers has arrived.
      this.#noteTakeover(takeover.epoch);
      this.#watchdog?.handleFailureAge(performance.now(), takeover.failureAgeMs ?? 0);
      this.#session?.handleTakeover(takeover.epoch);
      this.#confirmOwner(takeover.epoch);
    }
    if (revoke) this.#session?.handleRevoke(revoke.epoch);
    if (encodings) this.#session?.handleEncodings(encodings);
    if (speakers) this.#recovery.handleSpeakers(performance.now(), speakers, this.#self);
    if (slots) this.#recovery.handleTiles(slots.tiles ?? [], slots.downlinkBitrate);
    if (rejoin && rejoin.sessionId === this.#session?.id) {
      this.#lastRejoinTime = performance.now();
      this.#abandonSession(rejoin.reason);
    }
    const ownerAgeMs = this.#watchdog?.getOwnerAge(performance.now()) ?? Infinity;
    // Until then no standby could move the session without the gateway.
    if (!this.#session?.hasStandby && ownerAgeMs < STANDBY_OFFER_MS) this.#handler.expectMessage();
  }

  handleSignallingLoss() {
    this.#watchdog?.handleSignallingLoss(performance.now());
  }

  updateSenders() {
    this.#session?.updateSenders();
  }

  close() {
    this.#session?.close();
  }

  /** @param {number} epoch */
  #noteTakeover(epoch) {
    if (!this.#watchdog?.handleTakeover(performance.now(), epoch)) return;
    // The request went to the previous owner, and the new one continues the session sooner than it could replace it.
    if (['media-silence', 'recovery-timeout'].includes(this.#rejoinReason)) this.#rejoinReason = '';
    this.#handler.expectMessage();
  }

  /**
   * The browser's selection of a standby proves no takeover: it also follows an outage of the client's link.
   * @param {number} epoch
   */
  #confirmOwner(epoch) {
    if (!this.#session || epoch <= this.#confirmedEpoch) return;
    this.#confirmedEpoch = epoch;
    this.#handler.handleTakeover(epoch);
  }

  /** @param {Offer} offer */
  #handleOffer(offer) {
    if (!this.#session || offer.sessionId > this.#session.id) {
      this.#confirmedEpoch = offer.epoch;
      this.#startSession(offer.sessionId);
    }
    if (offer.sessionId !== this.#session?.id) return;
    this.#session.handleOffer(offer);
    this.#confirmOwner(offer.epoch);
  }

  /** @param {number} sessionId */
  #startSession(sessionId) {
    if (this.#session) this.#abandonSession('session-replaced');
    this.#session?.close();
    const session = new MediaSession(sessionId, this.cameraCodec, {
      getLocalTrack: this.#handler.getLocalTrack,
      prepareConnection: this.#handler.prepareConnection,
      handleReceivers: this.#handler.handleReceivers,
      handleTakeover: (epoch) => this.#noteTakeover(epoch),
      handleOwnerEpoch: (epoch) => this.#watchdog?.limitTakeoverEpoch(epoch),
      handleAnswer: (answer) => {
        this.#watchdog?.handleAnswer(performance.now());
        this.#handler.send({ answer });
      },
      handleFailure: (error) => {
        this.#handler.handleError(error);
        this.#abandonSession('negotiation-failed');
      },
    });
    session.connection.addEventListener('connectionstatechange', () => {
      if (session.connection.connectionState === 'connected') this.#handler.expectMessage();
    });
    this.#session = session;
    const sendProbe = (/** @type {boolean} */ mediaSilent) => this.#handler.send({ ping: { mediaSilent } });
    this.#watchdog = new Watchdog(performance.now(), sendProbe, this.#recovery, this.#rejoinReason);
    this.#rejoinReason = '';
    void monitorPath(session.connection, (sample) => this.#handleSample(session, sample));
  }

  /**
   * @param {MediaSession} session
   * @param {PathSample} sample
   */
  #handleSample(session, sample) {
    const now = performance.now();
    if (sample.remote?.address) session.handleSelectedAddress(sample.remote.address, sample.remote.port);
    const verdict = this.#watchdog?.checkSample(sample);
    if (verdict && !verdict.isDeferred) this.#abandonSession(verdict.reason);
    if (!this.#rejoinReason) {
      if (verdict) this.#handler.handleInterruption(verdict.reason);
      else if (sample.hasReceived) this.#handler.handleSample(sample);
    } else if (now - this.#lastRejoinTime >= REJOIN_INTERVAL_MS) {
      this.#lastRejoinTime = now;
      this.#handler.send({ rejoin: { sessionId: session.id, reason: this.#rejoinReason } });
    }
    return this.#watchdog?.isUrgent ?? false;
  }

  /**
   * The connection stays open until the next offer, since it may still carry media.
   * @param {string} reason
   */
  #abandonSession(reason) {
    if (this.#rejoinReason) return;
    this.#rejoinReason = reason || 'requested';
    this.#handler.handleInterruption(this.#rejoinReason);
  }
}
