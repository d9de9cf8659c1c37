import assert from 'node:assert/strict';
import { test } from 'node:test';
import { configureSenders } from '../../web/sdk/senders.js';

test("a mute keeps the stopped track, and a new one restarts the encoding, so that RTP timestamps advance", async () => {
  /** @type {unknown[]} */
  const startedTracks = [];
  const microphone = {
    track: null,
    active: true,
    getParameters: () => ({ encodings: [{ active: microphone.active }] }),
    setParameters: async (/** @type {RTCRtpSendParameters} */ { encodings: [{ active = true }] }) => {
      if (active && !microphone.active) startedTracks.push(microphone.track);
      microphone.active = active;
    },
    replaceTrack: async (/** @type {any} */ track) => (microphone.track = track),
  };
  const connection = /** @type {any} */ ({ getSenders: () => [microphone, { track: null }, { track: null }] });
  for (const track of /** @type {any[]} */ (['first', 'first', null, 'unmuted', 'other device'])) {
    const getLocalTrack = (/** @type {string} */ source) => (source === 'microphone' ? track : null);
    await configureSenders(connection, getLocalTrack, { camera: [], screen: [] }, 'vp8');
    assert.ok(microphone.track && microphone.active, `the sender has stopped after track ${track}`);
  }
  assert.deepEqual(startedTracks, ['first', 'unmuted', 'other device']);
});
