/** @import { Room, Source } from '../sdk/index.js' */
import { isCharacterKey } from './controls.js';
import { cloneTemplate, getElement, setText } from './dom.js';
import { listEnabledSources } from './link.js';
import { BLOCKED_SOURCE_MESSAGE, NO_PUBLISH_MESSAGE, VIEWER_LINK_MESSAGE, describeCaptureError } from './messages.js';
import { getPreference, setPreference } from './preferences.js';

/** @type {Partial<Record<string, Source>>} */
const SOURCES_BY_KIND = { audioinput: 'microphone', videoinput: 'camera' };
/** @type {Partial<Record<Source, string>>} */
const KINDS_BY_SOURCE = { microphone: 'audioinput', camera: 'videoinput' };

/** @param {string} device */
const describeDisconnection = (device) =>
  `Your ${device} was disconnected. Turn it on again, or choose another in the settings.`;
/** @param {string} device */
const describeReplacement = (device) => `Your ${device} was disconnected, so the default one is in use.`;

/** The device menus and the microphone, camera and screen buttons. Choices are kept for this browser. */
export class Devices {
  /** The menus, which move from the pre-join screen to the settings panel. */
  element = cloneTemplate('#devices-template');
  #room;
  #showNotice;
  #hasStartedJoin = false;
  /** The output device that was chosen when audio stopped playing, or the empty string. */
  #silentOutputId = '';
  /**
   * The sources that a block or the lack of the publish right keeps off.
   * @type {Source[]}
   */
  #forbiddenSources = [];
  /**
   * The sources that the user has on in this tab. The saved choices are shared with the other tabs.
   * @type {Set<Source>}
   */
  #chosenSources = new Set();
  /**
   * The latest request for each source whose device has not opened yet. The source counts as on.
   * @type {Map<Source, symbol>}
   */
  #startingRequests = new Map();
  /**
   * Why a source, or `audiooutput`, is not as the user has asked, until the next request for it.
   * @type {Map<string, string>}
   */
  #problems = new Map();
  /** @type {Set<string>} */
  #mutedSources = new Set();
  #buttons = /** @type {NodeListOf<HTMLButtonElement>} */ (document.querySelectorAll('button[data-source]'));

