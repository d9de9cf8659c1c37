import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Room } from '../../web/sdk/room.js';
import { ALL_OFF, FakeBrowser } from './fake-browser.js';

test('startAudio also plays the video elements, which an autoplay policy can block', async (context) => {
  context.mock.timers.enable({ apis: ['setTimeout', 'setInterval'] });
  const browser = new FakeBrowser();
  Audio.prototype.play = async () => {};
  const room = new Room();
  const play = context.mock.fn(async () => {});
  room.on('trackPublished', (track) => track.attachedElements.add(/** @type {any} */ ({ play })));
  const connected = room.connect('http://127.0.0.1', 'token');
  browser.socket.onopen();
  browser.receiveSnapshot(1, ALL_OFF);
  await connected;
  const member = { id: 2, publishing: { ...ALL_OFF, camera: true } };
  browser.receive({ roster: { changes: [{ version: 2, kind: 'join', member }] } });
  room.startAudio();
  assert.equal(play.mock.callCount(), 1);
});
