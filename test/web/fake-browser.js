import { setImmediate as runPendingTasks } from 'node:timers/promises';

export const OWN_ID = 1;
export const ALL_OFF = { microphone: false, camera: false, screen: false };

// Node.js 20 lacks it.
Reflect.set(Promise, 'withResolvers', () => {
  const resolvers = {};
  const promise = new Promise((resolve, reject) => Object.assign(resolvers, { resolve, reject }));
  return { promise, ...resolvers };
});

/** The parts of a browser that a Room without a media session uses. A capture takes until `finishCaptures`. */
export class FakeBrowser {
  /** @type {{kind: string, isLive: boolean}[]} */
  tracks = [];
  deviceIds = ['built-in', 'usb'];
  /** @type {Record<string, any>[]} */
  sent = [];
  socket = {
    onopen: () => {},
    onmessage: (/** @type {{data: string}} */ _) => {},
    send: (/** @type {string} */ text) => this.sent.push(JSON.parse(text)),
    close: () => {},
  };
  /** @type {((value?: unknown) => void)[]} */
  #pendingCaptures = [];

  constructor() {
    const ignore = () => {};
    const { socket } = this;
    class FakeObserver {
      disconnect = ignore;
    }
    const globals = {
      navigator: { mediaDevices: { getUserMedia: this.#getUserMedia } },
      document: { addEventListener: ignore, removeEventListener: ignore },
      ResizeObserver: FakeObserver,
      IntersectionObserver: FakeObserver,
      Audio: class {},
      RTCPeerConnection: class {},
      MediaStream: class {
        #tracks;
        constructor(/** @type {object[]} */ tracks = []) {
          this.#tracks = new Set(tracks);
        }
        getTracks = () => [...this.#tracks];
        addTrack = (/** @type {object} */ track) => this.#tracks.add(track);
        removeTrack = (/** @type {object} */ track) => this.#tracks.delete(track);
      },
      WebSocket: function () {
        return socket;
      },
    };
    for (const [name, value] of Object.entries(globals))
      Object.defineProperty(globalThis, name, { value, configurable: true, writable: true });
  }

  #getUserMedia = async (/** @type {Record<string, any>} */ { audio, video }) => {
    await new Promise((resolve) => this.#pendingCaptures.push(resolve));
    const deviceId = (audio ?? video).deviceId?.exact;
    if (deviceId && !this.deviceIds.includes(deviceId)) throw new DOMException('', 'OverconstrainedError');
    if (video?.width?.exact > 1920) throw new DOMException('', 'OverconstrainedError');
    const track = { kind: audio ? 'audio' : 'video', deviceId, isLive: true, stop: () => (track.isLive = false) };
    this.tracks.push(track);
    return { getTracks: () => [track] };
  };

  async finishCaptures() {
    await runPendingTasks();
    while (this.#pendingCaptures.length > 0) {
      this.#pendingCaptures.shift()?.();
      await runPendingTasks();
    }
  }

  listLiveKinds = () => this.tracks.filter(({ isLive }) => isLive).map(({ kind }) => kind);
  listUpdates = () => this.sent.flatMap(({ update }) => update ?? []);
  receive = (/** @type {object} */ message) => this.socket.onmessage({ data: JSON.stringify(message) });

  /**
   * @param {number} version
   * @param {object} enabledSources
   */
  receiveOwnUpdate(version, enabledSources) {
    const member = { id: OWN_ID, publishing: { ...ALL_OFF, ...enabledSources } };
    this.receive({ roster: { changes: [{ version, kind: 'update', member }] } });
  }

  /**
   * @param {number} rosterVersion
   * @param {object} publishing
   */
  receiveSnapshot(rosterVersion, publishing) {
    const members = [{ id: OWN_ID, publishing }];
    this.receive({ joined: { memberId: OWN_ID, rights: { publish: true }, rosterVersion, members } });
  }
}
