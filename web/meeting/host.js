// A host's controls, and raised hands. The server enforces the rights; the page only hides what would be refused.

/** @import { Participant, Room } from '../sdk/index.js' */
import { getElement, setText, setVisible } from './dom.js';
import { showNotice } from './notices.js';

/** @param {string} message */
const announceChange = (message) => showNotice('host', message, { isTransient: true, isFailure: false });

/** @param {Promise<unknown>} request */
const reportFailure = (request) =>
  request.catch(({ message }) => showNotice('host', `The request failed: ${message}.`));

/**
 * Returns the label and the function of each action that this member may take on another.
 * @param {Room} room
 * @param {Participant} participant
 */
export function listHostActions(room, participant) {
  if (!room.localParticipant.rights.host || participant === room.localParticipant) return [];
  const { rights, publishing, isHandRaised, name } = participant;
  const removeParticipant = async () => {
    if (confirm(`Remove ${name}? Their link will no longer work.`)) await room.removeParticipant(participant);
  };
  /** @type {[applies: boolean | undefined, label: string, sendRequest: () => Promise<unknown>][]} */
  const actions = [
    [publishing.microphone, 'Mute', () => room.muteParticipant(participant)],
    [publishing.camera, 'Stop camera', () => room.muteParticipant(participant, ['camera'])],
    [publishing.screen, 'Stop screen', () => room.muteParticipant(participant, ['screen'])],
    [isHandRaised, 'Lower hand', () => room.lowerHand(participant)],
    [!rights.publish, 'Allow to speak', () => room.promoteParticipant(participant)],
    [rights.publish, 'Make viewer', () => room.demoteParticipant(participant)],
    [!rights.host, 'Make host', () => room.promoteParticipant(participant, ['host'])],
    [rights.host, 'Revoke host', () => room.demoteParticipant(participant, ['host'])],
    [true, 'Remove', removeParticipant],
  ];
  return actions
    .filter(([applies]) => applies)
    .map(([, label, sendRequest]) => ({ label, runAction: () => reportFailure(sendRequest()) }));
}

/**
 * Binds the buttons that raise a hand and mute everyone, and announces changes of rights and hands.
 * @param {Room} room
 */
export function bindHostControls(room) {
  const local = room.localParticipant;
  const handButton = getElement('#hand-button', HTMLButtonElement);
  handButton.onclick = () => reportFailure(local.isHandRaised ? room.lowerHand() : room.raiseHand());
  getElement('#mute-all-button', HTMLButtonElement).onclick = () =>
    reportFailure(room.muteAll().then(() => announceChange('Everyone else is muted.')));

  let previousRights = local.rights;
  const renderLocalState = () => {
    const { publish, host } = local.rights;
    handButton.ariaPressed = String(local.isHandRaised);
    setVisible('#mute-all-button', Boolean(host));
    if (!host !== !previousRights.host) announceChange(host ? 'You are now a host.' : 'You are no longer a host.');
    if (publish !== previousRights.publish) {
      const message = publish ? 'You may now turn on your microphone and camera.' : 'You are now a viewer.';
      showNotice('rights', message, { isTransient: true, isFailure: false });
    }
    previousRights = { ...local.rights };
  };
  room.on('localParticipantUpdated', renderLocalState);
  renderLocalState();
  trackRaisedHands(room);
}

/** @param {Room} room */
function trackRaisedHands(room) {
  /** @type {Set<Participant>} */
  const raisedHands = new Set();
  /** @type {(participant: Participant, isRaised?: boolean) => void} */
  const updateHand = (participant, isRaised = participant.isHandRaised) => {
    if (isRaised) raisedHands.add(participant);
    else raisedHands.delete(participant);
    setText('#hand-count', String(raisedHands.size || ''));
  };
  room
    .on('participantConnected', updateHand)
    .on('participantDisconnected', (participant) => updateHand(participant, false))
    .on('localParticipantUpdated', () => updateHand(room.localParticipant))
    .on('participantUpdated', (participant) => {
      const isNew = participant.isHandRaised && !raisedHands.has(participant);
      if (isNew && room.localParticipant.rights.host) announceChange(`${participant.name} raised a hand.`);
      updateHand(participant);
    });
  for (const participant of room.remoteParticipants.values()) updateHand(participant);
}
