/** @import { Beacon } from './beacon.js' */
/** @import { VideoCodec } from './encodings.js' */
/** @import { Layout } from './layout.js' */
/** @import { Offer, SendMessage, ServerMessage, Source } from './protocol.js' */
/** @import { PathSample } from './path-monitor.js' */
/** @import { SessionHandler } from './session.js' */
/** @import { Signalling } from './signalling.js' */
/** @import { Reception } from './watchdog.js' */
import { BeaconEstimator, listTileSlots } from './beacon.js';
import { SteadycallError } from './errors.js';
import { PathMonitor, SAMPLE_INTERVAL_MS } from './path-monitor.js';
import { FIRST_SSRC, SSRCS_PER_EPOCH } from './protocol.js';
import { MediaSession } from './session.js';
import { isFromLiveOwner, PROBE_INTERVAL_MS, REPLY_TIMEOUT_MS } from './signalling.js';
import { GAP_MS } from './silence-report.js';
import { Watchdog } from './watchdog.js';
import { WatchdogWorker } from './watchdog-worker.js';

/** Applies to the watchdog, and to the samples during a silence. */
const POLL_INTERVAL_MS = 50;
/** This long after the watchdog's deadline, the client reports silence even if the owner still sends packets. */
const MEDIA_LOSS_TIMEOUT_MS = 1800;
/** Covers the handshake, and the ICE restart that adds the standbys, on a weak link. */
const NEW_SESSION_PERIOD_MS = 3000;
/** A timer that is this late follows a stall of the browser, behind which beacons have queued. */
const STALL_THRESHOLD_MS = 300;
/** If no session has connected for this long, the next offer causes the error `media-unreachable`. */
const UNREACHABLE_TIMEOUT_MS = 4500;

/**
 * @typedef {object} MediaHandler
 * @property {SendMessage} send
 * @property {() => Pick<Signalling, 'reachesOwner' | 'sendRejoin' | 'probeGateway' | 'dialIfGatewayIsSilent' | 'redialIfStalled' | 'expectMessage'> | undefined} getSignalling
 * @property {(source: Source) => MediaStreamTrack | null} getLocalTrack
 * @property {() => MediaStreamTrack | null} [getScreenAudioTrack]
 * @property {(connection: RTCPeerConnection, layout: Layout) => Promise<void>} prepareConnection
 * @property {(audio: RTCRtpReceiver[], video: RTCRtpReceiver[]) => void} handleReceivers
 * @property {(video: RTCRtpReceiver[]) => void} [handleAddedSlots]
 * @property {() => number} [countRemoteVideos]
 * @property {(ssrc: number, payload: ArrayBuffer) => void} [handleParity]
 * @property {() => void} [handleSessionChange] Precedes the end of the previous session's tracks, which Chromium shows as black.
 * @property {(epoch: number) => void} handleTakeover The server has named a new owner of the session.
 * @property {(sample: PathSample) => void} handleSample Packets are arriving.
 * @property {(cause: string) => void} handleRejoinStart The request has been issued.
 * @property {() => void} handleRejoinEnd
 * @property {(error: SteadycallError) => void} handleError
 */

/** Keeps one working media session: it routes the server's media messages, and connects the watchdog to them. */
export class MediaSupervisor {
  /** @type {VideoCodec} */
  cameraCodec = 'vp8';
  #handler;
  #watchdog;
  /** @type {WatchdogWorker | undefined} */
  #worker;
  #estimator = new BeaconEstimator();
  /** @type {Map<number, boolean>} For each listed video slot, whether its tile is paused. */
  #slotPauses = new Map();
  /** @type {Map<number, number>} For each video slot, its latest picture outside a pause. */
  #pictureTimes = new Map();
  /** @type {MediaSession | undefined} */
  #session;
  /** @type {PathMonitor | undefined} That of #session. */
  #monitor;
  /** Whether this page can read the session's beacon. */
  #isReadingBeacons = false;
  #packetTime = 0;
  #beaconTime = 0;
  #beaconSsrc = 0;
  #sessionStartTime = 0;
  /** False while #packetTime is that of the session's first offer. */
  #hasPacket = false;
  /** The #packetTime of the latest silence that the standbys were told of. */
  #reportedPacketTime = -Infinity;
  /** The highest epoch that the server has named as the session's owner. */
  #confirmedEpoch = 0;
  /** When the first of the sessions that have not connected was offered, or Infinity once they have been reported. */
  #connectStartTime = Infinity;
  #isClosed = false;

