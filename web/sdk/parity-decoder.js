// Restores lost fallback frames from parity packets. docs/protocol.md has the format. The Go SDK has the same
// decoder, and protocol/testdata/parity.json holds the test vectors of both. Times are in milliseconds.

import { BASE_INDEX_COUNT } from './frame-chain.js';
import { subtractTimestamps } from './rtp.js';

const ID_COUNT = 256;
const PACKET_HEADER_SIZE = 2;
const SYMBOL_HEADER_SIZE = 13;
const MAX_FRAME_SIZE = 512;
/** How long a frame or an equation is kept. A frame ID repeats after about 2 s. */
const RETENTION_MS = 1000;
/** One second of RTP time. A frame that arrives later would still be kept when its ID repeats. */
const MAX_LATE_TICKS = 90_000;
/** Bounds the memory and the work of a decoder. */
const MAX_EQUATION_COUNT = 32;
const FIELD_POLYNOMIAL = 0x11d;
const CRC_POLYNOMIAL = 0xedb88320;

/** The multiplication table of GF(256). */
const PRODUCTS = Array.from({ length: 256 }, (_, left) => {
  const row = new Uint8Array(256);
  for (let right = 1; right < row.length; right++) {
    const doubled = row[right >> 1] << 1;
    row[right] = doubled ^ ((doubled >> 8) * FIELD_POLYNOMIAL) ^ ((right & 1) * left);
  }
  return row;
});
const INVERSES = Uint8Array.from(PRODUCTS, (row) => Math.max(row.indexOf(1), 0));

/** @typedef {{id: number, rtpTimestamp: number, data: Uint8Array}} ProtectedFrame */
/**
 * @typedef {object} Equation
 * @property {Uint8Array} vector A coefficient for each frame ID, then the sum of the symbols times their coefficients.
 * @property {number} pivot The ID that has coefficient 1 here, and 0 in every other equation.
 * @property {number} expiryTime
 */

const createVector = () => new Uint8Array(ID_COUNT + SYMBOL_HEADER_SIZE + MAX_FRAME_SIZE);

/** @type {(target: Uint8Array, source: Uint8Array, factor: number) => void} */
function addMultiple(target, source, factor) {
  const multiples = PRODUCTS[factor];
  if (factor !== 0) for (let index = 0; index < source.length; index++) target[index] ^= multiples[source[index]];
}

/** @param {ProtectedFrame} frame */
function computeChecksum({ rtpTimestamp, data }) {
  let crc = -1;
  for (const byte of data) {
    crc ^= byte;
    for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (-(crc & 1) & CRC_POLYNOMIAL);
  }
  return (~crc + rtpTimestamp) & 0xffff;
}

/** Solves the equations of one epoch by Gauss-Jordan elimination. */
export class ParityDecoder {
  /** @type {Map<number, {symbol: Uint8Array, rtpTimestamp: number, expiryTime: number}>} */
  #frames = new Map();
  /**
   * They are in reduced row echelon form, and the oldest is first.
   * @type {Equation[]}
   */
  #equations = [];

