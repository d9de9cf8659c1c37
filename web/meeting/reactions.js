/** @import { Reaction, Room, SteadycallError } from '../sdk/index.js' */
import { cloneTemplate, getElement, setText } from './dom.js';
import { describeRequestError } from './messages.js';

const DISPLAY_MS = 4000;
const MAX_SHOWN_COUNT = 6;

/**
 * Binds the menu with the reactions, the own hand and the own status, and shows the room's reactions.
 * @param {Room} room
 * @param {(message: string) => void} showError
 */
export function bindReactions(room, showError) {
  const local = room.localParticipant;
  const menu = getElement('#reaction-menu', HTMLElement);
  const handButton = getElement('#hand-button', HTMLButtonElement);
  const statusButton = getElement('#status-button', HTMLButtonElement);
  const kindButtons = [...getElement('#reaction-kinds', HTMLElement).querySelectorAll('button')];
  /** @param {SteadycallError} error */
  const reportError = (error) => showError(describeRequestError(error));

  for (const button of kindButtons) {
    button.onclick = () => {
      try {
        room.sendReaction(button.textContent ?? '');
      } catch (error) {
        if (/** @type {SteadycallError} */ (error).code !== 'rate-limited') throw error;
      }
    };
  }
  handButton.onclick = () => {
    menu.hidePopover();
    room.setHandRaised(!local.isHandRaised).catch(reportError);
  };
  statusButton.onclick = () => {
    menu.hidePopover();
    const status = prompt('Your status, shown beside your name', local.attributes.status);
    if (status !== null) room.setAttributes({ status }).catch(reportError);
  };

  const render = () => {
    handButton.textContent = local.isHandRaised ? 'Lower hand' : 'Raise hand';
    getElement('#reaction-button', HTMLElement).classList.toggle('raised', local.isHandRaised);
    for (const button of [...kindButtons, statusButton]) button.disabled = !local.rights.data;
  };
  // Another client may send any text as a kind, and the page shows only its own.
  const knownKinds = new Set(kindButtons.map((button) => button.textContent));
  room
    .on('localParticipantUpdated', render)
    .on('reactionsReceived', (reactions) => reactions.filter(({ kind }) => knownKinds.has(kind)).forEach(showReaction));
  render();
}

/** @param {Reaction} reaction */
function showReaction({ kind, count, participants }) {
  const feed = getElement('#reaction-feed', HTMLElement);
  const entry = cloneTemplate('#reaction-template');
  setText('span', count > 1 ? `${kind} ${count}` : kind, entry);
  setText('bdi', participants.map(({ name }) => name).join(', '), entry);
  feed.append(entry);
  if (feed.childElementCount > MAX_SHOWN_COUNT) feed.firstElementChild?.remove();
  setTimeout(() => entry.remove(), DISPLAY_MS);
}
