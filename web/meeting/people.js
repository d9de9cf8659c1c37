/** @import { LocalParticipant, RemoteParticipant, Room } from '../sdk/index.js' */
/** @import { Namesakes } from './names.js' */
import { ignoreClicksAfterShifts, ignoreRepeatedActivations, keepFocusInside } from './activation.js';
import { cloneTemplate, getElement, renderAvatar, setText, setVisible } from './dom.js';
import { correctStatus, HostControls } from './host.js';
import { BLOCK_LABELS, SHIFTED_LIST_MESSAGE } from './messages.js';
import { formatNumber } from './names.js';

/** @typedef {LocalParticipant | RemoteParticipant} Participant */

/** The participant list. An event updates only its own row, so the cost does not grow with the room. */
export class PeopleList {
  #room;
  #namesakes;
  #hostControls;
  #list = getElement('#people-list', HTMLUListElement);
  #filterInput = getElement('#people-filter', HTMLInputElement);
  /** @type {Map<Participant, HTMLElement>} */
  #rows = new Map();
  /**
   * The rows are in ascending order of these.
   * @type {WeakMap<Element, number>}
   */
  #sortKeys = new WeakMap();
  #joinCount = 0;
  /** @type {Participant[]} */
  #speakers = [];

  /**
   * @param {Room} room
   * @param {Namesakes} namesakes
   */
  constructor(room, namesakes) {
    this.#room = room;
    this.#namesakes = namesakes;
    this.#hostControls = new HostControls(room, namesakes);
    ignoreRepeatedActivations('#people-panel');
    const panel = getElement('#people-panel', HTMLElement);
    ignoreClicksAfterShifts(panel, (isIgnored) => {
      if (isIgnored) setText('#host-status', SHIFTED_LIST_MESSAGE);
      else correctStatus(SHIFTED_LIST_MESSAGE, '');
    });
    keepFocusInside(panel, this.#list);
    let wasHost = room.localParticipant.rights.host;
    room
      .on('participantConnected', (participant) => this.#addRow(participant))
      .on('participantUpdated', (participant) => this.#renderRow(participant))
      .on('participantDisconnected', (participant) => this.#removeRow(participant))
      .on('localTrackChanged', () => this.#renderRow(room.localParticipant))
      .on('localParticipantUpdated', () => {
        const { localParticipant: local } = room;
        for (const participant of local.rights.host === wasHost ? [local] : this.#rows.keys())
          this.#renderRow(participant);
        wasHost = local.rights.host;
      })
      .on('activeSpeakersChanged', (activeSpeakers) => {
        const speakers = /** @type {Participant[]} */ (activeSpeakers);
        for (const participant of [...this.#speakers, ...speakers]) this.#renderRow(participant);
        this.#speakers = speakers;
      });
    namesakes.addListener((participant) => this.#renderRow(/** @type {Participant} */ (participant)));
    this.#filterInput.oninput = () => this.#rows.forEach((_, participant) => this.#renderRow(participant));
    for (const participant of [room.localParticipant, ...room.remoteParticipants.values()]) this.#addRow(participant);
  }

  /** @param {Participant} participant */
  #addRow(participant) {
    const row = cloneTemplate('#person-template');
    row.dataset.joinIndex = String(this.#joinCount++);
    this.#rows.set(participant, row);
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
    const qualifier = this.#namesakes.getQualifier(participant);
    const ownMark = participant === this.#room.localParticipant ? ' (you)' : '';
    setText('bdi', participant.name + qualifier, row);
    setText('.suffix', (qualifier && formatNumber(participant)) + ownMark, row);
    row.title = participant.identity;
    const { rights, attributes, blockedSources } = participant;
    const labels = [
      rights.host && 'Host',
      !rights.publish && 'Viewer',
      ...blockedSources.map((each) => BLOCK_LABELS[each]),
    ];
    const role = labels.filter(Boolean).join(' · ');
    // The member chooses its status, so that is a quotation, and only the role has a badge.
    setText('.role', role, row);
    setText('.separator', role && attributes.status ? ' · ' : '', row);
    setText('q', attributes.status ?? '', row);
    // Raised hands come first, in the order of their versions.
    const joinKey = Number(row.dataset.joinIndex);
    this.#insertRow(row, participant.isHandRaised ? Number.MIN_SAFE_INTEGER + participant.handVersion : joinKey);
    setVisible('.hand', participant.isHandRaised, row);
    setVisible('.sharing', participant.isScreenShareEnabled, row);
    setVisible('.camera', participant.isCameraEnabled, row);
    setVisible('.muted', !participant.isMicrophoneEnabled, row);
    if ('videoTracks' in participant) this.#hostControls.renderActions(row, participant);
  }

  /**
   * Orders the elements themselves, since Tab ignores the CSS property `order`.
   * @param {HTMLElement} row
   * @param {number} sortKey
   */
  #insertRow(row, sortKey) {
    if (this.#sortKeys.get(row) === sortKey) return;
    const focused = document.activeElement;
    row.remove();
    this.#sortKeys.set(row, sortKey);
    let previous = this.#list.lastElementChild;
    while (previous && Number(this.#sortKeys.get(previous)) > sortKey) previous = previous.previousElementSibling;
    this.#list.insertBefore(row, previous ? previous.nextSibling : this.#list.firstChild);
    if (focused instanceof HTMLElement && row.contains(focused)) focused.focus({ preventScroll: true });
  }

  #renderCount() {
    setText('#people-title', `Participants (${this.#rows.size})`);
    setText('#people-count', String(this.#rows.size));
  }
}
