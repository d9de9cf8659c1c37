// One participant of the benchmark. It publishes time-coded media, and records what it displays and plays.

import { CELL_COUNT, decodeBarcode } from './barcode.js';
import { createDelayReader, createVoice } from './voice.js';

const TURN_MS = 6000;
/** The end of each turn is silent, so that a delayed voice is not taken for the next speaker's. */
const PAUSE_MS = 1000;
const LATENESS_POLL_INTERVAL_MS = 50;

/**
 * @typedef {object} JoinSettings
 * @property {string} driver The module that joins with one server's SDK.
 * @property {string} url
 * @property {string} token
 * @property {string} codec
 * @property {number} tileHeight 0 subscribes to no video.
 * @property {Record<string, string>} addresses The relay's address for each of the server's.
 */

/**
 * @callback JoinRoom
 * @param {JoinSettings} settings
 * @param {boolean} isPublisher
 * @param {(identity: string) => HTMLVideoElement} getTile
 * @returns {Promise<{disconnect: () => Promise<void>}>}
 */

/**
 * A displayed frame. `audioDelayMs` is that of its sender's voice, and `turnIndex` counts that sender's turns.
 * @typedef {{time: number, captureTime?: number, height: number, audioDelayMs?: number, turnIndex: number}} ShownFrame
 */

export const record = {
  joinTime: 0,
  /** @type {Record<string, ShownFrame[]>} */
  framesBySender: {},
  /**
   * The timers of the camera and of the main thread that fired late.
   * @type {{time: number, latenessMs: number}[]}
   */
  lateTimers: [],
};

/** The speakers take turns from `startTime` on. */
export const conversation = { startTime: Infinity, speakers: [''] };

/** Only the first tiles are recorded. Reading a frame blocks Firefox's page for as long as merging it does. */
export const observation = { tileCount: Infinity };

const audioContext = new AudioContext({ sampleRate: 48_000 });
/** @type {(() => number | undefined)[]} */
const delayReaders = [];
let isPublisher = false;

/** @param {number} time */
function findTurn(time) {
  const { startTime, speakers } = conversation;
  const index = Math.floor((time - startTime) / TURN_MS);
  return { speaker: index >= 0 && speakers[index % speakers.length], turnIndex: Math.floor(index / speakers.length) };
}

/**
 * Makes getUserMedia return the time-coded camera and microphone. Only Chromium has the track generator.
 * @param {string} identity
 * @param {number} height
 */
export async function startDevices(identity, height) {
  const camera = new (Reflect.get(window, 'MediaStreamTrackGenerator'))({ kind: 'video' });
  const worker = new Worker(new URL('camera-worker.js', import.meta.url), { type: 'module' });
  worker.postMessage({ writable: camera.writable, height, identity }, [camera.writable]);
  worker.onmessage = ({ data }) => record.lateTimers.push(data);
  // The track has no size until it has played.
  const preview = Object.assign(document.createElement('video'), { srcObject: new MediaStream([camera]) });
  await preview.play();
  preview.pause();
  const microphone = createVoice(audioContext, (time) =>
    [time, time + PAUSE_MS].every((instant) => findTurn(instant).speaker === identity),
  );
  navigator.mediaDevices.getUserMedia = async (constraints) =>
    new MediaStream([constraints?.video ? camera : microphone]);
  isPublisher = true;
}

/**
 * @param {VideoFrame} frame
 * @param {string} sender
 */
async function readCaptureTime(frame, sender) {
  const { x, y, width } = /** @type {DOMRectReadOnly} */ (frame.visibleRect);
  const cellSize = width / CELL_COUNT;
  const rect = { x, y: y + 2 * Math.round(cellSize / 4), width, height: 2 };
  // The second byte of an RGB pixel is green.
  const [pixelBytes, lumaOffset] = /^(RGB|BGR)/.test(frame.format ?? '') ? [4, 1] : [1, 0];
  const row = new Uint8Array(frame.allocationSize({ rect }));
  await frame.copyTo(row, { rect });
  frame.close();
  const getLuma = (/** @type {number} */ cell) => row[Math.floor((cell + 0.5) * cellSize) * pixelBytes + lumaOffset];
  return decodeBarcode(
    Array.from({ length: CELL_COUNT }, (_, cell) => getLuma(cell) > 125),
    sender,
    Date.now(),
  );
}

/** @param {string} identity */
function createTile(identity) {
  const video = Object.assign(document.createElement('video'), { id: identity });
  const frames = (record.framesBySender[identity] ??= []);
  /** @type {(now: number, metadata: VideoFrameCallbackMetadata) => Promise<void>} */
  const recordFrame = async (_, { height }) => {
    video.requestVideoFrameCallback(recordFrame);
    if (video.readyState < video.HAVE_CURRENT_DATA) return;
    const time = Date.now();
    const { speaker, turnIndex } = findTurn(time);
    const audioDelayMs = speaker === identity ? delayReaders.map((readDelay) => readDelay()).find(Boolean) : undefined;
    /** @type {ShownFrame} */
    const frame = { time, height, audioDelayMs, turnIndex };
    frames.push(frame);
    frame.captureTime = await readCaptureTime(new VideoFrame(video), identity);
  };
  if (Object.keys(record.framesBySender).length <= observation.tileCount) video.requestVideoFrameCallback(recordFrame);
  return document.body.appendChild(video);
}

/** @param {JoinSettings} settings */
export async function joinCall(settings) {
  /** @type {{joinRoom: JoinRoom}} */
  const { joinRoom } = await import(`./${settings.driver}.js`);
  const size = { width: `${(settings.tileHeight * 16) / 9}px`, height: `${settings.tileHeight}px` };
  record.joinTime = Date.now();
  return joinRoom(settings, isPublisher, (identity) => {
    const video = /** @type {HTMLVideoElement | null} */ (document.getElementById(identity)) ?? createTile(identity);
    Object.assign(video.style, size);
    return video;
  });
}

window.RTCPeerConnection = class extends RTCPeerConnection {
  /** @param {RTCConfiguration} [configuration] */
  constructor(configuration) {
    super(configuration);
    this.addEventListener('track', ({ track }) => {
      if (track.kind === 'audio') delayReaders.push(createDelayReader(audioContext, track));
    });
  }
};

let pollTime = Date.now();
setInterval(() => {
  const time = Date.now();
  const latenessMs = time - pollTime - LATENESS_POLL_INTERVAL_MS;
  if (latenessMs > LATENESS_POLL_INTERVAL_MS) record.lateTimers.push({ time, latenessMs });
  pollTime = time;
}, LATENESS_POLL_INTERVAL_MS);
