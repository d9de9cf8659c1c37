import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium } from './harness/browsers.js';
import { Call } from './harness/call.js';
import { Cluster } from './harness/cluster.js';
import { Link } from './harness/link.js';
import { waitUntil } from './harness/process.js';

const MAX_VOICE_LEAD_MS = 100;
const todo = "Chromium plays a stream's first packet at once, and stretches the speech to reach its delay";

test("a speaker's first words have the video's delay on a lossy link", { todo }, async (context) => {
  const call = new Call(await Cluster.start(context));
  const chromium = await launchChromium(context);
  const link = await Link.start(context, call.cluster.mediaAddresses, { roundTripMs: 100, loss: 0.05 });
  const speaker = await call.addClient(chromium, 'speaker', { sources: ['camera'] });
  const listener = await call.addClient(chromium, 'listener', { sources: [], link });
  const expectedMs = await waitUntil('the audio slots have a delay', () =>
    listener.page.evaluate(() => probe.connections.at(-1)?.getReceivers()[3]?.jitterBufferTarget),
  );

  await speaker.page.evaluate(() => probe.room.localParticipant.setMicrophoneEnabled(true));
  const stream = await waitUntil('the listener has played 300 ms of speech', async () =>
    (await listener.getStats('inbound-rtp')).find(({ jitterBufferEmittedCount }) => jitterBufferEmittedCount >= 14_400),
  );
  const actualMs = Math.round((1000 * stream.jitterBufferDelay) / stream.jitterBufferEmittedCount);
  assert.ok(actualMs >= expectedMs - MAX_VOICE_LEAD_MS, `the delay is ${actualMs} ms, expected ${expectedMs} ms`);
});
