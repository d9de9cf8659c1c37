/** @import { VideoCodec } from './encodings.js' */
/** @import { Layout } from './layout.js' */
/** @import { Answer, Encodings, Offer, Source, StandbyOffer } from './protocol.js' */
import { getSlotIndex, parseLayout } from './layout.js';
import { AUDIO_SLOT_COUNT, BEACON_STREAM_ID, FIRST_AUDIO_SLOT_INDEX, UPLINK_INDEXES } from './protocol.js';
import {
  acceptAudioNack,
  acceptStereo,
  addScreenAudioSection,
  expandFragment,
  extractCandidates,
  extractCredentials,
  formatAddress,
  getPrioritySpan,
  getRelayServers,
  listPreferredOwnerCandidates,
  listStandbyOffers,
  markPausedLayers,
  raisePriorities,
  removeDependencyDescriptor,
  requestPassiveRole,
  selectSections,
  splitSections,
} from './sdp.js';
import { ScreenRefresher } from './screen-refresher.js';
import { SectionFilter } from './section-filter.js';
import { configureFallbackSender, configureSenders, replaceAudio, requestKeyframe } from './senders.js';
import { SilenceReporter } from './silence-report.js';
import { createPeerConnection } from './support.js';

/** Covers a TURN allocation over TLS, five round trips. One that never completes delays a standby's checks by this much. */
const GATHERING_TIMEOUT_MS = 1500;
/**
 * When its TCP connection to the owner closes, Chromium selects the second standby until the first nominates it.
 * A longer wait avoids applying that offer in vain more often, and delays a move that no gateway announces.
 */
const SECOND_STANDBY_DELAY_MS = 150;
/** How long a Takeover may trail the selection of its standby. */
const ANNOUNCEMENT_TIMEOUT_MS = 500;
/** The least time between two keyframes of `refreshFallback`. */
const REFRESH_INTERVAL_MS = 100;

/**
 * @typedef {object} SessionHandler
 * @property {(source: Source) => MediaStreamTrack | null} getLocalTrack
 * @property {() => MediaStreamTrack | null} [getScreenAudioTrack]
 * @property {(connection: RTCPeerConnection, layout: Layout) => Promise<unknown>} [prepareConnection] The first offer waits for it.
 * @property {(answer: Answer) => void} handleAnswer
 * @property {(audio: RTCRtpReceiver[], video: RTCRtpReceiver[]) => void} handleReceivers Reports the slots, once.
 *   `video` is indexed by slot number, and has a hole for each slot that the room does not need yet.
 * @property {(video: RTCRtpReceiver[]) => void} [handleAddedSlots] Reports all of the video slots again.
 * @property {(receiver: RTCRtpReceiver) => void} handleBeaconReceiver Is called from the receiver's `track` event.
 * @property {(error: unknown) => void} handleFailure The session cannot continue.
 */

/** One media session: a peer connection that answers the server's offers and follows a takeover. */
export class MediaSession {
  id;
  connection = createPeerConnection({ bundlePolicy: 'max-bundle' });
  silenceReporter = new SilenceReporter();
  #cameraCodec;
  #handler;
  /** Serializes every change to the connection. */
  #operations = Promise.resolve();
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
  /** @type {number | null | undefined} */
  #selectedLocalPort;
  #restorationCount = 0;
  /** Added to every remote candidate's priority. A restored pair would otherwise prune the pairs of each later ICE restart. */
  #priorityOffset = 0;
  /** The selected address that the session acts on. */
  #followedAddress = '';
  /** @type {Encodings} */
  #steering = { camera: [], screen: [], fallback: { active: true } };
  #refreshTime = -Infinity;
  #layout;
  #sectionFilter;
  #screenRefresher = new ScreenRefresher();
  /** The latest SDP that has been applied, with all of its m-lines. */
  #appliedSdp = '';
  /**
   * Undefined until the session first sends the sound of a screen.
   * @type {string | undefined}
   */
  #screenAudioMid;

