/** @import { Room, Source } from '../sdk/index.js' */
import { cloneTemplate, getElement } from './dom.js';
import { describeCaptureError } from './messages.js';

/** @type {Partial<Record<string, Source>>} */
const SOURCES_BY_KIND = { audioinput: 'microphone', videoinput: 'camera' };
/** @type {Partial<Record<Source, string>>} */
const KINDS_BY_SOURCE = { microphone: 'audioinput', camera: 'videoinput' };

/** The device menus and the microphone, camera and screen buttons. Choices are kept for this browser. */
export class Devices {
  /** The menus, which move from the pre-join screen to the settings panel. */
  element = cloneTemplate('#devices-template');
  #room;
  #showError;
  #buttons = /** @type {NodeListOf<HTMLButtonElement>} */ (document.querySelectorAll('button[data-source]'));

  /**
   * @param {Room} room
   * @param {(message: string) => void} showError
   */
  constructor(room, showError) {
    this.#room = room;
    this.#showError = showError;
    for (const button of this.#buttons) {
      const source = /** @type {Source} */ (button.dataset.source);
      button.onclick = () => this.#toggleSource(source);
    }
    for (const menu of this.element.querySelectorAll('select')) {
      menu.onchange = () => this.#selectDevice(menu.dataset.kind ?? '', menu.value);
    }
    room.on('localTrackChanged', () => this.#render()).on('connectionStateChanged', () => this.#render());
    navigator.mediaDevices?.addEventListener('devicechange', () => this.#render());
    void this.#render();
  }

  /** Opens the devices that were on when this browser last used the page. */
  async restoreChoices() {
    const sources = /** @type {const} */ (['microphone', 'camera']).filter(
      (source) => localStorage.getItem(source) !== 'off',
    );
    await Promise.all(sources.map((source) => this.#setEnabled(source, true)));
    const outputId = localStorage.getItem('audiooutput');
    if (outputId && (await listDevices('audiooutput')).some(({ deviceId }) => deviceId === outputId)) {
      await this.#selectDevice('audiooutput', outputId);
    }
  }

  /** @param {Source} source */
  #toggleSource(source) {
    const isEnabled = !this.#room.localParticipant.publishing[source];
    localStorage.setItem(source, isEnabled ? 'on' : 'off');
    return this.#setEnabled(source, isEnabled);
  }

  /**
   * @param {Source} source
   * @param {boolean} isEnabled
   */
  async #setEnabled(source, isEnabled) {
    const kind = KINDS_BY_SOURCE[source];
    try {
      const constraints = isEnabled && kind ? { deviceId: await getDeviceConstraint(kind) } : undefined;
      await this.#room.localParticipant.setSourceEnabled(source, isEnabled, constraints);
    } catch (error) {
      const isPickerCancelled =
        source === 'screen' && error instanceof DOMException && error.name === 'NotAllowedError';
      if (!isPickerCancelled) this.#showError(describeCaptureError(source, error));
    }
  }

  /**
   * @param {string} kind
   * @param {string} deviceId
   */
  async #selectDevice(kind, deviceId) {
    localStorage.setItem(kind, deviceId);
    const source = SOURCES_BY_KIND[kind];
    if (source) await this.#setEnabled(source, this.#room.localParticipant.publishing[source]);
    else
      await this.#room
        .setAudioOutputDevice(deviceId)
        .catch(({ message }) => this.#showError(`The speaker cannot be used: ${message}`));
  }

  async #render() {
    const { publishing, rights, tracks } = this.#room.localParticipant;
    for (const button of this.#buttons) {
      const source = /** @type {Source} */ (button.dataset.source);
      const icon = publishing[source] || source === 'screen' ? source : `${source}-off`;
      getElement('use', SVGUseElement, button).setAttribute('href', `meeting/icons.svg#${icon}`);
      button.ariaPressed = String(publishing[source]);
      button.disabled = !rights.publish;
      button.hidden = source === 'screen' && !navigator.mediaDevices?.getDisplayMedia; // Phones lack it.
    }
    for (const menu of this.element.querySelectorAll('select')) {
      const kind = menu.dataset.kind ?? '';
      const devices = await listDevices(kind);
      const source = SOURCES_BY_KIND[kind];
      const selectedId =
        (source && tracks.get(source)?.mediaStreamTrack?.getSettings().deviceId) ?? localStorage.getItem(kind);
      menu.replaceChildren(
        ...devices.map(({ label, deviceId }) => new Option(label, deviceId, false, deviceId === selectedId)),
      );
      menu.parentElement?.toggleAttribute('hidden', devices.length === 0);
    }
  }
}

/**
 * Returns the devices of one kind. Browsers name them only after capture has been permitted.
 * @param {string} kind
 */
async function listDevices(kind) {
  const devices = (await navigator.mediaDevices?.enumerateDevices()) ?? [];
  return devices.filter((device) => device.kind === kind && device.label);
}

/**
 * Requires the chosen device if it is present; otherwise the browser may substitute another.
 * @param {string} kind
 */
async function getDeviceConstraint(kind) {
  const chosenId = localStorage.getItem(kind) ?? undefined;
  return (await listDevices(kind)).some(({ deviceId }) => deviceId === chosenId) ? { exact: chosenId } : chosenId;
}
