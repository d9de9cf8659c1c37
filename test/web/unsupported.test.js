import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Room } from '../../web/sdk/room.js';
import { ALL_OFF, FakeBrowser } from './fake-browser.js';

test('connect rejects without a join if RTCPeerConnection is missing', async () => {
  const browser = new FakeBrowser();
  Reflect.deleteProperty(globalThis, 'RTCPeerConnection');
  const room = new Room();
  await assert.rejects(room.connect('http://127.0.0.1', 'token'), { code: 'unsupported', message: /WebRTC/ });
  browser.socket.onopen();
  assert.deepEqual([room.state, browser.sent], ['disconnected', []]);
});

for (const [name, constructor] of Object.entries({
  throws: function () {
    throw new DOMException('blocked by a policy', 'NotAllowedError');
  },
  'is a stub': function () {},
})) {
  test(`the room reports an error and leaves if RTCPeerConnection ${name}`, async (context) => {
    context.mock.timers.enable({ apis: ['setTimeout', 'setInterval', 'Date'] });
    const browser = new FakeBrowser();
    Reflect.set(globalThis, 'RTCPeerConnection', constructor);
    const room = new Room();
    /** @type {string[]} */
    const events = [];
    room.on('error', ({ code }) => events.push(`error ${code}`));
    room.on('disconnected', (reason) => events.push(`disconnected ${reason}`));
    const connected = room.connect('http://127.0.0.1', 'token');
    browser.socket.onopen();
    browser.receiveSnapshot(1, ALL_OFF);
    await connected;
    browser.receive({ offer: { sessionId: 1, epoch: 1, sdp: 'v=0' } });
    assert.ok(browser.sent.some(({ leave }) => leave));
    browser.receive({ error: { code: 'left', fatal: true, leaveReason: 'requested' } });
    assert.deepEqual(events, ['error unsupported', 'disconnected unsupported']);
  });
}

test('arguments that a browser would ignore are refused, and open no device', async () => {
  const browser = new FakeBrowser();
  const local = new Room().localParticipant;
  const track = Object.create({ getSettings() {} });
  /** @type {[any, any, any, RegExp][]} */
  const cases = [
    ['screen', true, { audio: { channelCount: 1 } }, /"audio"/],
    ['screen', true, { systemAudio: 'include' }, /"systemAudio"/],
    ['camera', true, track, /given track/],
    ['camera', track, undefined, /given track/],
    ['camera', true, { track }, /given track/],
    ['microphone', true, Object.create({ getTracks() {} }), /given track or stream/],
    ['camera', true, { video: { deviceId: 'usb' } }, /"video"/],
    ['camera', true, { audio: true }, /"audio"/],
    ['microphone', true, 'usb', /expected a MediaTrackConstraints object/],
  ];
  for (const [source, isEnabled, constraints, message] of cases)
    await assert.rejects(local.setSourceEnabled(source, isEnabled, constraints), { code: 'bad-request', message });
  await browser.finishCaptures();
  assert.deepEqual(browser.tracks, []);
});

test('refused arguments leave an enabled source on, unless the call disables it', async () => {
  const browser = new FakeBrowser();
  const local = new Room().localParticipant;
  void local.setCameraEnabled(true, /** @type {any} */ ({ video: true, audio: false }));
  await browser.finishCaptures();
  await assert.rejects(local.setCameraEnabled(true, /** @type {any} */ ('usb')));
  assert.deepEqual(browser.listLiveKinds(), ['video']);
  await assert.rejects(local.setCameraEnabled(false, /** @type {any} */ ('usb')));
  assert.deepEqual(browser.listLiveKinds(), []);
});
