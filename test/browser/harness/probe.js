// Code that runs inside the page. Puppeteer serializes these functions, so they refer to no module.

/**
 * @typedef {object} ProbeSettings
 * @property {{height: number, frameRate: number}} camera
 * @property {Record<string, string>} addresses The relay's address for each server's.
 * @property {number} signallingDelayMs Added to each WebSocket message, in each direction.
 */

/**
 * @typedef {object} Probe
 * @property {RTCPeerConnection[]} connections
 * @property {WebSocket[]} sockets
 * @property {number[]} rejoinTimes When each rejoin request was sent.
 * @property {{time: number, action: () => void}[]} [withheldNegotiation] While it is defined, it collects the offers and rejoin requests.
 * @property {number[]} audioTimes When the playout of any audio slot was seen to advance.
 * @property {{memberId: number, source: string, slot: number, fallbackSlot?: number}[]} tiles The latest Slots message.
 * @property {number} [downlinkBitrate] The node's estimate in that message.
 * @property {any} room The meeting page's Room.
 * @property {{time: number, name: string, detail: string}[]} events The room's events.
 * @property {Record<string, Frame[]>} frames The presented frames of each remote tile, by "identity/source".
 * @property {Record<number, number>} firstAudioTimes When each audio SSRC was first played.
 * @property {{time: number, bytes: number, isKeyframe: boolean}[]} payloads Filled by installPayloadCounter.
 */

/**
 * `ssrc` is the latest of any slot that the tile plays, and `videoSlotSsrc` that of its video slot alone.
 * @typedef {{time: number, height: number, ssrc: number, videoSlotSsrc: number}} Frame
 */

/**
 * Runs before the page's scripts. It routes media through the relay, and makes the fake devices usable.
 * @param {ProbeSettings} settings
 */
export function installProbe({ camera, addresses, signallingDelayMs }) {
  window.probe = /** @type {Probe} */ (
    /** @type {unknown} */ ({
      connections: [],
      sockets: [],
      rejoinTimes: [],
      tiles: [],
      audioTimes: [],
      events: [],
      frames: {},
      firstAudioTimes: {},
    })
  );
  window.RTCPeerConnection = class extends RTCPeerConnection {
    /** @param {RTCConfiguration} [configuration] */
    constructor(configuration) {
      super(configuration);
      probe.connections.push(this);
    }

    /**
     * Only a connection for reports of silence has a data channel, and it is no media session.
     * @override
     * @param {string} label
     */
    createDataChannel(label) {
      probe.connections.splice(probe.connections.indexOf(this), 1);
      return super.createDataChannel(label);
    }
  };

  /** @param {string} text */
  const rewriteAddresses = (text) =>
    text // Nothing listens on the relay's TCP ports, so TCP candidates do not bypass it.
      .replace(
        /(127\.0\.0\.1)([ :])(\d+)/g,
        (match, ip, separator, port) => addresses[`${ip}:${port}`]?.replace(':', separator) ?? match,
      );
  /** @param {() => void} action */
  const runAfterDelay = (action) => (signallingDelayMs ? setTimeout(action, signallingDelayMs) : action());
  /** @type {(isNegotiation: boolean, action: () => void) => unknown} */
  const runUnlessWithheld = (isNegotiation, action) =>
    isNegotiation && probe.withheldNegotiation
      ? probe.withheldNegotiation.push({ time: Date.now(), action })
      : action();
  window.WebSocket = class extends WebSocket {
    /**
     * @param {string | URL} url
     * @param {string | string[]} [subprotocols] They carry an early join, which would bypass signallingDelayMs.
     */
    constructor(url, subprotocols) {
      super(url, signallingDelayMs ? [] : subprotocols);
      probe.sockets.push(this);
      this.addEventListener('message', (event) => {
        if (!event.isTrusted) return;
        event.stopImmediatePropagation();
        const data = typeof event.data === 'string' ? rewriteAddresses(event.data) : event.data;
        const deliverMessage = () => {
          if (String(data).startsWith('{"slots"')) {
            const { tiles, downlinkBitrate } = JSON.parse(data).slots;
            Object.assign(probe, { tiles: tiles ?? [], downlinkBitrate });
          }
          this.dispatchEvent(new MessageEvent('message', { data }));
        };
        runAfterDelay(() => runUnlessWithheld(String(data).startsWith('{"offer"'), deliverMessage));
      });
    }

    /**
     * @override
     * @param {string} data
     */
    send(data) {
      const isRejoin = data.startsWith('{"rejoin"');
      if (isRejoin) probe.rejoinTimes.push(Date.now());
      runAfterDelay(() => runUnlessWithheld(isRejoin, () => super.send(data)));
    }
  };

  // Audio processing would remove the fake microphone's steady sound as noise or echo.
  const getUserMedia = navigator.mediaDevices?.getUserMedia.bind(navigator.mediaDevices);
  MediaDevices.prototype.getUserMedia = (/** @type {MediaStreamConstraints} */ { audio, video }) =>
    getUserMedia({
      audio: audio && { echoCancellation: false, noiseSuppression: false, autoGainControl: false },
      video: video && { ...camera, width: (camera.height * 16) / 9 },
    });
}

