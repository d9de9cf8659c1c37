// A host's controls. The server checks the right; the page only hides what would be refused.

/** @import { Enforcement, RemoteParticipant, Room, Source } from '../sdk/index.js' */
/** @import { Namesakes } from './names.js' */
import { bindAudienceList } from './audience.js';
import { cloneTemplate, getElement, setText, setVisible } from './dom.js';
import { formatInvitationLink } from './link.js';
import { describeRequestError } from './messages.js';
import { readLabel } from './names.js';
import { bindWaitingList } from './waiting.js';

const INTERRUPTED_MESSAGE = 'The recorder has failed, and nothing is recorded now.';
const CONTINUED_MESSAGE = 'The recording continues.';

/** @typedef {(request: Promise<Enforcement | void>, successMessage: string) => void} ReportResult */

const MAX_LISTED_NAMES = 3;

/**
 * @param {Room} room
 * @param {string[]} identities
 */
function describePending(room, identities) {
  const participants = [...room.remoteParticipants.values()];
  const names = identities
    .slice(0, MAX_LISTED_NAMES)
    .map((identity) => participants.find((each) => each.identity === identity)?.name ?? identity);
  if (identities.length > names.length) names.push(`${identities.length - names.length} more`);
  return `Saved, but not yet confirmed${names.length > 0 ? ` for ${names.join(', ')}` : ''}.`;
}

/** @param {boolean} isLocked */
const describeInvitation = (isLocked) =>
  isLocked
    ? 'The meeting is locked, so this link works only once you unlock it. It is for one guest, within 4 hours.'
    : 'This link admits one guest within 4 hours.';

/**
 * Replaces the status if it is `outdatedText`, which a change of the room has made false.
 * @param {string} outdatedText
 * @param {string} currentText
 */
export function correctStatus(outdatedText, currentText) {
  if (getElement('#host-status', HTMLElement).textContent === outdatedText) setText('#host-status', currentText);
}

/** The buttons of the participant panel that need the host right. */
export class HostControls {
  #room;
  #requestCount = 0;

