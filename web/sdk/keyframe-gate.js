/** @import { EncodedFrame } from './frame-chain.js' */
import { gateKeyframes } from './keyframe-transform.js';
import { createWithTrustedUrl, startWorker, waitForWorker } from './worker.js';

/**
 * A keyframe that has entered a slot's transform. The slot is blocked at one that changes its member or source.
 * @typedef {{memberId: number, isMarked?: boolean, ssrc: number, rtpTimestamp: number, isMemberChange: boolean}} SlotKeyframe
 */

/** The trial call fails the worker's start if a build tool has made the function depend on the rest of its bundle. */
const WORKER_SOURCE = `const gate = ${gateKeyframes};
gate({ readable: { pipeThrough: () => ({ pipeTo: async () => {} }) }, options: {} });
onrtctransform = (event) => gate(event.transformer);
postMessage('started');`;

/** Bundlers recognize this form of the call, and emit the worker's file. */
const createModuleWorker = () => new Worker(new URL('./keyframe-worker.js', import.meta.url), { type: 'module' });

/** Trusted Types refuse that form, and bundlers emit no usable worker for any other. */
const createTrustedModuleWorker = () => createWithTrustedUrl(createModuleWorker);

/** Holds the first keyframe of a slot's next member ahead of the decoder, until the page has released the slot. */
export class KeyframeGate {
  /** Resolves when the worker runs, or when the page's Content Security Policy has refused both of its sources. */
  started;
  /** @type {Worker | undefined} */
  #worker;

  constructor() {
    this.started = startWorker(WORKER_SOURCE).then(async (worker) => {
      this.#worker =
        worker ?? (await waitForWorker(createModuleWorker)) ?? (await waitForWorker(createTrustedModuleWorker));
    });
  }

  /**
   * Passes a receiver's frames through the gate, and reports whether the browser and the page allow that.
   * Without a worker or `RTCRtpScriptTransform`, Chromium runs the gate on the page's thread.
   * Call it after `started`, and from the receiver's `track` event: Chromium ignores a later transform.
   * @param {RTCRtpReceiver & {createEncodedStreams?: () => ReadableWritablePair}} receiver
   * @param {(keyframe: SlotKeyframe) => Promise<void>} handleKeyframe A change of member waits for its result.
   * @param {(frame: EncodedFrame & {ssrc: number}) => void} [handleFrame] Gets a copy of each frame that passes.
   */
  addReceiver(receiver, handleKeyframe, handleFrame) {
    const { port1: pagePort, port2: port } = new MessageChannel();
    const options = { port, copiesFrames: Boolean(handleFrame) };
    if (this.#worker && globalThis.RTCRtpScriptTransform) {
      receiver.transform = new RTCRtpScriptTransform(this.#worker, options, [port]);
    } else if (receiver.createEncodedStreams) {
      gateKeyframes({ ...receiver.createEncodedStreams(), options });
    } else {
      return false;
    }
    pagePort.onmessage = async ({ data }) => {
      if (data.frame) return handleFrame?.(data.frame);
      await handleKeyframe(data);
      if (data.isMemberChange) pagePort.postMessage('released');
    };
    return true;
  }

  close() {
    void this.started.then(() => {
      this.#worker?.terminate();
      this.#worker = undefined;
    });
  }
}
