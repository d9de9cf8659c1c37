/**
 * Pipes one slot's encoded frames, reports each keyframe to `port`, and holds one that changes the member until `port` answers.
 * The text of this function is also a worker's source, so it must refer to nothing else in the SDK.
 *
 * Frames arrive in the order in which they complete, so a retransmission can put a keyframe behind a later one. That
 * keyframe is dropped if it belongs to a previous member. "Behind" means by under 10 s, or 900,000 ticks, on one SSRC.
 * The gate queues the frames of a blocked slot itself. Chromium drops those beyond 60 unread ones,
 * and a node can start a member with more.
 * @param {{readable: ReadableStream, writable: WritableStream, options: {port: MessagePort}}} transformer
 */
export function gateKeyframes({ readable, writable, options: { port } }) {
  /** @type {{memberId: number, ssrc: number, rtpTimestamp: number} | undefined} */
  let latest;
  const gate = new TransformStream(
    {
      transform(frame, output) {
        if (frame.type !== 'key') return output.enqueue(frame);
        const metadata = frame.getMetadata();
        const { contributingSources, synchronizationSource: ssrc, rtpTimestamp = frame.timestamp } = metadata;
        const memberId = contributingSources?.[0];
        if (!memberId) return output.enqueue(frame);
        const isMemberChange = memberId !== latest?.memberId;
        if (latest && ssrc === latest.ssrc && (latest.rtpTimestamp - rtpTimestamp - 1) >>> 0 < 900000) {
          return isMemberChange ? undefined : output.enqueue(frame);
        }
        latest = { memberId, ssrc, rtpTimestamp };
        port.postMessage({ memberId, ssrc, rtpTimestamp, isMemberChange });
        if (!isMemberChange) return output.enqueue(frame);
        return new Promise((resolve) => (port.onmessage = resolve)).then(() => output.enqueue(frame));
      },
    },
    { highWaterMark: 3000 },
  );
  readable
    .pipeThrough(gate)
    .pipeTo(writable)
    .catch(() => {});
}