  /**
   * @param {Room} room
   * @param {Namesakes} namesakes
   */
  constructor(room, namesakes) {
    this.#room = room;
    const render = () => this.#renderRoomControls();
    room.on('localParticipantUpdated', render).on('roomStateChanged', render).on('recordingChanged', render);
    // The result of an earlier start is no longer true.
    let wasInterrupted = room.isRecordingInterrupted;
    const renderRecordingStatus = () => {
      if (room.isRecordingInterrupted && !wasInterrupted) setText('#host-status', INTERRUPTED_MESSAGE);
      wasInterrupted = room.isRecordingInterrupted;
      if (!wasInterrupted) correctStatus(INTERRUPTED_MESSAGE, room.isRecording ? CONTINUED_MESSAGE : '');
      if (!room.isRecording) correctStatus(CONTINUED_MESSAGE, '');
    };
    room.on('recordingChanged', renderRecordingStatus).on('roomStateChanged', renderRecordingStatus);
    render();
    bindWaitingList(room, namesakes, (request, successMessage) => this.#reportResult(request, successMessage));
    bindAudienceList(room, namesakes, (request, successMessage) => this.#reportResult(request, successMessage));
    getElement('#lower-hands-button', HTMLButtonElement).onclick = () =>
      this.#reportResult(room.lowerAllHands(), 'All hands are lowered.');
    getElement('#invite-button', HTMLButtonElement).onclick = () =>
      this.#reportResult(this.#showInvitation(), describeInvitation(room.roomState.isLocked));
    getElement('#topic-button', HTMLButtonElement).onclick = () => {
      const topic = prompt("The meeting's topic", room.roomState.attributes.topic);
      if (topic !== null) void this.#reportResult(room.setRoomAttributes({ topic }), 'The topic is saved.');
    };
    getElement('#mute-all-button', HTMLButtonElement).onclick = () =>
      this.#reportResult(room.muteAll(), 'Everyone else is muted.');
    getElement('#end-button', HTMLButtonElement).onclick = () => {
      if (!confirm('End the meeting for everyone?')) return;
      const revokeTokens = confirm('End it and make its links stop working? Cancel offers to keep them valid.');
      if (revokeTokens || confirm('End it and keep its links valid? Cancel continues the meeting.'))
        void this.#reportResult(room.endRoom({ revokeTokens }), '');
    };
  }

  #renderRoomControls() {
    const room = this.#room;
    const { isLocked, hasWaitingRoom, blockedSources } = room.roomState;
    setVisible('#host-controls', Boolean(room.localParticipant.rights.host));
    correctStatus(describeInvitation(!isLocked), describeInvitation(isLocked));
    this.#renderToggle('#lock-button', isLocked, (isOn) => room.setLocked(isOn));
    this.#renderToggle('#waiting-room-button', hasWaitingRoom, (isOn) => room.setWaitingRoomEnabled(isOn));
    this.#renderToggle('#record-button', room.isRecording || room.isRecordingInterrupted, (isOn) =>
      isOn ? room.startRecording() : room.stopRecording(),
    );
    this.#renderToggle('#block-all-button', blockedSources.includes('microphone'), (isOn) =>
      room.setSourcesBlockedForAll(isOn),
    );
  }

  /**
   * Shows the stored state of a toggle button, whose click requests the other one.
   * @param {string} selector
   * @param {boolean} isOn
   * @param {(isOn: boolean) => Promise<Enforcement | void>} requestState
   * @param {HTMLElement} [group] The actions of one participant.
   */
  #renderToggle(selector, isOn, requestState, group) {
    const button = getElement(selector, HTMLButtonElement, group);
    const subject = group ? `${group.ariaLabel}: ${button.textContent}` : button.textContent;
    /** @param {boolean} state */
    const describeState = (state) => `${subject} is ${state ? 'on' : 'off'}.`;
    if (button.ariaPressed !== String(isOn)) correctStatus(describeState(!isOn), describeState(isOn));
    button.ariaPressed = String(isOn);
    button.onclick = () => this.#reportResult(requestState(!isOn), describeState(!isOn));
  }

  async #showInvitation() {
    setVisible('#invitation', false);
    const link = formatInvitationLink(await this.#room.createInvitation());
    setText('#invitation span', link);
    setVisible('#invitation', true);
    getElement('#invitation button', HTMLButtonElement).onclick = () =>
      this.#reportResult(navigator.clipboard.writeText(link), 'The link is copied.');
  }

  /**
   * Adds the buttons to the row of a remote participant, updates them, or removes them with the host right.
   * @param {HTMLElement} row
   * @param {RemoteParticipant} participant
   */
  renderActions(row, participant) {
    const room = this.#room;
    if (!room.localParticipant.rights.host) return row.querySelector('.host-actions')?.remove();
    if (!row.querySelector('.host-actions')) row.append(this.#createActions(participant));
    const group = getElement('.host-actions', HTMLElement, row);
    group.ariaLabel = readLabel(row);
    const isBlocked = participant.blockedSources.includes('microphone');
    this.#renderToggle('.block', isBlocked, (isOn) => room.setSourcesBlocked(participant, isOn), group);
    for (const right of /** @type {const} */ (['publish', 'host'])) {
      /** @param {boolean} isOn */
      const setRight = (isOn) =>
        isOn ? room.promoteParticipant(participant, [right]) : room.demoteParticipant(participant, [right]);
      this.#renderToggle(`[data-right=${right}]`, Boolean(participant.rights[right]), setRight, group);
    }
    getElement('.lower-hand', HTMLButtonElement, group).disabled = !participant.isHandRaised;
    // A hidden button would move the next one under the pointer, and a double click would press that too.
    for (const [source, isOn] of Object.entries({
      microphone: participant.isMicrophoneEnabled,
      camera: participant.isCameraEnabled,
      screen: participant.isScreenShareEnabled,
    }))
      getElement(`[data-mutes=${source}]`, HTMLButtonElement, row).disabled = !isOn;
  }

  /** @param {RemoteParticipant} participant */
  #createActions(participant) {
    const actions = cloneTemplate('#host-actions-template');
    for (const source of /** @type {Source[]} */ (['microphone', 'camera', 'screen'])) {
      getElement(`[data-mutes=${source}]`, HTMLButtonElement, actions).onclick = () =>
        this.#reportResult(
          this.#room.muteParticipant(participant, [source]),
          `${actions.ariaLabel}: ${source} turned off.`,
        );
    }
    getElement('.remove', HTMLButtonElement, actions).onclick = () => {
      if (confirm(`Remove ${actions.ariaLabel}? Their link will no longer work.`))
        void this.#reportResult(this.#room.removeParticipant(participant), `${actions.ariaLabel} was removed.`);
    };
    getElement('.lower-hand', HTMLButtonElement, actions).onclick = () =>
      this.#reportResult(this.#room.setHandRaised(false, participant), `${actions.ariaLabel}: hand lowered.`);
    const moreButton = getElement('.more', HTMLButtonElement, actions);
    moreButton.onclick = () => {
      moreButton.ariaExpanded = String(!getElement('.more-actions', HTMLElement, actions).toggleAttribute('hidden'));
    };
    return actions;
  }

  /**
   * Shows the state of request. An earlier request's success does not replace that of a later one.
   * @param {Promise<Enforcement | void>} request
   * @param {string} successMessage
   */
  async #reportResult(request, successMessage) {
    const requestNumber = ++this.#requestCount;
    setText('#host-status', 'Sending…');
    try {
      const result = await request;
      if (result && !result.enforced) setText('#host-status', describePending(this.#room, result.pending));
      else if (requestNumber === this.#requestCount) setText('#host-status', successMessage);
    } catch (error) {
      setText('#host-status', describeRequestError(error));
    }
  }
}
