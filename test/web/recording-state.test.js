import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Room } from '../../web/sdk/room.js';
import { ALL_OFF, FakeBrowser, OWN_ID } from './fake-browser.js';

for (const recorderStalled of [false, true]) {
  test(`with recorderStalled ${recorderStalled}, isRecordingInterrupted is ${recorderStalled}`, async (context) => {
    context.mock.timers.enable({ apis: ['setTimeout', 'setInterval'] });
    const browser = new FakeBrowser();
    const room = new Room();
    const connected = room.connect('http://127.0.0.1', 'token');
    browser.socket.onopen();
    const members = [
      { id: OWN_ID, publishing: ALL_OFF },
      { id: OWN_ID + 1, identity: 'steadycall:recorder', publishing: ALL_OFF },
    ];
    const roomState = { recordingVersion: 1, recorderStalled };
    browser.receive({
      joined: { memberId: OWN_ID, rights: {}, rosterVersion: OWN_ID + 1, resumeToken: 'token', members, roomState },
    });
    await connected;
    assert.equal(room.isRecording, true);
    assert.equal(room.isRecordingInterrupted, recorderStalled);
  });
}
