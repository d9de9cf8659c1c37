// A host's controls. The server checks the right; the page only hides what would be refused.

/** @import { Enforcement, Participant, Room, Source } from '../sdk/index.js' */
import { cloneTemplate, getElement, setText, setVisible } from './dom.js';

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

/** The buttons of the participant panel that need the host right. */
export class HostControls {
  #room;
  #requestCount = 0;

  /** @param {Room} room */
  constructor(room) {
    this.#room = room;
    setVisible('#host-controls', true);
    getElement('#mute-all-button', HTMLButtonElement).onclick = () =>
      this.#reportResult(room.muteAll(), 'Everyone else is muted.');
    getElement('#end-button', HTMLButtonElement).onclick = () => {
      if (confirm('End the meeting for everyone?')) void this.#reportResult(room.endRoom(), '');
    };
  }

  /**
   * Adds the buttons to the row of a remote participant, or updates them.
   * @param {HTMLElement} row
   * @param {Participant} participant
   */
  renderActions(row, participant) {
    if (!row.querySelector('.host-actions')) row.append(this.#createActions(participant));
    // A hidden button would move the next one under the pointer, and a double click would press that too.
    for (const [source, isOn] of Object.entries({
      microphone: participant.isMicrophoneEnabled,
      camera: participant.isCameraEnabled,
      screen: participant.isScreenShareEnabled,
    }))
      getElement(`[data-mutes=${source}]`, HTMLButtonElement, row).disabled = !isOn;
  }

  /** @param {Participant} participant */
  #createActions(participant) {
    const actions = cloneTemplate('#host-actions-template');
    const { name } = participant;
    actions.setAttribute('aria-label', name);
    for (const button of actions.querySelectorAll('button')) {
      const source = /** @type {Source | undefined} */ (button.dataset.mutes);
      button.onclick = () => {
        if (source)
          void this.#reportResult(this.#room.muteParticipant(participant, [source]), `${name}: ${source} turned off.`);
        else if (confirm(`Remove ${name}? Their link will no longer work.`))
          void this.#reportResult(this.#room.removeParticipant(participant), `${name} was removed.`);
      };
    }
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
      setText('#host-status', `The request was not confirmed: ${/** @type {Error} */ (error).message}.`);
    }
  }
}
