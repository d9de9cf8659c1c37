/** @import { Participant, Track } from '../sdk/index.js' */
import { LocalParticipant, RemoteParticipant, RemoteVideoTrack } from '../sdk/index.js';
import { cloneTemplate, getElement, renderAvatar, setText, setVisible } from './dom.js';
import { PAUSE_MESSAGES } from './messages.js';
import { formatNumber } from './names.js';

/** @typedef {{key: string, participant: Participant, source: 'camera' | 'screen'}} Feed */

/** One participant's camera or screen on the stage. */
export class Tile {
  element = cloneTemplate('#tile-template');
  #video = getElement('video', HTMLVideoElement, this.element);
  #pinButton = getElement('.pin', HTMLButtonElement, this.element);
  #feed;
  /** @type {Track | undefined} */
  #track;
  /**
   * The track's last picture, shown while the element loads its next stream after a change of slot.
   * @type {HTMLCanvasElement | undefined}
   */
  #snapshot;

  /**
   * @param {Feed} feed
   * @param {() => void} togglePin
   */
  constructor(feed, togglePin) {
    this.#feed = feed;
    this.#pinButton.onclick = togglePin;
    this.#video.onresize = this.#video.onemptied = () => this.#renderPlaybackState();
    this.#video.onloadeddata = () => {
      this.#setSnapshot(undefined);
      this.#renderPlaybackState();
    };
    this.element.dataset.identity = feed.participant.identity;
    this.element.dataset.source = feed.source;
  }

  /** @param {{isFeatured: boolean, isPinned: boolean, qualifier?: string}} state */
  render({ isFeatured, isPinned, qualifier = '' }) {
    const { participant, source } = this.#feed;
    const isLocal = participant instanceof LocalParticipant;
    this.setTrack(
      isLocal
        ? participant.tracks.get(source)
        : participant instanceof RemoteParticipant
          ? participant.videoTracks.get(source)
          : undefined,
    );

    const suffix =
      (qualifier && formatNumber(participant)) + (source === 'screen' ? ' (screen)' : isLocal ? ' (you)' : '');
    setText('bdi', participant.name + qualifier, this.element);
    setText('.suffix', suffix, this.element);
    setVisible('.muted', source === 'camera' && !participant.isMicrophoneEnabled, this.element);
    setVisible('.hand', source === 'camera' && participant.isHandRaised, this.element);
    renderAvatar(this.element, participant);
    this.element.classList.toggle('featured', isFeatured);
    this.element.classList.toggle('mirrored', isLocal && source === 'camera');
    this.element.classList.toggle('speaking', participant.isSpeaking && source === 'camera');
    this.#pinButton.ariaLabel = `Pin ${participant.name}${suffix}`;
    this.#pinButton.ariaPressed = String(isPinned);
    this.#renderPlaybackState();
  }

  /** @param {Track | undefined} track */
  setTrack(track) {
    if (track === this.#track) return;
    if (this.#track) this.#track.handleSnapshot = undefined;
    this.#track?.detach(this.#video);
    this.#track = track;
    this.#setSnapshot(undefined);
    if (track) track.handleSnapshot = (canvas) => this.#setSnapshot(canvas);
    track?.attach(this.#video);
  }

  /** @param {HTMLCanvasElement | undefined} canvas */
  #setSnapshot(canvas) {
    this.#snapshot?.remove();
    this.#snapshot = canvas;
    if (canvas) this.#video.after(canvas);
  }

  #renderPlaybackState() {
    const pauseReason = this.#track instanceof RemoteVideoTrack ? this.#track.pauseReason : undefined;
    if (pauseReason) this.#setSnapshot(undefined);
    this.element.classList.toggle('playing', Boolean(this.#track) && !pauseReason && this.#video.videoWidth > 0);
    setText('.tile-status', pauseReason ? PAUSE_MESSAGES[pauseReason] : '', this.element);
  }
}
