/** @import { VideoCodec } from './encodings.js' */
/** @import { Answer, Encodings, Offer, Source, StandbyOffer } from './protocol.js' */
import {
  expandFragment,
  extractCandidates,
  extractCredentials,
  getRelayServers,
  listStandbyOffers,
  markPausedLayers,
  removeDependencyDescriptor,
  requestPassiveRole,
  selectSections,
} from './sdp.js';
import { SectionFilter } from './section-filter.js';
import { Senders } from './senders.js';
import { classifyTransceivers } from './transceivers.js';

/** Covers a TURN allocation over TLS, five round trips. One that never completes delays a standby's checks by this much. */
const GATHERING_TIMEOUT_MS = 1500;
/**
 * When its TCP connection to the owner closes, Chromium selects the second standby until the first nominates it.
 * A longer wait avoids applying that offer in vain more often, and delays a move that no gateway announces.
 */
const SECOND_STANDBY_DELAY_MS = 150;

/**
 * @typedef {object} SessionHandler
 * @property {(source: Source) => MediaStreamTrack | null} getLocalTrack
 * @property {(answer: Answer) => void} handleAnswer
 * @property {(audio: RTCRtpReceiver[], video: RTCRtpReceiver[]) => void} handleReceivers Reports the slots
 *   after the first offer, and again when video slots are added.
 * @property {() => number} countRemoteVideos
 * @property {(epoch: number) => void} handleTakeover A new owner's offer is about to be applied.
 * @property {(receiver: RTCRtpReceiver) => void} handleBeaconReceiver
 * @property {(receiver: RTCRtpReceiver, fallbackSlot?: number) => void} handleVideoReceiver
 * @property {() => Promise<void>} prepareReceivers The first offer waits for it.
 * @property {(error: unknown) => void} handleFailure The session cannot continue.
 */

/** One media session: a peer connection that answers the server's offers and follows a takeover. */
export class MediaSession {
  id;
  connection = new RTCPeerConnection({ bundlePolicy: 'max-bundle' });
  #cameraCodec;
  #handler;
  /** Serializes every change to the connection. */
  #operations;
  /** @type {Offer | undefined} */
  #latestOffer;
  /**
   * The latest offer that has been applied.
   * @type {Offer | undefined}
   */
  #offer;
  /**
   * The held offers, in epoch order.
   * @type {StandbyOffer[]}
   */
  #standbys = [];
  #answerSdp = '';
  /** Whether the browser is the DTLS server. The first offer decides. */
  #isPassive = false;
  /** The epoch whose SSRCs the connection expects. */
  #appliedEpoch = 0;
  /** The highest epoch that a Takeover has named. */
  #announcedEpoch = 0;
  #selectedAddress = '';
  /** The selected address that the session acts on. */
  #followedAddress = '';
  #senders;
  #refreshTime = 0;
  #sectionFilter = new SectionFilter();
  #appliedSdp = '';

  /**
   * @param {number} id
   * @param {VideoCodec} cameraCodec
   * @param {SessionHandler} handler
   */
  constructor(id, cameraCodec, handler) {
    this.id = id;
    this.#cameraCodec = cameraCodec;
    this.#handler = handler;
    this.#operations = handler.prepareReceivers();
    this.#sectionFilter.videoCount = handler.countRemoteVideos() + 1;
    // Chromium ignores a transform that is set after this event.
    this.connection.addEventListener('track', ({ receiver, streams, transceiver }) => {
      if (streams[0]?.id === 'beacon') handler.handleBeaconReceiver(receiver);
      else if (receiver.track.kind === 'video')
        handler.handleVideoReceiver(receiver, this.#sectionFilter.findFallbackSlot(Number(transceiver.mid)));
    });
    this.#senders = new Senders(this.connection, cameraCodec, handler.getLocalTrack, () => this.updateSenders());
  }

  get isClosed() {
    return this.connection.signalingState === 'closed';
  }

  /** @param {Offer} offer */
  handleOffer(offer) {
    const previous = this.#latestOffer;
    if (previous && offer.generation < previous.generation) return;
    if (offer.generation !== previous?.generation) {
      const complete = offer.fragment && previous ? expandFragment(offer, previous) : offer;
      this.#latestOffer = complete;
      // A rejoin repeats its request, so on a busy CPU offers can arrive faster than they are applied.
      this.#enqueue(async () => {
        if (!this.#offer || complete === this.#latestOffer) await this.#applyOffer(complete);
      });
    }
    this.sendAnswer();
  }

