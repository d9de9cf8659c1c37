/** @import { PathSample } from './path-monitor.js' */
/** @import { VideoCodec } from './encodings.js' */
/** @import { Offer, SendMessage, ServerMessage, Source } from './protocol.js' */
/** @import { Signalling } from './signalling.js' */
import { BeaconWorker } from './beacon.js';
import { PathMonitor } from './path-monitor.js';
import { MediaSession } from './session.js';
import { PROBE_INTERVAL_MS, REPLY_TIMEOUT_MS } from './signalling.js';
import { Watchdog } from './watchdog.js';

/** Adds half its value to Firefox's takeover gap. Each sample costs a getStats call. */
const SAMPLE_INTERVAL_MS = 100;
const POLL_INTERVAL_MS = 50;
/** This long after the watchdog's deadline, the client reports silence even if the owner still sends packets. */
const MEDIA_LOSS_TIMEOUT_MS = 1800;
/** A poll that is this late follows a stall of the page, behind which beacons have queued. */
const STALL_THRESHOLD_MS = 300;

/**
 * @typedef {object} MediaHandler
 * @property {SendMessage} send
 * @property {() => Signalling | undefined} getSignalling
 * @property {(source: Source) => MediaStreamTrack | null} getLocalTrack
 * @property {(audio: RTCRtpReceiver[], video: RTCRtpReceiver[]) => void} handleReceivers
 * @property {(receiver: RTCRtpReceiver, fallbackSlot?: number) => void} handleVideoReceiver
 * @property {(ssrc: number, payload: ArrayBuffer) => void} handleParity
 * @property {() => Promise<void>} prepareReceivers
 * @property {() => void} handleSessionEnd Precedes the end of a replaced session's tracks.
 * @property {() => number} countRemoteVideos
 * @property {(epoch: number) => void} handleTakeover
 * @property {(sample: PathSample) => void} handlePackets
 * @property {(cause: string) => void} handleRejoinStart
 * @property {() => void} handleRejoinEnd
 * @property {(error: unknown) => void} handleError
 */

/** Keeps one working media session: it routes the server's media messages, and connects the watchdog to them. */
export class MediaSupervisor {
  /** @type {VideoCodec} */
  cameraCodec = 'vp8';
  #handler;
  #watchdog;
  /** @type {MediaSession | undefined} */
  #session;
  #packetTime = 0;

