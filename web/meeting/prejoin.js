/** @import { Room } from '../sdk/index.js' */
/** @import { MeetingLink } from './link.js' */
import { getElement, setText, setVisible, showScreen } from './dom.js';
import { getPreference, setPreference } from './preferences.js';

/** A join takes well under this long while the cluster is healthy. */
const SLOW_JOIN_MS = 3000;
const SLOW_JOIN_MESSAGE = 'The server has not confirmed your join yet. It may be busy or recovering. Still trying…';

/**
 * Shows the pre-join screen, and resolves to the display name when the user joins.
 * @param {Room} room
 * @param {MeetingLink} link
 * @returns {Promise<string>}
 */
export async function runPrejoin(room, link) {
  const video = getElement('#preview-video', HTMLVideoElement);
  const nameInput = getElement('#name-input', HTMLInputElement);
  const joinButton = getElement('#join-button', HTMLButtonElement);
  const { tracks } = room.localParticipant;
  let stopMeter = () => {};
  const renderPreview = () => {
    tracks.get('camera')?.attach(video);
    setVisible('#preview-placeholder', !tracks.has('camera'));
    stopMeter();
    stopMeter = startMeter(tracks.get('microphone')?.mediaStreamTrack);
  };

  setText('#prejoin-title', `Join ${link.room}`);
  nameInput.value = link.name || getPreference('name') || '';
  nameInput.readOnly = Boolean(link.name);
  room.on('localTrackChanged', renderPreview);
  showScreen('prejoin');
  (nameInput.value ? joinButton : nameInput).focus();

  await new Promise((resolve) => {
    getElement('#join-form', HTMLFormElement).onsubmit = (event) => resolve(event.preventDefault());
  });
  if (!link.name) setPreference('name', nameInput.value);
  joinButton.disabled = true;
  joinButton.textContent = 'Joining…';
  const slowJoinTimer = setTimeout(() => {
    setText('#join-status', SLOW_JOIN_MESSAGE);
    setVisible('#cancel-button', true);
  }, SLOW_JOIN_MS);
  getElement('#cancel-button', HTMLButtonElement).onclick = () => room.disconnect();
  room.on('connectionStateChanged', (state) => {
    if (state === 'connecting') return;
    clearTimeout(slowJoinTimer);
    room.off('localTrackChanged', renderPreview);
    tracks.get('camera')?.detach(video);
    stopMeter();
    stopMeter = () => {};
  });
  return nameInput.value.trim();
}

/**
 * Shows a microphone's peak level, and returns the function that stops it.
 * @param {MediaStreamTrack | null | undefined} track
 */
function startMeter(track) {
  if (!track) return () => {};
  const meter = getElement('#microphone-level', HTMLMeterElement);
  const context = new AudioContext();
  const analyser = new AnalyserNode(context);
  const samples = new Float32Array(analyser.fftSize);
  context.createMediaStreamSource(new MediaStream([track])).connect(analyser);
  const timer = setInterval(() => {
    analyser.getFloatTimeDomainData(samples);
    meter.value = Math.sqrt(Math.max(0, ...samples));
  }, 50);
  return () => {
    clearInterval(timer);
    meter.value = 0;
    void context.close();
  };
}
