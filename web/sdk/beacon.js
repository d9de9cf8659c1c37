/** @import { ServerMessage, TileState } from './protocol.js' */

const HEADER_SIZE = 9;

/**
 * The payload of one RTP packet on the beacon's m-line; docs/protocol.md has the format.
 * @typedef {{sendMs: number, audioAgeMs: number, videoAgeMs: number, hasSpeech: boolean, countsKeyframes: boolean,
 *   isClientUnheard?: boolean, tiles: number[][]}} Beacon
 */

/**
 * @param {ArrayBuffer} payload
 * @returns {Beacon | undefined} Nothing for a payload of the wrong size.
 */
export function parseBeacon(payload) {
  if (payload.byteLength < HEADER_SIZE || (payload.byteLength - HEADER_SIZE) % 2 !== 0) return undefined;
  const view = new DataView(payload);
  const tiles = [];
  for (let offset = HEADER_SIZE; offset < payload.byteLength; offset += 2)
    tiles.push([view.getUint8(offset), view.getUint8(offset + 1)]);
  const flags = view.getUint8(8);
  return {
    sendMs: view.getUint32(0),
    audioAgeMs: view.getUint16(4),
    videoAgeMs: view.getUint16(6),
    hasSpeech: (flags & 1) !== 0,
    countsKeyframes: (flags & 2) !== 0,
    isClientUnheard: (flags & 4) !== 0,
    tiles,
  };
}

/**
 * Returns a tile's video slot, and its fallback slot if it has one.
 * @param {TileState} tile
 */
export function listTileSlots({ slot, fallbackSlot }) {
  return fallbackSlot ? [slot, fallbackSlot] : [slot];
}

/**
 * Substitutes for the beacons on a page that cannot read them. It expects audio while `speakers` lists another member,
 * and frames for each camera that `slots` has not paused. It cannot detect a failure of which the node is unaware.
 */
export class BeaconEstimator {
  #memberId = 0;
  #canSubscribe = false;
  /** @type {number[]} */
  #speakerIds = [];
  /** @type {TileState[]} */
  #tiles = [];

  /** @param {ServerMessage} message */
  handleMessage({ joined, speakers, slots }) {
    if (joined) {
      this.#memberId = joined.memberId;
      this.#canSubscribe = joined.rights.subscribe;
    }
    if (speakers) this.#speakerIds = speakers.active ?? [];
    if (slots) this.#tiles = slots.tiles ?? [];
  }

  /** The server repeats both lists after the resume. */
  handleSignallingLoss() {
    this.#speakerIds = [];
    this.#tiles = [];
  }

  /**
   * @param {number} now
   * @param {number} ageMs That of both watermarks.
   * @returns {Beacon}
   */
  estimateBeacon(now, ageMs) {
    return {
      sendMs: Math.floor(now),
      audioAgeMs: ageMs,
      videoAgeMs: ageMs,
      hasSpeech: this.#canSubscribe && this.#speakerIds.some((id) => id !== this.#memberId),
      countsKeyframes: false,
      tiles: this.#tiles.filter(({ source, paused }) => source === 'camera' && !paused).map(listTileSlots),
    };
  }
}