  /** @param {MediaHandler} handler */
  constructor(handler) {
    this.#handler = handler;
    this.#watchdog = new Watchdog({
      sendRejoin: (reason, keepSession) =>
        handler.getSignalling()?.sendRejoin({ rejoin: { sessionId: this.#session?.id ?? 0, reason, keepSession } }),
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

  get #isSilent() {
    const now = performance.now();
    return now - this.#packetTime >= PROBE_INTERVAL_MS || now - this.#watchdog.deadline >= MEDIA_LOSS_TIMEOUT_MS;
  }

  get connection() {
    return this.#session?.connection;
  }

  /** @param {ServerMessage} message */
  handleMessage({ offer, takeover, revoke, encodings, rejoin, joined, heartbeat, error }) {
    if (this.#session?.isClosed) return;
    if (!error && (!heartbeat || heartbeat.ownerAlive)) this.#watchdog.handleGatewayMessage(performance.now());
    if (joined) this.#watchdog.handleJoined(performance.now());
    if (joined && !this.#watchdog.isConnected) this.#session?.sendAnswer();
    if (offer) this.#handleOffer(offer);
    this.#session?.addMissingSlots();
    if (takeover) this.#session?.handleTakeover(takeover.epoch);
    if (revoke) this.#session?.handleRevoke(revoke.epoch);
    if (encodings) this.#session?.handleEncodings(encodings);
    if (rejoin && rejoin.sessionId === this.#session?.id)
      this.#watchdog.handleFailure(performance.now(), rejoin.reason || 'requested');
  }

  handleSubscription() {
    this.#watchdog.handleSubscription(performance.now());
  }

  updateSenders() {
    this.#session?.updateSenders();
  }

  close() {
    this.#session?.close();
  }

  /** @param {Offer} offer */
  #handleOffer(offer) {
    const previous = this.#session;
    if (offer.sessionId === previous?.id) this.#watchdog.handleRestart(performance.now());
    if (!previous || offer.sessionId > previous.id) {
      if (previous) this.#watchdog.handleFailure(performance.now(), 'session-replaced');
      if (previous?.isClosed) return; // An event handler left the room.
      if (previous) this.#handler.handleSessionEnd();
      previous?.close();
      this.#startSession(offer);
    }
    if (offer.sessionId === this.#session?.id) this.#session.handleOffer(offer);
  }

  /** @param {Offer} offer */
  #startSession({ sessionId, sdp }) {
    const watchdog = this.#watchdog;
    /** @type {(ssrc: number, beacon: import('./beacon.js').Beacon) => void} */
    const handleBeacon = (ssrc, beacon) => {
      if (session.isClosed) return;
      this.#recordPacket();
      watchdog.handleBeacon(performance.now(), ssrc, beacon, monitor.getReception(ssrc));
    };
    const worker = new BeaconWorker(handleBeacon, this.#handler.handleParity);
    const session = new MediaSession(sessionId, this.cameraCodec, {
      getLocalTrack: this.#handler.getLocalTrack,
      handleReceivers: this.#handler.handleReceivers,
      prepareReceivers: this.#handler.prepareReceivers,
      handleVideoReceiver: this.#handler.handleVideoReceiver,
      countRemoteVideos: this.#handler.countRemoteVideos,
      handleBeaconReceiver: (receiver) => worker.readBeacons(receiver),
      handleTakeover: this.#handler.handleTakeover,
      handleAnswer: (answer) => this.#handler.send({ answer }),
      handleFailure: (error) => {
        this.#handler.handleError(error);
        // A first offer that fails waits for the connect timeout, so that such sessions do not follow each other at once.
        if (watchdog.isConnected) watchdog.handleFailure(performance.now(), 'negotiation-failed');
      },
    });
    const { connection } = session;
    const monitor = new PathMonitor(connection);
    connection.addEventListener('connectionstatechange', () => {
      if (connection.connectionState === 'connected' && !watchdog.isConnected)
        watchdog.handleConnectivity(performance.now());
    });
    this.#session = session;
    this.#packetTime = performance.now();
    watchdog.handleSessionStart(this.#packetTime, sdp.includes('a=msid:beacon '));
    void this.#samplePath(session, monitor, worker);
    void this.#pollWatchdog(session, worker).finally(() => worker.close());
  }

  /**
   * @param {MediaSession} session
   * @param {PathMonitor} monitor
   * @param {BeaconWorker} worker
   */
  async #samplePath(session, monitor, worker) {
    while (!session.isClosed) {
      const sample = await monitor.readSample();
      const { hasReceived, remote } = sample;
      if (session.isClosed) return;
      if (remote?.address && remote.port) session.handleSelectedAddress(remote.address, remote.port);
      if (hasReceived && this.#watchdog.isConnected) {
        this.#recordPacket();
        if (!worker.isReading) this.#watchdog.handleConnectivity(this.#packetTime);
        this.#handler.handlePackets(sample);
      }
      await worker.sleep(hasReceived ? SAMPLE_INTERVAL_MS : SAMPLE_INTERVAL_MS / 2);
    }
  }

  /**
   * @param {MediaSession} session
   * @param {BeaconWorker} worker
   */
  async #pollWatchdog(session, worker) {
    const watchdog = this.#watchdog;
    while (!session.isClosed) {
      const now = performance.now();
      const signalling = this.#handler.getSignalling();
      watchdog.poll(now, signalling?.reachesOwner ?? false);
      if (this.#isSilent || watchdog.isRejoining)
        signalling?.probeGateway(this.#isSilent && watchdog.isConnected, watchdog.isRejoining || !watchdog.isConnected);
      if (watchdog.isDownlinkStalled(now)) session.refreshFallback(now);
      await worker.sleep(watchdog.isRejoining ? POLL_INTERVAL_MS : Math.min(POLL_INTERVAL_MS, watchdog.deadline - now));
      if (performance.now() - now > STALL_THRESHOLD_MS) await worker.sleep(2 * SAMPLE_INTERVAL_MS);
    }
  }

  #recordPacket() {
    const now = performance.now();
    if (now - this.#packetTime >= REPLY_TIMEOUT_MS) this.#handler.getSignalling()?.redialIfStalled();
    this.#packetTime = now;
  }
}
