/** @import { Data, SendMessage } from './protocol.js' */
import { SteadycallError } from './errors.js';
import { MAX_DATA_BYTES, MAX_MESSAGE_BYTES } from './protocol.js';

/** @param {string} text */
const countBytes = (text) => new TextEncoder().encode(text).length;

/** Sends data messages until the server echoes them, and filters repeated deliveries. */
export class DataExchange {
  #send;
  #nextSequence = 1;
  /** @type {Map<number, {data: Data, resolve: () => void, reject: (error: Error) => void}>} */
  #pendingBySequence = new Map();
  /** @type {Map<number, number>} */
  #lastSequenceBySender = new Map();

  /** @param {SendMessage} send */
  constructor(send) {
    this.#send = send;
  }

  /**
   * Resolves when the server has echoed the message.
   * @param {Omit<Data, 'sequence'>} content
   * @returns {Promise<void>}
   */
  sendData(content) {
    const data = { ...content, sequence: this.#nextSequence };
    const textBytes = countBytes(data.text);
    const messageBytes = countBytes(JSON.stringify({ data }));
    if (textBytes > MAX_DATA_BYTES) {
      throw new SteadycallError('too-large', `text has ${textBytes} bytes; the limit is ${MAX_DATA_BYTES}`);
    }
    if (messageBytes > MAX_MESSAGE_BYTES) {
      throw new SteadycallError('too-large', `the encoded message has ${messageBytes} bytes; the limit is ${MAX_MESSAGE_BYTES}`);
    }
    this.#nextSequence++;
    return new Promise((resolve, reject) => {
      this.#pendingBySequence.set(data.sequence, { data, resolve, reject });
      this.#send({ data });
    });
  }

  resendPending() {
    for (const { data } of this.#pendingBySequence.values()) this.#send({ data });
  }

  /** @param {Data} echo */
  handleEcho(echo) {
    this.#pendingBySequence.get(echo.sequence)?.resolve();
    this.#pendingBySequence.delete(echo.sequence);
  }

  /**
   * Records a message of another member, and returns whether this is its first delivery.
   * @param {number} senderId
   * @param {number} sequence
   */
  acceptDelivery(senderId, sequence) {
    if (sequence <= (this.#lastSequenceBySender.get(senderId) ?? 0)) return false;
    this.#lastSequenceBySender.set(senderId, sequence);
    return true;
  }

  /** @param {Error} error */
  rejectPending(error) {
    for (const { reject } of this.#pendingBySequence.values()) reject(error);
    this.#pendingBySequence.clear();
  }
}