/** Records the meeting page's room events. */
export async function recordRoomEvents() {
  const { room } = await import(String('/meeting/main.js'));
  const emit = room.emit.bind(room);
  probe.room = room;
  room.emit = (/** @type {string} */ name, /** @type {any[]} */ ...values) => {
    const detail = values.map(
      (value) =>
        value?.identity ??
        value?.message ??
        value?.text ??
        value?.memberId ??
        (Array.isArray(value) ? value.length : value),
    );
    probe.events.push({ time: Date.now(), name, detail: detail.join(' ') });
    emit(name, ...values);
  };
}

/** Records every frame that a remote tile presents, and the first playout of each audio SSRC. */
export function recordPlayback() {
  const [FIRST_AUDIO_SLOT_MID, FIRST_VIDEO_SLOT_MID] = [3, 6];
  const getTransceivers = () =>
    probe.connections.flatMap((connection) =>
      connection.signalingState === 'closed' ? [] : connection.getTransceivers(),
    );
  /** @param {RTCRtpTransceiver} transceiver */
  const isAudioSlot = ({ mid }) => Number(mid) >= FIRST_AUDIO_SLOT_MID && Number(mid) < FIRST_VIDEO_SLOT_MID;
  /**
   * Returns the slot that an element plays, or the slots that its track merges, the fallback slot last. A snapshot has none.
   * @param {HTMLVideoElement} video
   */
  const listSourceSlots = (video) => {
    const track = /** @type {MediaStream | null} */ (video.srcObject)?.getVideoTracks()[0];
    const direct = getTransceivers().filter(({ receiver }) => receiver.track === track);
    if (!track || direct.length > 0) return direct;
    const tile = probe.tiles.find(
      ({ memberId, source }) =>
        probe.room.remoteParticipants.get(memberId)?.videoTracks.get(source)?.mediaStreamTrack === track,
    );
    const slots = tile ? [tile.slot, tile.fallbackSlot] : [];
    return getTransceivers().filter(({ mid }) => slots.includes(Number(mid) - FIRST_VIDEO_SLOT_MID));
  };
  const observedVideos = new WeakSet();
  let previousTimestamps = '';

  /**
   * @param {HTMLVideoElement} video
   * @param {Frame[]} frames
   */
  const recordFrames = (video, frames) =>
    video.requestVideoFrameCallback((_, { height }) => {
      const ssrcs = listSourceSlots(video).map(({ receiver }) => receiver.getSynchronizationSources()[0]?.source ?? 0);
      if (ssrcs.length > 0)
        frames.push({ time: Date.now(), height, ssrc: Math.max(...ssrcs), videoSlotSsrc: ssrcs[0] });
      recordFrames(video, frames);
    });

  setInterval(() => {
    const audioSources = getTransceivers()
      .filter(isAudioSlot)
      .flatMap(({ receiver }) => receiver.getSynchronizationSources());
    for (const { source } of audioSources) probe.firstAudioTimes[source] ??= Date.now();
    const timestamps = audioSources.map(({ rtpTimestamp }) => rtpTimestamp).join();
    if (timestamps !== previousTimestamps) probe.audioTimes.push(Date.now());
    previousTimestamps = timestamps;
    for (const video of document.querySelectorAll('video')) {
      const { identity, source } = video.parentElement?.dataset ?? {};
      if (!identity || observedVideos.has(video)) continue;
      observedVideos.add(video);
      recordFrames(video, (probe.frames[`${identity}/${source}`] ??= []));
    }
  }, 20);
}
