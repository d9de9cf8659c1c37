/**
 * How long an attempt's gateway has before its rivals are dialled too. A shorter time prefers a gateway that is only a
 * little nearer, and costs more handshakes. internal/sdk/wsdialer has the same values.
 */
export const HEAD_START_MS = 150;
/** The rivals of the first attempt, and of a later one. The clients of a lost region redial together. */
export const FIRST_RIVAL_COUNT = 15;
export const REDIAL_RIVAL_COUNT = 2;
/** Bounds the wait for the handshakes that lose. */
const RACE_TIMEOUT_MS = 3000;

/** Finds the nearest gateways by the order in which their WebSockets open. */
export class GatewayRace {
  /** @type {Set<WebSocket>} */
  #sockets = new Set();
  #timer;

  /**
   * @param {string[]} urls Dialled after HEAD_START_MS.
   * @param {(url: string, socket: WebSocket) => boolean} handleOpen Returns whether it keeps the socket.
   */
  constructor(urls, handleOpen) {
    this.#timer = setTimeout(() => {
      this.#timer = setTimeout(() => this.stop(), RACE_TIMEOUT_MS);
      for (const url of urls) this.#dial(url, handleOpen);
    }, HEAD_START_MS);
  }

  /** Whether a handshake is in progress. */
  get isDialling() {
    return this.#sockets.size > 0;
  }

  /** Ends the handshakes, or keeps them from starting. */
  stop() {
    clearTimeout(this.#timer);
    for (const socket of this.#sockets) {
      this.#release(socket);
      socket.close();
    }
  }

  /**
   * @param {string} url
   * @param {(url: string, socket: WebSocket) => boolean} handleOpen
   */
  #dial(url, handleOpen) {
    try {
      const socket = new WebSocket(url);
      this.#sockets.add(socket);
      socket.onclose = () => this.#release(socket);
      socket.onopen = () => {
        this.#release(socket);
        if (!handleOpen(url, socket)) socket.close();
      };
    } catch {
      // The browser forbids the URL, which its own attempt reports.
    }
  }

  /** @param {WebSocket} socket */
  #release(socket) {
    socket.onopen = socket.onclose = null;
    this.#sockets.delete(socket);
  }
}