  /**
   * @param {Room} room
   * @param {(message: string) => void} showNotice Replaces the previous notice. The empty string removes it.
   */
  constructor(room, showNotice) {
    this.#room = room;
    this.#showNotice = showNotice;
    for (const button of this.#buttons) {
      const source = /** @type {Source} */ (button.dataset.source);
      button.onclick = ({ detail: clickCount }) => {
        // After a click, a space or Enter that is meant for the chat would press the focused button again.
        if (clickCount > 0) button.blur();
        void this.#toggleSource(source);
      };
      // So would the space after a typed word, if Tab has focused the button.
      button.onkeydown = (event) => {
        if (isCharacterKey(event) && !event.ctrlKey && !event.metaKey) button.blur();
      };
    }
    for (const menu of this.element.querySelectorAll('select')) {
      menu.onchange = () => this.#selectDevice(menu.dataset.kind ?? '', menu.value);
    }
    room
      .on('localTrackChanged', (source, track) => this.#handleTrackChange(source, track?.mediaStreamTrack))
      .on('mutedByServer', (source) => this.#handleMute(source))
      .on('audioPlaybackChanged', () => this.#handlePlaybackChange())
      .on('localParticipantUpdated', () => this.#handleRightsChange())
      .on('connectionStateChanged', () => {
        this.#hasStartedJoin = true;
        void this.#render();
      });
    navigator.mediaDevices?.addEventListener('devicechange', () => this.#render());
    void this.#render();
  }

  /** Opens the devices that were on when this browser last used the page, unless the user has already joined with them off. */
  async restoreChoices() {
    const sources = this.#hasStartedJoin ? [] : listEnabledSources();
    await Promise.all(sources.map((source) => this.#setEnabled(source, true)));
    const outputId = getPreference('audiooutput');
    if (outputId && (await listDevices('audiooutput')).some(({ deviceId }) => deviceId === outputId)) {
      await this.#selectDevice('audiooutput', outputId);
    }
  }

  /** Opens the devices that the waiting room has turned off, as far as the member may use them. */
  async reopenChoices() {
    const { rights, blockedSources } = this.#room.localParticipant;
    const sources = [...this.#chosenSources].filter((source) => rights.publish && !blockedSources.includes(source));
    await Promise.all(sources.map((source) => this.#setEnabled(source, true)));
  }

  /** @param {Source} source */
  #isRequested(source) {
    return this.#startingRequests.has(source) || this.#room.localParticipant.publishing[source];
  }

  /** @param {Source} source */
  #toggleSource(source) {
    const isEnabled = !this.#isRequested(source);
    setPreference(source, isEnabled ? 'on' : 'off');
    return this.#setEnabled(source, isEnabled);
  }

  /**
   * @param {Source} source
   * @param {boolean} isEnabled
   */
  async #setEnabled(source, isEnabled) {
    const local = this.#room.localParticipant;
    const kind = KINDS_BY_SOURCE[source];
    const request = Symbol(source);
    const isLatest = () => this.#startingRequests.get(source) === request;
    if (isEnabled) this.#startingRequests.set(source, request);
    else this.#startingRequests.delete(source);
    if (isEnabled && kind) this.#chosenSources.add(source);
    else this.#chosenSources.delete(source);
    this.#clearProblem(source);
    void this.#render();
    try {
      const constraints = !isEnabled
        ? undefined
        : kind
          ? { deviceId: await getDeviceConstraint(kind) }
          : { audio: true };
      if (!isEnabled || isLatest()) await local.setSourceEnabled(source, isEnabled, constraints);
    } catch (error) {
      // The waiting room forbids every source, and the admission reopens it.
      if (isLatest() && Object(error).code !== 'forbidden') this.#chosenSources.delete(source);
      if (isLatest()) this.#reportProblem(source, describeCaptureError(source, error));
    }
    if (isLatest()) this.#startingRequests.delete(source);
    void this.#render();
  }

  /**
   * @param {string} kind
   * @param {string} deviceId
   */
  async #selectDevice(kind, deviceId) {
    setPreference(kind, deviceId);
    const source = SOURCES_BY_KIND[kind];
    if (source) return this.#isRequested(source) ? this.#setEnabled(source, true) : undefined;
    this.#clearProblem(kind);
    await this.#room
      .setAudioOutputDevice(deviceId)
      .catch(() => this.#reportProblem(kind, 'The speaker cannot be used.'));
    void this.#render();
  }

  /**
   * @param {Source} source
   * @param {MediaStreamTrack | null | undefined} track
   */
  #handleTrackChange(source, track) {
    // A screen's track ends when the user stops sharing through the browser's own control.
    if (source !== 'screen') {
      const message = describeDisconnection(source);
      if (track && this.#problems.get(source) === message) {
        this.#chosenSources.add(source);
        this.#reportProblem(source, describeReplacement(source));
      }
      track?.addEventListener('ended', () => {
        this.#chosenSources.delete(source);
        this.#reportProblem(source, message);
      });
    }
    void this.#render();
  }

  /** @param {Source} source */
  #handleMute(source) {
    setPreference(source, 'off');
    this.#chosenSources.delete(source);
    // The SDK has disabled the source. This cancels a change of device that it has not been asked for yet.
    this.#startingRequests.delete(source);
    this.#mutedSources.add(source);
    this.#renderNotice();
    void this.#render();
  }

  /**
   * @param {string} subject
   * @param {string} message
   */
  #reportProblem(subject, message) {
    this.#problems.set(subject, message);
    this.#renderNotice();
  }

  /** @param {string} subject */
  #clearProblem(subject) {
    const wasMuted = this.#mutedSources.delete(subject);
    if (this.#problems.delete(subject) || wasMuted) this.#renderNotice();
  }

  /** A source that is allowed again loses the notice of its mute. */
  #handleRightsChange() {
    const { rights, blockedSources } = this.#room.localParticipant;
    const previous = this.#forbiddenSources;
    this.#forbiddenSources = rights.publish ? [...blockedSources] : ['microphone', 'camera', 'screen'];
    for (const source of previous) if (!this.#forbiddenSources.includes(source)) this.#clearProblem(source);
    this.#renderButtons();
  }

  /** Tells a member who enters the call which of its sources are blocked. */
  reportBlocks() {
    const { rights, blockedSources } = this.#room.localParticipant;
    this.#handleRightsChange();
    for (const source of rights.publish ? blockedSources : []) {
      this.#mutedSources.delete(source);
      this.#reportProblem(source, `A host keeps your ${source} turned off.`);
    }
  }

  #renderNotice() {
    const muted = new Intl.ListFormat('en-GB').format(this.#mutedSources);
    const muteNotices = muted ? [`An administrator turned off your ${muted}.`] : [];
    this.#showNotice([...muteNotices, ...this.#problems.values()].join(' '));
  }

  #renderButtons() {
    const { rights, blockedSources } = this.#room.localParticipant;
    const cameraState = this.#isRequested('camera') ? 'Camera is starting…' : 'Camera is off';
    const viewerMessage = this.#hasStartedJoin ? NO_PUBLISH_MESSAGE : VIEWER_LINK_MESSAGE;
    setText('#preview-placeholder', rights.publish ? cameraState : VIEWER_LINK_MESSAGE);
    for (const button of this.#buttons) {
      const source = /** @type {Source} */ (button.dataset.source);
      const icon = this.#isRequested(source) || source === 'screen' ? source : `${source}-off`;
      getElement('use', SVGUseElement, button).setAttribute('href', `#icon-${icon}`);
      button.ariaPressed = String(this.#isRequested(source));
      button.ariaBusy = String(this.#startingRequests.has(source));
      const wasDisabled = button.disabled;
      button.disabled = !rights.publish || blockedSources.includes(source);
      if (button.disabled) button.title = rights.publish ? BLOCKED_SOURCE_MESSAGE : viewerMessage;
      else if (wasDisabled) button.title = String(button.ariaLabel);
      button.hidden = source === 'screen' && !navigator.mediaDevices?.getDisplayMedia; // Phones lack it.
    }
  }

  async #render() {
    this.#renderButtons();
    const { tracks } = this.#room.localParticipant;
    for (const menu of this.element.querySelectorAll('select')) {
      const kind = menu.dataset.kind ?? '';
      const devices = await listDevices(kind);
      const source = SOURCES_BY_KIND[kind];
      const selectedId = source
        ? (tracks.get(source)?.mediaStreamTrack?.getSettings().deviceId ?? getPreference(kind))
        : this.#room.audioOutputDeviceId;
      menu.replaceChildren(
        ...devices.map(({ label, deviceId }) => new Option(label, deviceId, false, deviceId === selectedId)),
      );
      menu.parentElement?.toggleAttribute('hidden', devices.length === 0);
    }
  }

  /** Reports that the SDK has left an unplugged output device. */
  #handlePlaybackChange() {
    const { audioOutputDeviceId, canPlayAudio } = this.#room;
    if (canPlayAudio && this.#silentOutputId && !audioOutputDeviceId)
      this.#reportProblem('audiooutput', describeReplacement('speaker'));
    this.#silentOutputId = canPlayAudio ? '' : audioOutputDeviceId;
    void this.#render();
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
  const chosenId = getPreference(kind) ?? undefined;
  return (await listDevices(kind)).some(({ deviceId }) => deviceId === chosenId) ? { exact: chosenId } : chosenId;
}
