import assert from 'node:assert/strict';
import { test } from 'node:test';
import { fitTiles } from '../../web/meeting/layout.js';
import { Namesakes } from '../../web/meeting/names.js';
import { Emitter } from '../../web/sdk/emitter.js';
import { RemoteParticipant } from '../../web/sdk/index.js';

/**
 * @param {string} identity
 * @param {string} name
 */
function createMember(identity, name) {
  const participant = new RemoteParticipant();
  participant.setMember({ id: 1, identity, name, publishing: participant.publishing });
  return participant;
}

test('a name is qualified while another member has one that reads alike, or if it imitates a suffix', () => {
  const [ada, twin] = [createMember('ada', 'Ada L'), createMember('eve', 'ada\u200b l')];
  /** @type {any} */
  const room = Object.assign(new Emitter(), { localParticipant: ada, remoteParticipants: new Map() });
  const namesakes = new Namesakes(room);
  /** @type {string[]} */
  const qualifiers = [];
  namesakes.addListener((member) => qualifiers.push(namesakes.getQualifier(member).replace(/\W/g, '')));
  room.emit('participantConnected', twin);
  room.emit('participantDisconnected', twin);
  assert.deepEqual(qualifiers, ['ada', 'eve', '']);
  assert.match(namesakes.getQualifier(createMember('eve', 'Bob ( You )')), /eve/);
});

test('the identity stands in for an invisible name', () => {
  assert.equal(createMember('eve', '\u200b \u3164').name, 'eve');
});

test("six tiles form two columns on a phone's stage", () => {
  assert.equal(fitTiles(6, { width: 378, height: 720 }).width, 185);
});
