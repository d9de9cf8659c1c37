// Both sides of the waiting room: the guest's screen, and the host's list.

/** @import { RemoteParticipant, Room } from '../sdk/index.js' */
/** @import { ReportResult } from './host.js' */
/** @import { Namesakes } from './names.js' */
import { batchPerFrame, cloneTemplate, getElement, setText, setVisible, showScreen } from './dom.js';
import { readLabel } from './names.js';

/**
 * Shows the waiting screen, and resolves at the admission. It never does if the room disconnects first.
 * @param {Room} room
 * @param {() => void} leaveCall
 * @returns {Promise<void>}
 */
export function waitForAdmission(room, leaveCall) {
  showScreen('waiting');
  getElement('#waiting h1', HTMLElement).focus();
  getElement('#waiting button', HTMLButtonElement).onclick = leaveCall;
  return new Promise((resolve) => {
    room.on('localParticipantUpdated', ({ isWaiting }) => isWaiting || resolve());
  });
}

/**
 * Lists the waiting guests for a host.
 * @param {Room} room
 * @param {Namesakes} namesakes
 * @param {ReportResult} reportResult
 */
export function bindWaitingList(room, namesakes, reportResult) {
  /** @type {Map<RemoteParticipant, HTMLElement>} */
  const rows = new Map();
  /** @param {RemoteParticipant} guest */
  const addRow = (guest) => {
    const row = cloneTemplate('#guest-template');
    getElement('.admit', HTMLButtonElement, row).onclick = () =>
      reportResult(room.admitParticipant(guest), `${readLabel(row)} was admitted.`);
    getElement('.deny', HTMLButtonElement, row).onclick = () =>
      reportResult(room.removeParticipant(guest), `${readLabel(row)} was denied.`);
    rows.set(guest, row);
    getElement('#waiting-list', HTMLElement).append(row);
  };
  const render = batchPerFrame(() => {
    const guests = new Set(room.localParticipant.rights.host ? room.waitingParticipants.values() : []);
    for (const [guest, row] of rows) if (!guests.has(guest) && rows.delete(guest)) row.remove();
    for (const guest of guests) if (!rows.has(guest)) addRow(guest);
    namesakes.setList('guests', [...rows]);
    for (const selector of ['#waiting-guests', '#waiting-notice']) setVisible(selector, guests.size > 0);
    setText('#waiting-title', `Waiting (${guests.size})`);
    setText('#waiting-notice', `${guests.size} waiting to join`);
  });
  getElement('#admit-all-button', HTMLButtonElement).onclick = () =>
    reportResult(room.admitAll(), 'Everyone was admitted.');
  getElement('#waiting-notice', HTMLButtonElement).onclick = () =>
    getElement('[aria-controls=people-panel]', HTMLButtonElement).click();
  room.on('waitingParticipantsChanged', render).on('localParticipantUpdated', render);
  render();
}
