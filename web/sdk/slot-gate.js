/** @import { EncodedFrame } from './frame-chain.js' */

/**
 * The keyframe with which a slot starts a member or an SSRC.
 * @typedef {{memberId: number, ssrc: number, rtpTimestamp: number}} SlotStart
 */

/**
 * Frames enter the transform in the order of their completion. A keyframe that a retransmission
 * completes after a later start (by up to 10 s of 90 kHz ticks) is therefore no start.
 * The source is text, so that it needs no file of its own in a bundle or on another origin.
 */
const WORKER_SOURCE = `
postMessage('ready');
onrtctransform = ({ transformer: { readable, writable, options: { port, copiesFrames } } }) => {
  let start;
  const transform = async (frame, controller) => {
    const isKeyframe = frame.type === 'key';
    if (!isKeyframe && !copiesFrames) return controller.enqueue(frame);
    const { contributingSources, synchronizationSource: ssrc, rtpTimestamp = frame.timestamp } = frame.getMetadata();
    if (isKeyframe) {
      const memberId = contributingSources?.[0];
      const previous = start;
      const isLate = ssrc === previous?.ssrc && (previous.rtpTimestamp - rtpTimestamp) >>> 0 < 900000;
      if (memberId && !isLate && (memberId !== previous?.memberId || ssrc !== previous.ssrc)) {
        start = { memberId, ssrc, rtpTimestamp };
        const isBlocked = memberId !== previous?.memberId;
        port.postMessage({ start, isBlocked });
        if (isBlocked) await new Promise((resolve) => (port.onmessage = resolve));
      }
      if (memberId && memberId !== start.memberId) return;
    }
    if (copiesFrames) port.postMessage({ frame: { ssrc, rtpTimestamp, isKeyframe, data: new Uint8Array(frame.data) } });
    controller.enqueue(frame);
  };
  readable.pipeThrough(new TransformStream({ transform })).pipeTo(writable).catch(() => {});
};`;

/**
 * Inspects one session's video frames before they are decoded. When a slot starts a member, the gate blocks
 * the slot until the page has moved it from any previous member's tile. A browser decodes and displays
 * on other threads, so neither a Slots message nor the receiver's list of CSRCs reaches the page in time for that.
 */
export class SlotGate {
  /** Resolves when the worker runs, or when the page's Content Security Policy has refused it. */
  ready;
  /** @type {Worker | undefined} */
  #worker;
  /** @type {MessagePort[]} */
  #ports = [];

  constructor() {
    const url = URL.createObjectURL(new Blob([WORKER_SOURCE], { type: 'text/javascript' }));
    this.ready = new Promise((onmessage, onerror) => {
      this.#worker = Object.assign(new Worker(url), { onmessage, onerror });
    })
      .catch(() => this.close())
      .then(() => URL.revokeObjectURL(url));
  }

  get canInspectFrames() {
    return Boolean(this.#worker && globalThis.RTCRtpScriptTransform);
  }

  /**
   * @param {RTCRtpReceiver} receiver It must be added after `ready`: Chromium cannot remove a transform again.
   * @param {(start: SlotStart) => Promise<void>} handleStart A change of member is blocked until it has resolved.
   * @param {(frame: EncodedFrame & {ssrc: number}) => void} [handleFrame] Gets a copy of each frame that passes.
   */
  addReceiver(receiver, handleStart, handleFrame) {
    if (!this.#worker || !this.canInspectFrames) return;
    const { port1: port, port2: workerPort } = new MessageChannel();
    port.onmessage = async ({ data: { start, isBlocked, frame } }) => {
      if (frame) return handleFrame?.(frame);
      await handleStart(start);
      if (isBlocked) port.postMessage(null);
    };
    receiver.transform = new RTCRtpScriptTransform(
      this.#worker,
      { port: workerPort, copiesFrames: Boolean(handleFrame) },
      [workerPort],
    );
    this.#ports.push(port);
  }

  close() {
    this.#worker?.terminate();
    this.#worker = undefined;
    for (const port of this.#ports) port.close();
  }
}
