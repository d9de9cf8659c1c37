/** @import { Participant, Room } from '../sdk/index.js' */
import { cloneTemplate, getElement, renderAvatar, setText, setVisible } from './dom.js';
import { listHostActions } from './host.js';

/** The CSS order of a row without a raised hand. It exceeds every roster version. */
const LOWERED_HAND_ORDER = 2 ** 30;

/** The participant list. An event updates only its own row, so the cost does not grow with the room. */
export class PeopleList {
  #room;
  #list = getElement('#people-list', HTMLUListElement);
  #filterInput = getElement('#people-filter', HTMLInputElement);
  /** @type {Map<Participant, HTMLElement>} */
  #rows = new Map();
  /** @type {Participant[]} */
  #speakers = [];
  /**
   * The participant whose row shows the host's actions.
   * @type {Participant | undefined}
   */
  #expandedParticipant;

  /** @param {Room} room */
  constructor(room) {
    this.#room = room;
    room
      .on('participantConnected', (participant) => this.#addRow(participant))
      .on('participantUpdated', (participant) => this.#renderRow(participant))
      .on('participantDisconnected', (participant) => this.#removeRow(participant))
      .on('localTrackChanged', () => this.#renderRow(room.localParticipant))
      .on('localParticipantUpdated', () => this.#renderRows())
      .on('activeSpeakersChanged', (speakers) => {
        for (const participant of [...this.#speakers, ...speakers]) this.#renderRow(participant);
        this.#speakers = speakers;
      });
    this.#filterInput.oninput = () => this.#renderRows();
    for (const participant of [room.localParticipant, ...room.remoteParticipants.values()]) this.#addRow(participant);
  }

  /** @param {Participant} participant */
  #addRow(participant) {
    const row = cloneTemplate('#person-template');
    this.#rows.set(participant, row);
    getElement('.more', HTMLButtonElement, row).onclick = () => {
      this.#expandedParticipant = this.#expandedParticipant === participant ? undefined : participant;
      this.#renderRows();
    };
    this.#list.append(row);
    this.#renderRow(participant);
    this.#renderCount();
  }

  /** @param {Participant} participant */
  #removeRow(participant) {
    this.#rows.get(participant)?.remove();
    this.#rows.delete(participant);
    this.#renderCount();
  }

  /** @param {Participant} participant */
  #renderRow(participant) {
    const row = this.#rows.get(participant);
    if (!row) return;
    row.hidden = !participant.name.toLowerCase().includes(this.#filterInput.value.trim().toLowerCase());
    row.classList.toggle('speaking', participant.isSpeaking);
    renderAvatar(row, participant);
    setText('bdi', participant.name + (participant === this.#room.localParticipant ? ' (you)' : ''), row);
    setVisible('.sharing', participant.isScreenShareEnabled, row);
    setVisible('.camera', participant.isCameraEnabled, row);
    setVisible('.muted', !participant.isMicrophoneEnabled, row);
    setText('.role', participant.rights.host ? 'Host' : participant.rights.publish ? '' : 'Viewer', row);
    setVisible('.hand', participant.isHandRaised, row);
    row.style.order = String(participant.raisedHandVersion || LOWERED_HAND_ORDER);
    this.#renderActions(participant, row);
  }

  #renderRows() {
    for (const participant of this.#rows.keys()) this.#renderRow(participant);
  }

  /**
   * @param {Participant} participant
   * @param {HTMLElement} row
   */
  #renderActions(participant, row) {
    const actions = listHostActions(this.#room, participant);
    const isExpanded = participant === this.#expandedParticipant;
    const moreButton = getElement('.more', HTMLButtonElement, row);
    moreButton.hidden = actions.length === 0;
    moreButton.ariaLabel = `Actions for ${participant.name}`;
    moreButton.ariaExpanded = String(isExpanded);

    const container = getElement('.actions', HTMLElement, row);
    const shownActions = isExpanded ? actions : [];
    // Unchanged buttons stay, so that a change of speakers interrupts no click.
    if (container.textContent === shownActions.map(({ label }) => label).join('')) return;
    container.replaceChildren();
    for (const { label, runAction } of shownActions) {
      const button = Object.assign(document.createElement('button'), { className: 'action', textContent: label });
      button.onclick = () => {
        this.#expandedParticipant = undefined;
        this.#renderRow(participant);
        moreButton.focus();
        void runAction();
      };
      container.append(button);
    }
  }

  #renderCount() {
    setText('#people-title', `Participants (${this.#rows.size})`);
    setText('#people-count', String(this.#rows.size));
  }
}