  /**
   * Takes a base-layer frame that has arrived, and returns the frames that it restores.
   * @param {number} now
   * @param {ProtectedFrame} frame
   */
  addFrame(now, frame) {
    if (frame.data.length > MAX_FRAME_SIZE || this.#isLate(now, frame)) return [];
    const vector = createVector();
    const symbol = vector.subarray(ID_COUNT, ID_COUNT + SYMBOL_HEADER_SIZE + frame.data.length);
    // A script cannot see the symbol's other fields. Each byte is coded alone, so they do not affect these.
    const header = new DataView(vector.buffer, ID_COUNT);
    header.setUint32(0, frame.rtpTimestamp);
    header.setUint16(4, frame.data.length);
    header.setUint16(6, computeChecksum(frame));
    symbol.set(frame.data, SYMBOL_HEADER_SIZE);
    vector[frame.id] = 1;
    this.#frames.set(frame.id, { symbol, rtpTimestamp: frame.rtpTimestamp, expiryTime: now + RETENTION_MS });
    const isAwaited = this.#equations.some((equation) => equation.vector[frame.id] !== 0);
    return isAwaited ? this.#addEquation(now, vector.slice()) : [];
  }

  /**
   * Takes a parity packet, and returns the frames that it restores.
   * @param {number} now
   * @param {Uint8Array} payload
   */
  addPayload(now, payload) {
    const [row, frameCount = 0] = payload;
    const sum = payload.subarray(PACKET_HEADER_SIZE + frameCount);
    const ids = [...payload.subarray(PACKET_HEADER_SIZE, PACKET_HEADER_SIZE + frameCount)];
    const isValid = payload.length % 2 === 0 && sum.length > SYMBOL_HEADER_SIZE;
    if (!isValid || ids.every((id) => this.#findSymbol(now, id))) return [];
    const vector = createVector();
    vector.set(sum.subarray(0, vector.length - ID_COUNT), ID_COUNT);
    for (const id of ids) {
      const symbol = this.#findSymbol(now, id);
      if (symbol) addMultiple(vector.subarray(ID_COUNT), symbol, INVERSES[row ^ id]);
      else vector[id] = INVERSES[row ^ id];
    }
    return this.#addEquation(now, vector);
  }

  /**
   * Returns whether a frame precedes a stored frame of its slot by over MAX_LATE_TICKS.
   * @param {number} now
   * @param {ProtectedFrame} frame
   */
  #isLate(now, { id, rtpTimestamp }) {
    const firstId = id - (id % BASE_INDEX_COUNT);
    return Array.from({ length: BASE_INDEX_COUNT }, (_, index) => this.#frames.get(firstId + index)).some(
      (stored) =>
        stored && now < stored.expiryTime && subtractTimestamps(stored.rtpTimestamp, rtpTimestamp) > MAX_LATE_TICKS,
    );
  }

  /**
   * @param {number} now
   * @param {number} id
   */
  #findSymbol(now, id) {
    const stored = this.#frames.get(id);
    return stored && now < stored.expiryTime ? stored.symbol : undefined;
  }

  /**
   * @param {number} now
   * @param {Uint8Array} vector
   */
  #addEquation(now, vector) {
    this.#equations = this.#equations.filter(({ expiryTime }) => now < expiryTime).slice(1 - MAX_EQUATION_COUNT);
    for (const other of this.#equations) addMultiple(vector, other.vector, vector[other.pivot]);
    const pivot = vector.subarray(0, ID_COUNT).findIndex(Boolean);
    if (pivot < 0) return [];
    const quotients = PRODUCTS[INVERSES[vector[pivot]]];
    const normalized = vector.map((value) => quotients[value]);
    for (const other of this.#equations) addMultiple(other.vector, normalized, other.vector[pivot]);
    this.#equations.push({ vector: normalized, pivot, expiryTime: now + RETENTION_MS });
    return this.#takeSolvedFrames(now);
  }

  /** @param {number} now */
  #takeSolvedFrames(now) {
    /** @type {ProtectedFrame[]} */
    const frames = [];
    const solved = this.#equations.filter(({ vector, pivot }) => !vector.subarray(pivot + 1, ID_COUNT).some(Boolean));
    this.#equations = this.#equations.filter((equation) => !solved.includes(equation));
    for (const { vector, pivot: id } of solved) {
      const header = new DataView(vector.buffer, ID_COUNT);
      const symbol = vector.subarray(ID_COUNT, ID_COUNT + SYMBOL_HEADER_SIZE + header.getUint16(4));
      const frame = { id, rtpTimestamp: header.getUint32(0), data: symbol.subarray(SYMBOL_HEADER_SIZE) };
      // The checksum fails if the symbol was solved with another frame than the node meant by some ID.
      const isValid = frame.data.length > 0 && header.getUint16(6) === computeChecksum(frame);
      if (!isValid || this.#findSymbol(now, id)) continue;
      this.#frames.set(id, { symbol, rtpTimestamp: frame.rtpTimestamp, expiryTime: now + RETENTION_MS });
      frames.push(frame);
    }
    return frames;
  }
}
