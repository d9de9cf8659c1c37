/** @import { Data } from './protocol.js' */
/** @import { RequestQueue } from './requests.js' */
import { SteadycallError } from './errors.js';
import { MAX_DATA_BYTES, MAX_MESSAGE_BYTES, MAX_RECIPIENT_COUNT, MAX_TOPIC_BYTES } from './protocol.js';

const BYTES_PER_UNIT = 2048;

/** @param {string} text */
const countBytes = (text) => new TextEncoder().encode(text).length;

/**
 * The server would refuse the message, and then every later one for the gap in the sequence.
 * @param {string} quantity
 * @param {number} value
 * @param {number} limit
 */
function checkLimit(quantity, value, limit) {
  if (value > limit) throw new SteadycallError('too-large', `${quantity} is ${value}; the limit is ${limit}`);
}

/** Numbers and sends data messages, and filters repeated deliveries. */
export class DataExchange {
  #requests;
  #nextSequence = 1;
  /** @type {Map<number, number>} */
  #lastSequenceBySender = new Map();

  /** @param {RequestQueue} requests */
  constructor(requests) {
    this.#requests = requests;
  }

  /**
   * Resolves when the server has echoed the message.
   * @param {Omit<Data, 'sequence'>} content
   * @returns {Promise<void>}
   */
  sendData(content) {
    const data = { ...content, sequence: this.#nextSequence };
    const messageBytes = countBytes(JSON.stringify({ data }));
    checkLimit('the byte count of text', countBytes(data.text), MAX_DATA_BYTES);
    checkLimit('the byte count of topic', countBytes(data.topic ?? ''), MAX_TOPIC_BYTES);
    checkLimit('the length of to', data.to?.length ?? 0, MAX_RECIPIENT_COUNT);
    checkLimit('the byte count of the encoded message', messageBytes, MAX_MESSAGE_BYTES);
    this.#nextSequence++;
    return this.#requests.addRequest('data', data, 1 + Math.floor(messageBytes / BYTES_PER_UNIT));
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
}
