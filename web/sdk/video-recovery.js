/** @import { PathSample } from './path-monitor.js' */
/** @import { TileState } from './protocol.js' */

/** Counts from the estimated instant of the failure. It is the promised 3 s, less the error of that estimate. */
const VIDEO_TIMEOUT_MS = 2550;
/** How long after a failure a frame from before it may still arrive. */
const PICTURE_DELAY_MS = 500;
/** Leaves a tile that has just been given an idle slot some time for its first picture. */
const MAX_REPORT_DELAY_MS = 2100;
/** When the tiles are those of the new owner. It expects frames for each that it has not paused. */
const TILE_REPORT_DELAY_MS = 1000;
/** The estimate, in bits per second, that the audio and each tile may take. */
const TILE_BITRATE = 105_000;

/** Waits, after a sign of failure, until the tiles have new pictures. Times are in milliseconds. */
export class VideoRecovery {
  /** Infinity unless video has yet to resume. */
  #failureTime = Infinity;
  /** Nothing but the loss of the gateway suggests a failure. */
  isUnconfirmed = false;
  /** A takeover happened during the wait. Only then does an overloaded node send a picture for each tile. */
  #areSnapshotsExpected = false;
  /** Every missing tile is paused by such a node, which sends a new session none. */
  lacksOnlySnapshots = false;
  /** When the latest outage ended. */
  #restartTime = -Infinity;
  #downlinkBitrate = Infinity;
  /** @type {TileState[]} */
  #tiles = [];
  /** @type {TileState[]} */
  #previousTiles = [];
  /** @type {(PathSample['pictures'][number] & {time: number})[]} Each with the time of its latest frame. */
  #pictures = [];
  /** @type {Set<number>} Those of the previous owner. */
  #previousSsrcs = new Set();
  /** After when a frame shows that its tile has resumed. */
  pictureTime = -Infinity;

  get deadline() {
    return this.#failureTime + VIDEO_TIMEOUT_MS;
  }

  get hasPlayingTile() {
    return this.#tiles.some(({ paused }) => !paused);
  }

  handleSessionStart() {
    this.#failureTime = Infinity;
    this.#tiles = [];
  }

  /**
   * @param {number} now
   * @param {number} failureTime
   */
  handleTakeover(now, failureTime) {
    this.#expectVideo(now, failureTime);
    this.#areSnapshotsExpected = true;
    this.#previousSsrcs = new Set(this.#pictures.map(({ ssrc }) => ssrc));
  }

  handleReturnFromStandby() {
    this.#previousSsrcs.clear();
    this.#areSnapshotsExpected = false;
  }

  /** @param {number} latestTime */
  limitFailureTime(latestTime) {
    if (this.#failureTime < Infinity) this.#failureTime = Math.min(this.#failureTime, latestTime);
  }

  /** @param {number} now When an outage ended. */
  restartDeadline(now) {
    this.#restartTime = now;
    if (this.#failureTime < Infinity) this.#failureTime = now;
  }

  cancelUnconfirmedWait() {
    if (this.isUnconfirmed) this.#failureTime = Infinity;
    this.isUnconfirmed = false;
  }

  /**
   * @param {TileState[]} tiles
   * @param {number} downlinkBitrate
   */
  handleTiles(tiles, downlinkBitrate) {
    this.#tiles = tiles;
    this.#downlinkBitrate = downlinkBitrate;
  }

  /**
   * Dates the failure from the oldest picture or the end of an outage, because the report may have been delayed.
   * @param {number} now
   * @param {number} earliestTime
   * @param {number} latestTime
   */
  startWaitFromPictures(now, earliestTime, latestTime) {
    const failureTimes = this.#pictures
      .filter(({ ssrc }) => !this.#previousSsrcs.has(ssrc))
      .filter(({ slot }) => this.#tiles.some((tile) => tile.slot === slot && !tile.paused))
      .map(({ time }) => time - PICTURE_DELAY_MS);
    if (now - this.#restartTime < MAX_REPORT_DELAY_MS) failureTimes.push(this.#restartTime);
    const failureTime = Math.min(latestTime, ...failureTimes);
    this.#expectVideo(now, Math.max(failureTime, now - MAX_REPORT_DELAY_MS, earliestTime));
  }

  /**
   * @param {PathSample} sample
   * @param {number} previousTime That of the previous sample.
   * @param {boolean} isSenderMissing A failure may be keeping a member from the owner.
   */
  handleSample({ time, pictures }, previousTime, isSenderMissing) {
    this.#pictures = pictures.map((picture) => {
      const previous = this.#pictures.find(({ ssrc }) => ssrc === picture.ssrc);
      return previous?.frameCount === picture.frameCount ? previous : { ...picture, time };
    });
    if (this.#failureTime === Infinity) return;
    const { isMissing, isCausedBySenders } = this.#checkVideo(time, isSenderMissing);
    if (!isMissing) this.#failureTime = Infinity;
    // A rejoin cannot help while the senders' links are out.
    else if (isCausedBySenders) this.#failureTime += time - previousTime;
  }

  /**
   * Video that is missing since an earlier failure keeps its deadline.
   * @param {number} now
   * @param {number} failureTime
   */
  #expectVideo(now, failureTime) {
    this.isUnconfirmed = false;
    if (this.#failureTime < Infinity) return;
    this.#failureTime = failureTime;
    this.#previousTiles = structuredClone(this.#tiles);
    this.pictureTime = now;
    this.#areSnapshotsExpected = false;
  }

  /**
   * Whether a tile from before the failure lacks a picture that is expected, or fewer have
   * one than the downlink can carry; and whether only unreachable senders cause that.
   * @param {number} now
   * @param {boolean} isSenderMissing
   */
  #checkVideo(now, isSenderMissing) {
    const isReportCurrent = now - this.#failureTime >= TILE_REPORT_DELAY_MS;
    const newPictures = this.#pictures.filter(
      ({ ssrc, time }) => time > this.pictureTime && !this.#previousSsrcs.has(ssrc),
    );
    let pictureCount = 0;
    let hasWithheldTile = false;
    let isTileMissing = false;
    let areSendersUnreachable = true;
    let isNodeOverloaded = true;
    for (const { memberId, source, slot, paused, senderUnreachable = false } of this.#tiles) {
      if (newPictures.some((picture) => picture.slot === slot)) {
        pictureCount++;
        continue;
      }
      const previous = this.#previousTiles.find((tile) => tile.memberId === memberId && tile.source === source);
      if (!previous) continue;
      if (previous.paused === 'sender' && !paused && isReportCurrent) delete previous.paused;
      hasWithheldTile ||= paused === 'downlink';
      const isSenderExpected = previous.paused !== 'sender' || (!senderUnreachable && isSenderMissing);
      if (
        !paused ||
        (paused === 'overload' && this.#areSnapshotsExpected) ||
        (paused === 'sender' && isSenderExpected)
      ) {
        isTileMissing = true;
        areSendersUnreachable &&= senderUnreachable;
        isNodeOverloaded &&= paused === 'overload';
      }
    }
    this.lacksOnlySnapshots = isTileMissing && isNodeOverloaded;
    const carriedCount = Math.max(1, Math.floor(this.#downlinkBitrate / TILE_BITRATE) - 1);
    return {
      isMissing: isTileMissing || (hasWithheldTile && pictureCount < carriedCount),
      isCausedBySenders: isTileMissing && areSendersUnreachable,
    };
  }
}