  /** @param {MediaHandler} handler */
  constructor(handler) {
    this.#handler = handler;
    this.#watchdog = new Watchdog({
      sendRejoin: (reason, keepSession) => {
        this.#monitor?.handleRejoinRequest();
        handler.getSignalling()?.sendRejoin({ sessionId: this.#session?.id ?? 0, reason, keepSession });
      },
      handleRejoinStart: handler.handleRejoinStart,
      handleRejoinEnd: handler.handleRejoinEnd,
    });
  }

  get isRejoining() {
    return this.#watchdog.isRejoining;
  }

  /** What a Resume says about the session. */
  get sessionState() {
    return { sessionId: this.#session?.id ?? 0, mediaSilent: this.#session !== undefined && this.#isSilent };
  }

  get connection() {
    return this.#session?.connection;
  }

  get #isSilent() {
    return this.#isSilentFor(PROBE_INTERVAL_MS);
  }

  /** @param {number} durationMs The time without a packet that counts as silence. */
  #isSilentFor(durationMs) {
    const now = performance.now();
    return now - this.#packetTime >= durationMs || now - this.#watchdog.deadline >= MEDIA_LOSS_TIMEOUT_MS;
  }

  /** Starts the watchdog's worker, for which the first session would otherwise wait. */
  startWorker() {
    return (this.#worker ??= new WatchdogWorker());
  }

  /** @param {ServerMessage} message */
  handleMessage(message) {
    if (this.#isClosed) return;
    const { offer, takeover, revoke, encodings, rejoin, joined, slots } = message;
    this.#estimator.handleMessage(message);
    if (isFromLiveOwner(message)) this.#watchdog.handleGatewayMessage(performance.now());
    if (slots) {
      const tiles = (slots.tiles ?? []).filter(({ slot }) => slot >= 0);
      this.#slotPauses = new Map(
        tiles.flatMap((tile) => listTileSlots(tile).map((slot) => [slot, Boolean(tile.paused)])),
      );
      this.provideSlots();
    }
    if (joined) this.#watchdog.handleJoined(performance.now());
    if (joined && !this.#watchdog.isConnected) this.#session?.sendAnswer();
    if (offer) this.#handleOffer(offer);
    if (takeover) {
      this.#session?.handleTakeover(takeover.epoch);
      this.#confirmOwner(takeover.epoch);
    }
    if (revoke) this.#session?.handleRevoke(revoke.epoch);
    if (encodings) this.#session?.handleEncodings(encodings);
    if (rejoin && rejoin.sessionId === this.#session?.id)
      this.#watchdog.handleFailure(performance.now(), rejoin.reason || 'requested');
  }

  handleSubscription() {
    this.#watchdog.handleSubscription(performance.now());
    this.#handler.getSignalling()?.expectMessage();
  }

  handleSignallingLoss() {
    this.#estimator.handleSignallingLoss();
  }

  /** Call it when the number of remote videos may have risen. */
  provideSlots() {
    this.#session?.provideSlots(this.#handler.countRemoteVideos?.() ?? 0, [...this.#slotPauses.keys()]);
  }

  updateSenders() {
    this.#session?.updateSenders();
  }

  close() {
    this.#isClosed = true;
    this.#session?.close();
    this.#worker?.close();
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
    const now = performance.now();
    const isComplete = Boolean(offer.sdp) && !offer.fragment;
    if (offer.sessionId === this.#session?.id) {
      this.#watchdog.handleRestart(now);
    } else if (isComplete && offer.sessionId > (this.#session?.id ?? 0)) {
      if (this.#session) this.#watchdog.handleFailure(now, 'session-replaced');
      this.#reportFailedSessions(now);
      if (this.#isClosed) return; // An event handler has left the room.
      this.#startSession(offer);
    } else return;
    this.#session?.handleOffer(offer);
    this.#confirmOwner(offer.epoch);
  }

  /** @param {number} now The time of a new session's offer, which shows that signalling works. */
  #reportFailedSessions(now) {
    if (!this.#session || this.#watchdog.isConnected) this.#connectStartTime = now;
    if (this.#isClosed || now - this.#connectStartTime < UNREACHABLE_TIMEOUT_MS) return;
    this.#connectStartTime = Infinity;
    const message = `signalling works, but no media session has connected to the room's node in ${UNREACHABLE_TIMEOUT_MS} ms`;
    this.#handler.handleError(new SteadycallError('media-unreachable', message));
  }

  /** @param {Offer} offer */
  #startSession({ sessionId, epoch, sdp }) {
    const watchdog = this.#watchdog;
    const worker = this.startWorker();
    this.#handler.handleSessionChange?.();
    this.#session?.close();
    /** @type {(time: number, ssrc: number, beacon: Beacon) => void} */
    const handleBeacon = (time, ssrc, beacon) => {
      if (session.isClosed) return;
      this.#beaconTime = performance.now();
      this.#recordPacket(this.#beaconTime);
      // The gateway may have failed with the previous owner, and only its messages end the pause of a tile.
      if (this.#beaconSsrc !== 0 && ssrc !== this.#beaconSsrc) this.#handler.getSignalling()?.expectMessage();
      this.#beaconSsrc = ssrc;
      watchdog.handleBeacon(time, ssrc, beacon, this.#limitPausedTiles(monitor.getReception(time, ssrc, beacon)));
    };
    /** @type {SessionHandler} */
    const sessionHandler = {
      getLocalTrack: this.#handler.getLocalTrack,
      getScreenAudioTrack: this.#handler.getScreenAudioTrack,
      prepareConnection: (connection, layout) =>
        Promise.all([this.#handler.prepareConnection(connection, layout), worker.started]),
      handleReceivers: this.#handler.handleReceivers,
      handleAddedSlots: this.#handler.handleAddedSlots,
      handleBeaconReceiver: (receiver) => {
        this.#isReadingBeacons = worker.readBeacons(receiver, handleBeacon, (ssrc, payload) => {
          if (!session.isClosed) this.#handler.handleParity?.(ssrc, payload);
        });
        if (this.#isReadingBeacons) void this.#runPollLoop(session, worker);
      },
      handleAnswer: (answer) => this.#handler.send({ answer }),
      handleFailure: (error) => {
        this.#handler.handleError(new SteadycallError('negotiation-failed', String(error)));
        // A first offer that fails waits for the connect timeout, which bounds the rate of failing sessions.
        if (watchdog.isConnected && !session.isClosed) watchdog.handleFailure(performance.now(), 'negotiation-failed');
      },
    };
    const session = new MediaSession(sessionId, this.cameraCodec, sessionHandler, sdp);
    const { connection } = session;
    const monitor = new PathMonitor(connection);
    connection.addEventListener('connectionstatechange', () => {
      if (connection.connectionState === 'connected' && !watchdog.isConnected)
        watchdog.handleConnectivity(performance.now());
      // After an ICE restart of a failed connection, Firefox receives and reports `connected`, but sends no SRTP.
      // Chromium reports `failed` about 18 s into an outage, and continues after it.
      const mayContinue = watchdog.isRejoining && globalThis.navigator?.userAgent?.includes('Chrome/');
      if (connection.connectionState === 'failed' && watchdog.isConnected && !mayContinue)
        watchdog.handleFailure(performance.now(), 'connect-failure');
    });
    this.#session = session;
    this.provideSlots();
    this.#monitor = monitor;
    this.#confirmedEpoch = epoch;
    this.#isReadingBeacons = false;
    this.#packetTime = performance.now();
    this.#sessionStartTime = this.#packetTime;
    this.#hasPacket = false;
    watchdog.handleSessionStart(this.#packetTime);
    void this.#runSampleLoop(session, monitor, worker);
  }

  /**
   * The frames of a tile do not count while it is listed as paused,
   * since the message that ends the pause may be held up at a gateway.
   * A paused tile may also have moved since, to any slot that is not listed.
   * @param {Reception} reception
   * @returns {Reception}
   */
  #limitPausedTiles(reception) {
    return {
      ...reception,
      getPictureTime: (slot) => {
        const isPaused = this.#slotPauses.get(slot) ?? [...this.#slotPauses.values()].includes(true);
        if (!isPaused) this.#pictureTimes.set(slot, reception.getPictureTime(slot));
        return this.#pictureTimes.get(slot) ?? -Infinity;
      },
    };
  }

  /**
   * Without readable beacons the samples are the only evidence, so the watchdog is polled after each, as of its time.
   * @param {MediaSession} session
   * @param {PathMonitor} monitor
   * @param {WatchdogWorker} worker
   */
  async #runSampleLoop(session, monitor, worker) {
    while (!session.isClosed) {
      const sample = await monitor.readSample();
      const { time, hasReceived, remote } = sample;
      if (session.isClosed) return;
      if (remote?.address) session.handleSelectedAddress(remote.address, remote.port);
      if (hasReceived && this.#watchdog.isConnected) {
        this.#recordPacket(performance.now());
        if (!this.#isReadingBeacons) this.#raiseWatermarks(session, monitor);
        this.#handler.handleSample(sample);
      }
      // A sample dates a packet up to SAMPLE_INTERVAL_MS too late, and a beacon dates itself.
      const gapMs = time - (this.#isReadingBeacons ? this.#beaconTime : this.#packetTime);
      if (!hasReceived && this.#hasPacket && gapMs >= GAP_MS) session.silenceReporter.reportGap();
      if (!this.#isReadingBeacons) this.#pollWatchdog(time);
      await worker.waitFor(hasReceived ? SAMPLE_INTERVAL_MS : POLL_INTERVAL_MS);
    }
  }

  /**
   * Follows a sample with new packets, the last of which may be as old as the sample interval.
   * @param {MediaSession} session Its beacon is unreadable.
   * @param {PathMonitor} monitor
   */
  #raiseWatermarks(session, monitor) {
    const now = performance.now();
    const ssrc = FIRST_SSRC + session.appliedEpoch * SSRCS_PER_EPOCH;
    const beacon = this.#estimator.estimateBeacon(now, SAMPLE_INTERVAL_MS);
    this.#watchdog.handleBeacon(now, ssrc, beacon, monitor.getReception(now, ssrc, beacon));
  }

  /**
   * @param {MediaSession} session
   * @param {WatchdogWorker} worker
   */
  async #runPollLoop(session, worker) {
    while (!session.isClosed) {
      const startTime = performance.now();
      const remainingMs = this.isRejoining ? Infinity : Math.ceil(this.#watchdog.deadline - startTime);
      let time = await worker.waitFor(Math.min(POLL_INTERVAL_MS, remainingMs));
      if (time - startTime > STALL_THRESHOLD_MS) time = await worker.waitFor(2 * SAMPLE_INTERVAL_MS);
      if (!session.isClosed) this.#pollWatchdog(time);
    }
  }

  /** @param {number} now */
  #pollWatchdog(now) {
    const watchdog = this.#watchdog;
    const signalling = this.#handler.getSignalling();
    if (!this.#isClosed) watchdog.poll(now, signalling?.reachesOwner ?? false);
    if (watchdog.isDownlinkStalled(now)) this.#session?.refreshFallback();
    const needsGateway = watchdog.isRejoining || watchdog.needsGateway;
    if (this.#isClosed || !(this.#isSilent || needsGateway)) return;
    // The first packet can follow the handshake by a round trip. A report before it could justify a false takeover.
    const mediaSilent = this.#isSilent && watchdog.isConnected && (this.#hasPacket || watchdog.isRejoining);
    if (mediaSilent && now - this.#packetTime >= PROBE_INTERVAL_MS && this.#reportedPacketTime !== this.#packetTime) {
      this.#reportedPacketTime = this.#packetTime;
      this.#session?.silenceReporter.reportSilence();
    }
    const needsOwner = needsGateway || !watchdog.isConnected;
    signalling?.probeGateway(mediaSilent, needsOwner, !this.#isSilentFor(REPLY_TIMEOUT_MS));
    if (mediaSilent && now - this.#sessionStartTime < NEW_SESSION_PERIOD_MS) signalling?.dialIfGatewayIsSilent();
  }

  /** @param {number} now */
  #recordPacket(now) {
    if (now - this.#packetTime >= REPLY_TIMEOUT_MS) this.#handler.getSignalling()?.redialIfStalled();
    this.#packetTime = now;
    this.#hasPacket = true;
  }
}