  /** Sends the answer to the latest offer, once that is applied. */
  sendAnswer() {
    this.#enqueue(async () => {
      if (!this.#offer) return;
      const sdp = this.#offer.fragment ? extractCredentials(this.#answerSdp) : this.#answerSdp;
      this.#handler.handleAnswer({ sessionId: this.id, generation: this.#offer.generation, sdp });
    });
  }

  /** @param {number} epoch */
  handleTakeover(epoch) {
    this.#announcedEpoch = Math.max(this.#announcedEpoch, epoch);
    this.#enqueue(() => this.#followOwner());
  }

  /** @param {number} epoch */
  handleRevoke(epoch) {
    this.#enqueue(() => {
      this.#standbys = this.#standbys.filter((standby) => standby.epoch !== epoch);
      return this.#followOwner();
    });
  }

  /**
   * Reports the remote end of the selected candidate pair.
   * @param {string} address
   * @param {number} port
   */
  handleSelectedAddress(address, port) {
    const selectedAddress = address.includes(':') ? `[${address}]:${port}` : `${address}:${port}`;
    if (selectedAddress === this.#selectedAddress) return;
    // A new owner's keyframe request may be lost, or precede the nomination so that the old owner gets the keyframe.
    if (this.#selectedAddress) this.refreshFallback(performance.now());
    this.#selectedAddress = selectedAddress;
    const followAddress = () => {
      this.#followedAddress = this.#selectedAddress;
      this.#enqueue(() => this.#followOwner());
    };
    const [first, second] = this.#standbys;
    const skipsFirst = second?.addresses.includes(selectedAddress) && this.#appliedEpoch < first.epoch;
    if (skipsFirst) setTimeout(followAddress, SECOND_STANDBY_DELAY_MS);
    else followAddress();
  }

  /** @param {Encodings} encodings */
  handleEncodings(encodings) {
    this.#senders.steering = encodings;
    this.updateSenders();
  }

  /** Adds the video slots that the room has come to need. The node has offered them already, so no answer is sent. */
  addMissingSlots() {
    this.#enqueue(async () => {
      this.#sectionFilter.videoCount = this.#handler.countRemoteVideos() + 1;
      if (!this.#sectionFilter.lacksSlots) return;
      await this.#negotiate(this.#appliedSdp);
      this.#reportReceivers();
    });
  }

  /**
   * Gives the fallback stream a keyframe, unless it has just had one. Call it repeatedly while the downlink is stalled.
   * @param {number} now
   */
  refreshFallback(now) {
    const REFRESH_INTERVAL_MS = 100;
    if (now - this.#refreshTime < REFRESH_INTERVAL_MS) return;
    this.#refreshTime = now;
    this.#enqueue(() => this.#senders.requestFallbackKeyframe());
  }

  /** Sends the handler's current local tracks. */
  updateSenders() {
    this.#enqueue(async () => {
      if (this.#offer) await this.#senders.sendLocalTracks();
    });
  }

  close() {
    this.#senders.close();
    this.connection.close();
  }

  /** @param {() => Promise<void>} operation */
  #enqueue(operation) {
    this.#operations = this.#operations
      .then(() => (this.isClosed ? undefined : operation()))
      .catch((error) => (this.isClosed ? undefined : this.#handler.handleFailure(error)));
  }

  /** @param {Offer} offer */
  async #applyOffer(offer) {
    const isFirstOffer = !this.#offer;
    if (!isFirstOffer && offer.epoch > this.#appliedEpoch) this.#handler.handleTakeover(offer.epoch);
    if (isFirstOffer) this.#isPassive = offer.allowsPassive ?? false;
    const iceServers = getRelayServers(offer.sdp);
    if (iceServers.length > 0) this.connection.setConfiguration({ ...this.connection.getConfiguration(), iceServers });
    if (isFirstOffer && offer.allowsPartial) await this.#startTransport(offer);
    // The restart of a new owner carries the media, so it must not wait for a standby.
    const isRelayed = offer.epoch === this.#appliedEpoch && this.#getSelectedPair()?.local.type === 'relay';
    this.#answerSdp = await this.#negotiate(isRelayed ? this.#deferCandidates(offer) : offer.sdp);
    this.#offer = offer;
    this.#standbys = listStandbyOffers(offer);
    this.#appliedEpoch = offer.epoch;
    if (!isFirstOffer) return;

    this.#reportReceivers();
    // Firefox lacks this event; there the path monitor reports the address from getStats.
    this.connection.getReceivers()[0].transport?.iceTransport?.addEventListener('selectedcandidatepairchange', () => {
      const remote = this.#getSelectedPair()?.remote;
      if (remote?.address && remote.port) this.handleSelectedAddress(remote.address, remote.port);
    });
    this.updateSenders();
  }

  /**
   * Answers only the first m-line, so that ICE and DTLS run while the browser applies the others.
   * @param {Offer} offer
   */
  async #startTransport({ sdp, generation }) {
    const { connection } = this;
    await connection.setRemoteDescription({ type: 'offer', sdp: requestPassiveRole(selectSections(sdp, [0])) });
    const answer = await connection.createAnswer();
    this.#handler.handleAnswer({ sessionId: this.id, generation, sdp: answer.sdp ?? '' });
    await connection.setLocalDescription(answer);
  }

  #reportReceivers() {
    const { audioSlots, videoSlots } = classifyTransceivers(this.connection);
    this.#handler.handleReceivers(
      audioSlots.map(({ receiver }) => receiver),
      videoSlots.map(({ receiver }) => receiver),
    );
  }

  /** Firefox does not report it. */
  #getSelectedPair() {
    return this.connection.getReceivers()[0].transport?.iceTransport?.getSelectedCandidatePair?.();
  }

  /**
   * Returns an offer's SDP without candidates, and adds them once gathering is complete. At its first successful
   * check Chromium discards the TURN allocations that are still in progress, and each is the only path to its node.
   * @param {Offer} offer
   */
  #deferCandidates(offer) {
    const { connection } = this;
    const { sdp, candidates } = extractCandidates(offer.sdp);
    const addCandidates = () => {
      clearTimeout(timer);
      connection.removeEventListener('icegatheringstatechange', handleStateChange);
      this.#enqueue(async () => {
        if (this.#offer !== offer) return;
        await Promise.all(candidates.map((candidate) => connection.addIceCandidate({ candidate, sdpMLineIndex: 0 })));
      });
    };
    const handleStateChange = () => connection.iceGatheringState === 'complete' && addCandidates();
    const timer = setTimeout(addCandidates, GATHERING_TIMEOUT_MS);
    connection.addEventListener('icegatheringstatechange', handleStateChange);
    return sdp;
  }

  /** Applies the offer of whichever node now sends the media. Only the SSRCs change, so no answer is sent. */
  async #followOwner() {
    const standby = this.#standbys.findLast(
      ({ epoch, addresses }) => epoch === this.#announcedEpoch || addresses.includes(this.#followedAddress),
    );
    const offer = standby ?? this.#offer;
    if (!offer || offer.epoch === this.#appliedEpoch) return;
    if (standby) this.#handler.handleTakeover(offer.epoch);
    await this.#negotiate(offer.sdp);
    this.#appliedEpoch = offer.epoch;
  }

  /**
   * Applies an offer and returns the answer.
   * @param {string} offerSdp
   */
  async #negotiate(offerSdp) {
    const { connection } = this;
    const senders = connection.getSenders();
    const filteredSdp = this.#sectionFilter.filterOffer(offerSdp);
    this.#appliedSdp = offerSdp;
    const sdp = markPausedLayers(
      this.#isPassive ? requestPassiveRole(filteredSdp) : filteredSdp,
      (mediaIndex, rid) => senders[mediaIndex]?.getParameters().encodings[Number(rid)]?.active ?? true,
    );
    await connection.setRemoteDescription({
      type: 'offer',
      sdp: this.#cameraCodec === 'vp8' ? removeDependencyDescriptor(sdp) : sdp,
    });
    for (const transceiver of classifyTransceivers(connection).uplinks) transceiver.direction = 'sendonly';
    await connection.setLocalDescription();
    return connection.localDescription?.sdp ?? '';
  }
}