  /**
   * @param {number} id
   * @param {VideoCodec} cameraCodec
   * @param {SessionHandler} handler
   * @param {string} firstOfferSdp Determines the session's m-lines. `handleOffer` applies the offer.
   */
  constructor(id, cameraCodec, handler, firstOfferSdp = '') {
    this.id = id;
    this.#layout = parseLayout(firstOfferSdp);
    this.#sectionFilter = new SectionFilter(this.#layout);
    this.#cameraCodec = cameraCodec;
    this.#handler = handler;
    this.connection.addEventListener('track', ({ receiver, streams }) => {
      if (streams[0]?.id === BEACON_STREAM_ID) handler.handleBeaconReceiver(receiver);
    });
    this.connection.addEventListener('icegatheringstatechange', () => this.#pairHiddenCandidates());
    this.#enqueue(async () => void (await handler.prepareConnection?.(this.connection, this.#layout)));
  }

  get isClosed() {
    return this.connection.signalingState === 'closed';
  }

  get appliedEpoch() {
    return this.#appliedEpoch;
  }

  get #fallbackUplink() {
    return this.connection.getTransceivers().find(({ mid }) => mid === this.#layout.fallbackUplinkMid);
  }

  get #screenAudioUplink() {
    return this.connection.getTransceivers().find(({ mid }) => mid === this.#screenAudioMid);
  }

  /** @param {Offer} offer Without `sdp`, it only asks for the answer again. */
  handleOffer(offer) {
    const previous = this.#latestOffer;
    if (previous && offer.generation < previous.generation) return;
    if (offer.sdp && offer.generation !== previous?.generation) {
      const completeOffer = offer.fragment && previous ? expandFragment(offer, previous) : offer;
      this.#latestOffer = completeOffer;
      // A rejoin repeats its request, so on a busy CPU offers can arrive faster than they are applied.
      this.#enqueue(async () => {
        if (!this.#offer || completeOffer === this.#latestOffer) await this.#applyOffer(completeOffer);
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
    const selectedAddress = formatAddress(address, port);
    if (selectedAddress === this.#selectedAddress) return;
    // A new owner's keyframe request may be lost, or precede the nomination so that the old owner gets the keyframe.
    if (this.#selectedAddress) this.refreshFallback();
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
    this.#steering = encodings;
    this.updateSenders();
  }

  /** Sends the handler's current local tracks. */
  updateSenders() {
    this.#enqueue(async () => {
      if (!this.#offer) return;
      const { getLocalTrack } = this.#handler;
      await configureSenders(this.connection, getLocalTrack, this.#steering, this.#cameraCodec);
      this.#screenRefresher.watchSender(this.connection.getSenders()[UPLINK_INDEXES.screen]);
      const sender = this.#fallbackUplink?.sender;
      if (sender) await configureFallbackSender(sender, getLocalTrack('camera'), this.#steering.fallback);
      await this.#sendScreenAudio(this.#handler.getScreenAudioTrack?.() ?? null);
    });
  }

  /** @param {MediaStreamTrack | null} track */
  async #sendScreenAudio(track) {
    if (track && !this.#screenAudioMid) {
      this.#screenAudioMid = String(splitSections(this.#appliedSdp).sections.length);
      await this.#negotiate(this.#appliedSdp);
    }
    const sender = this.#screenAudioMid && this.#screenAudioUplink?.sender;
    if (sender && sender.track !== track) await replaceAudio(sender, track);
  }

  /** Gives the fallback stream a keyframe, unless it has just had one. Call it repeatedly while the downlink is stalled. */
  refreshFallback() {
    const sender = this.#fallbackUplink?.sender;
    if (!sender || performance.now() - this.#refreshTime < REFRESH_INTERVAL_MS) return;
    this.#refreshTime = Infinity;
    this.#enqueue(() => requestKeyframe(sender).finally(() => (this.#refreshTime = performance.now())));
  }

  /**
   * Adds the video slots that the room has come to need. The node has offered them already, so no answer is sent.
   * @param {number} remoteVideoCount
   * @param {number[]} assignedSlots
   */
  provideSlots(remoteVideoCount, assignedSlots) {
    if (this.#layout.fallbackSlotCount === 0) return;
    this.#sectionFilter.setDemand(remoteVideoCount, assignedSlots);
    this.#enqueue(async () => {
      if (this.#offer && this.#sectionFilter.lacksSlots) await this.#negotiate(this.#appliedSdp);
    });
  }

  close() {
    this.silenceReporter.close();
    this.#screenRefresher.close();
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
    if (isFirstOffer) this.#isPassive = offer.allowsPassive ?? false;
    const iceServers = getRelayServers(offer.sdp);
    if (iceServers.length > 0) this.connection.setConfiguration({ ...this.connection.getConfiguration(), iceServers });
    if (isFirstOffer && this.#isPassive && this.#layout.fallbackSlotCount > 0) await this.#startTransport(offer);
    // The restart of a new owner carries the media, so it must not wait for a standby.
    const isRelayed = offer.epoch === this.#appliedEpoch && this.#getSelectedPair()?.local.type === 'relay';
    this.#answerSdp = await this.#negotiate(isRelayed ? this.#deferCandidates(offer) : offer.sdp);
    this.#offer = offer;
    this.silenceReporter.handleOffer(offer);
    this.#standbys = listStandbyOffers(offer);
    this.#appliedEpoch = offer.epoch;
    // The offer's node may have failed since it sent the offer.
    if (!isFirstOffer) return this.#followOwner();

    const receivers = this.connection.getReceivers();
    this.#handler.handleReceivers(
      receivers.slice(FIRST_AUDIO_SLOT_INDEX, FIRST_AUDIO_SLOT_INDEX + AUDIO_SLOT_COUNT),
      this.#listVideoSlots(),
    );
    // Firefox lacks this event; there the path monitor reports the address from getStats.
    receivers[0].transport?.iceTransport?.addEventListener('selectedcandidatepairchange', () => {
      const { local, remote } = this.#getSelectedPair() ?? {};
      if (remote?.address && remote.port) this.handleSelectedAddress(remote.address, remote.port);
      if (local?.port !== this.#selectedLocalPort) {
        setTimeout(() => this.#enqueue(() => this.#restoreOwnerPairs()), ANNOUNCEMENT_TIMEOUT_MS);
      }
      this.#selectedLocalPort = local?.port;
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

  /**
   * Follows a change of the local port, and so perhaps of the network. On a network that it does not use, Chromium keeps only the
   * pair with the highest priority, which leads to a standby. Unless that has taken over, the owner needs a new pair there.
   */
  async #restoreOwnerPairs() {
    const offer = this.#offer;
    const isOnStandby = this.#standbys.some(({ addresses }) => addresses.includes(this.#selectedAddress));
    if (!offer || !isOnStandby || this.#announcedEpoch > offer.epoch) return;
    await this.#addCandidates(listPreferredOwnerCandidates(offer, ++this.#restorationCount));
    this.#priorityOffset += getPrioritySpan(offer.sdp);
  }

  /**
   * Repeats the offer's candidates if gathering has revealed no local one. Firefox with `media.peerconnection.ice.no_host`
   * pairs a hidden candidate only with the remote candidates that it receives after gathering it.
   */
  #pairHiddenCandidates() {
    const { iceGatheringState, localDescription } = this.connection;
    if (iceGatheringState !== 'complete' || !localDescription || localDescription.sdp.includes('a=candidate:')) return;
    this.#enqueue(async () => {
      if (this.#offer) await this.#addCandidates(extractCandidates(this.#offer.sdp).candidates);
    });
  }

  /** @param {string[]} candidates */
  #addCandidates(candidates) {
    const raised = candidates.map((candidate) => raisePriorities(candidate, this.#priorityOffset));
    return Promise.all(raised.map((candidate) => this.connection.addIceCandidate({ candidate, sdpMLineIndex: 0 })));
  }

  #listVideoSlots() {
    const { videoSlotCount, fallbackSlotCount } = this.#layout;
    /** @type {RTCRtpReceiver[]} */
    const receivers = [];
    for (const transceiver of this.connection.getTransceivers()) {
      const slotIndex = getSlotIndex(transceiver);
      if (slotIndex >= 0 && slotIndex < videoSlotCount + fallbackSlotCount) receivers[slotIndex] = transceiver.receiver;
    }
    return receivers;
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
        await this.#addCandidates(candidates);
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
    const filteredSdp = this.#sectionFilter.filterOffer(
      this.#screenAudioMid ? addScreenAudioSection(offerSdp) : offerSdp,
    );
    this.#appliedSdp = offerSdp;
    const sdp = markPausedLayers(
      raisePriorities(this.#isPassive ? requestPassiveRole(filteredSdp) : filteredSdp, this.#priorityOffset),
      (mediaIndex, rid) => senders[mediaIndex]?.getParameters().encodings[Number(rid)]?.active ?? true,
    );
    await connection.setRemoteDescription({
      type: 'offer',
      sdp: this.#cameraCodec === 'vp8' ? removeDependencyDescriptor(sdp) : sdp,
    });
    if (this.#offer && connection.getSenders().length > senders.length)
      this.#handler.handleAddedSlots?.(this.#listVideoSlots());
    for (const transceiver of [...connection.getTransceivers().slice(0, FIRST_AUDIO_SLOT_INDEX), this.#fallbackUplink])
      if (transceiver) transceiver.direction = 'sendonly';
    const screenAudio = this.#screenAudioMid && this.#screenAudioUplink;
    if (screenAudio) screenAudio.direction = 'sendonly';
    const answerSdp = (await connection.createAnswer()).sdp ?? '';
    // A browser may forbid the edit. The call then has no audio retransmission and no stereo.
    return this.#applyAnswer(acceptStereo(acceptAudioNack(answerSdp))).catch((error) => {
      if (error.name !== 'InvalidModificationError') throw error;
      return this.#applyAnswer(answerSdp);
    });
  }

  /** @param {string} sdp */
  async #applyAnswer(sdp) {
    await this.connection.setLocalDescription({ type: 'answer', sdp });
    return sdp;
  }
}
