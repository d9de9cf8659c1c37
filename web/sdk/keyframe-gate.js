import { startWorker } from './worker.js';

/**
 * A keyframe that has entered a slot's transform. The slot is blocked at one that changes its member.
 * @typedef {{memberId: number, ssrc: number, rtpTimestamp: number, isMemberChange: boolean}} SlotKeyframe
 */

/**
 * Frames arrive in the order in which they complete, so a retransmission can put a keyframe behind a later one. That
 * keyframe is dropped if it belongs to a previous member. "Behind" means by under 10 s, or 900,000 ticks, on one SSRC.
 * The gate queues the frames of a blocked slot itself. Chromium drops those beyond 60 unread ones,
 * and a node can start a member with more.
 */
const WORKER_SOURCE = `
onrtctransform = ({ transformer: { readable, writable, options: { port } } }) => {
  let latest;
  const gate = new TransformStream({
    async transform(frame, output) {
      if (frame.type !== 'key') return output.enqueue(frame);
      const { contributingSources, synchronizationSource: ssrc, rtpTimestamp = frame.timestamp } = frame.getMetadata();
      const memberId = contributingSources?.[0];
      if (!memberId) return output.enqueue(frame);
      const isMemberChange = memberId !== latest?.memberId;
      if (ssrc === latest?.ssrc && (latest.rtpTimestamp - rtpTimestamp - 1) >>> 0 < 900000) {
        if (!isMemberChange) output.enqueue(frame);
        return;
      }
      latest = { memberId, ssrc, rtpTimestamp };
      port.postMessage({ ...latest, isMemberChange });
      if (isMemberChange) await new Promise((resolve) => (port.onmessage = resolve));
      output.enqueue(frame);
    },
  }, { highWaterMark: 3000 });
  readable.pipeThrough(gate).pipeTo(writable).catch(() => {});
};
postMessage('started');`;

/** Holds the first keyframe of a slot's next member ahead of the decoder, until the page has released the slot. */
export class KeyframeGate {
  /** Resolves when the worker runs, or when the page's Content Security Policy has refused it. */
  started;
  /** @type {Worker | undefined} */
  #worker;

  constructor() {
    this.started = startWorker(WORKER_SOURCE).then((worker) => {
      this.#worker = worker;
    });
  }

  /** Whether the worker runs and the browser has encoded transforms. */
  get isAvailable() {
    return Boolean(this.#worker && globalThis.RTCRtpScriptTransform);
  }

  /**
   * Passes a receiver's frames through the gate, if it is available.
   * Call it after `started`, and from the receiver's `track` event: Chromium ignores a later transform.
   * @param {RTCRtpReceiver} receiver
   * @param {(keyframe: SlotKeyframe) => Promise<void>} handleKeyframe A change of member waits for its result.
   */
  addReceiver(receiver, handleKeyframe) {
    if (!this.#worker || !this.isAvailable) return;
    const { port1: pagePort, port2: port } = new MessageChannel();
    pagePort.onmessage = async (/** @type {MessageEvent<SlotKeyframe>} */ { data: keyframe }) => {
      await handleKeyframe(keyframe);
      if (keyframe.isMemberChange) pagePort.postMessage('released');
    };
    receiver.transform = new RTCRtpScriptTransform(this.#worker, { port }, [port]);
  }

  close() {
    void this.started.then(() => {
      this.#worker?.terminate();
      this.#worker = undefined;
    });
  }
}
