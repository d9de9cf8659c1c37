/**
 * Pipes one slot's encoded frames, reports each keyframe to `port`, and holds one that changes the member or source until `port` answers.
 * The text of this function is also a worker's source, so it must refer to nothing else in the SDK. Nor may it name
 * a function other than a method: a bundler that keeps names would add a call of its own helper.
 *
 * Frames arrive in the order in which they complete, so a retransmission can put a keyframe behind a later one. That
 * keyframe is dropped if it belongs to a previous member. "Behind" means by under 10 s, or 900,000 ticks, on one SSRC.
 * The gate queues the frames of a blocked slot itself. Chromium drops those beyond 60 unread ones,
 * and a node can start a member with more.
 *
 * With `copiesFrames`, `port` also gets a copy of each frame that passes.
 * @param {{readable: ReadableStream, writable: WritableStream, options: {port: MessagePort, copiesFrames?: boolean}}} transformer
 */
export function gateKeyframes({ readable, writable, options: { port, copiesFrames } }) {
  /** @type {{memberId: number, isMarked: boolean, ssrc: number, rtpTimestamp: number} | undefined} */
  let latest;
  const { passFrame } = {
    /** @type {(frame: any, output: TransformStreamDefaultController) => void} */
    passFrame(frame, output) {
      if (copiesFrames) {
        const { synchronizationSource: ssrc, rtpTimestamp = frame.timestamp } = frame.getMetadata();
        const data = new Uint8Array(frame.data);
        port.postMessage({ frame: { ssrc, rtpTimestamp, isKeyframe: frame.type === 'key', data } });
      }
      output.enqueue(frame);
    },
  };
  const gate = new TransformStream(
    {
      transform(frame, output) {
        if (frame.type !== 'key') return passFrame(frame, output);
        const metadata = frame.getMetadata();
        const { contributingSources, synchronizationSource: ssrc, rtpTimestamp = frame.timestamp } = metadata;
        const memberId = contributingSources?.[0];
        if (!memberId) return passFrame(frame, output);
        const isMarked = contributingSources[1] === 0xffffffff; // The mark of a screen.
        const isMemberChange = memberId !== latest?.memberId || isMarked !== latest?.isMarked;
        if (latest && ssrc === latest.ssrc && (latest.rtpTimestamp - rtpTimestamp - 1) >>> 0 < 900000) {
          return isMemberChange ? undefined : passFrame(frame, output);
        }
        latest = { memberId, isMarked, ssrc, rtpTimestamp };
        port.postMessage({ memberId, isMarked, ssrc, rtpTimestamp, isMemberChange });
        if (!isMemberChange) return passFrame(frame, output);
        return new Promise((resolve) => (port.onmessage = resolve)).then(() => passFrame(frame, output));
      },
    },
    { highWaterMark: 3000 },
  );
  readable
    .pipeThrough(gate)
    .pipeTo(writable)
    .catch(() => {});
}
