import assert from 'node:assert/strict';
import { test } from 'node:test';
import { configureSenders } from '../../web/sdk/senders.js';

test('a mute keeps the stopped track, and a new one restarts the encoding, so that RTP timestamps advance', async () => {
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

for (const { hasSpatialLayers, expectedLayers } of [
  { hasSpatialLayers: true, expectedLayers: ['video/VP9 L3T3_KEY'] },
  { hasSpatialLayers: false, expectedLayers: Array(3).fill('video/VP8 L1T3') },
]) {
  test(`a camera with videoCodec vp9 sends ${expectedLayers[0]} if hasSpatialLayers is ${hasSpatialLayers}`, async () => {
    const mediaCapabilities = { encodingInfo: async () => ({ supported: hasSpatialLayers }) };
    Object.defineProperty(globalThis, 'navigator', { value: { mediaCapabilities }, configurable: true });
    const track = /** @type {any} */ ({ getSettings: () => ({ width: 1280, height: 720 }) });
    /** @type {Record<string, any>[]} */
    const encodings = [{}, {}, {}];
    const camera = {
      track,
      getParameters: () => ({ encodings, codecs: [{ mimeType: 'video/VP8' }, { mimeType: 'video/VP9' }] }),
      setParameters: async () => {},
    };
    const connection = /** @type {any} */ ({ getSenders: () => [{ track: null }, camera, { track: null }] });
    const getLocalTrack = (/** @type {string} */ source) => (source === 'camera' ? track : null);
    await configureSenders(connection, getLocalTrack, { camera: [], screen: [] }, 'vp9');
    assert.deepEqual(
      encodings.filter(({ active }) => active).map((layer) => `${layer.codec.mimeType} ${layer.scalabilityMode}`),
      expectedLayers,
    );
  });
}
