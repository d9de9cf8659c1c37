/** @import { LocalTrack, Room, Source } from '../sdk/index.js' */
import { cloneTemplate, getElement } from './dom.js';
import { describeCaptureError } from './messages.js';
import { clearNotice, showNotice } from './notices.js';

/** @type {Partial<Record<string, Source>>} */
const SOURCES_BY_KIND = { audioinput: 'microphone', videoinput: 'camera' };
/** @type {Partial<Record<Source, string>>} */
const KINDS_BY_SOURCE = { microphone: 'audioinput', camera: 'videoinput' };

/** The device menus and the microphone, camera and screen buttons. Choices are kept for this browser. */
export class Devices {
  /** The menus, which move from the pre-join screen to the settings panel. */
  element = cloneTemplate('#devices-template');
  #room;
  /**
   * The request of each source that is still starting.
   * @type {Map<Source, symbol>}
   */
  #pendingRequests = new Map();
  #buttons = /** @type {NodeListOf<HTMLButtonElement>} */ (document.querySelectorAll('button[data-source]'));

  /**
   * @param {Room} room
   * @param {AbortSignal} signal Cancels the pending requests, and removes the listener for changes of the devices.
   */
  constructor(room, signal) {
    this.#room = room;
    for (const button of this.#buttons) {
      const source = /** @type {Source} */ (button.dataset.source);
      button.onclick = () => this.#toggleSource(source);
    }
    for (const menu of this.element.querySelectorAll('select')) {
      menu.onchange = () => this.#selectDevice(menu.dataset.kind ?? '', menu.value);
    }
    room
      .on('localTrackChanged', () => this.#render())
      .on('connectionStateChanged', () => this.#render())
      .on('localParticipantUpdated', () => this.#render())
      .on('deviceLost', showDeviceLoss)
      .on('mutedByServer', (source) => {
        localStorage.setItem(source, 'off');
        showNotice(source, `A host or an administrator turned off your ${source}.`, { isFailure: false });
      });
    signal.addEventListener('abort', () => this.#pendingRequests.clear());
    navigator.mediaDevices?.addEventListener('devicechange', () => this.#render(), { signal });
    void this.#render();
  }

  /** Opens the devices that were on when this browser last used the page. */
  async restoreChoices() {
    const sources = /** @type {const} */ (['microphone', 'camera']).filter(
      (source) => localStorage.getItem(source) !== 'off',
    );
    await Promise.all(sources.map((source) => this.#startSource(source)));
    const outputId = localStorage.getItem('audiooutput');
    if (outputId && (await listDevices('audiooutput')).some(({ deviceId }) => deviceId === outputId)) {
      await this.#selectDevice('audiooutput', outputId);
    }
  }

  /** @param {Source} source */
  #isRequested(source) {
    return this.#pendingRequests.has(source) || this.#room.localParticipant.publishing[source];
  }

  /** @param {Source} source */
  async #toggleSource(source) {
    if (!this.#room.localParticipant.rights.publish) {
      const message = 'You are a viewer in this meeting, so you cannot speak or show video.';
      return showNotice('rights', message, { isTransient: true, isFailure: false });
    }
    const isEnabled = !this.#isRequested(source);
    localStorage.setItem(source, isEnabled ? 'on' : 'off');
    if (isEnabled) return this.#startSource(source);
    this.#pendingRequests.delete(source);
    await this.#room.localParticipant.setSourceEnabled(source, false);
    await this.#render();
  }

  /** @param {Source} source */
  async #startSource(source) {
    const request = Symbol(source);
    const isCurrent = () => this.#pendingRequests.get(source) === request;
    this.#pendingRequests.set(source, request);
    clearNotice(source);
    void this.#render();
    try {
      const kind = KINDS_BY_SOURCE[source];
      const constraints = kind ? { deviceId: await getDeviceConstraint(kind) } : undefined;
      if (isCurrent()) await this.#room.localParticipant.setSourceEnabled(source, true, constraints);
    } catch (error) {
      if (isCurrent()) showNotice(source, describeCaptureError(source, error), { isTransient: source === 'screen' });
    }
    if (isCurrent()) this.#pendingRequests.delete(source);
    await this.#render();
  }

  /**
   * @param {string} kind
   * @param {string} deviceId
   */
  async #selectDevice(kind, deviceId) {
    localStorage.setItem(kind, deviceId);
    const source = SOURCES_BY_KIND[kind];
    clearNotice(source ?? kind);
    if (!source) {
      await this.#room
        .setAudioOutputDevice(deviceId)
        .catch(({ message }) => showNotice(kind, `The speaker cannot be used: ${message}`));
    } else if (this.#isRequested(source)) {
      await this.#startSource(source);
    }
  }

  async #render() {
    const { publishing, rights, tracks } = this.#room.localParticipant;
    for (const button of this.#buttons) {
      const source = /** @type {Source} */ (button.dataset.source);
      const isStarting = this.#pendingRequests.has(source);
      const icon = publishing[source] || isStarting || source === 'screen' ? source : `${source}-off`;
      getElement('use', SVGUseElement, button).setAttribute('href', `#icon-${icon}`);
      button.ariaPressed = String(publishing[source]);
      button.ariaBusy = String(isStarting);
      // The button stays clickable, so that it can explain itself on a touch screen too.
      button.ariaDisabled = String(!rights.publish);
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
 * @param {Source} source
 * @param {LocalTrack | undefined} replacement
 */
function showDeviceLoss(source, replacement) {
  const outcome = replacement ? `Now using ${replacement.mediaStreamTrack?.label}.` : 'No other could be started.';
  showNotice(source, `Your ${source} was disconnected. ${outcome}`, { isFailure: !replacement });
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
