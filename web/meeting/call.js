/** @import { Room } from '../sdk/index.js' */
import { Chat } from './chat.js';
import { bindPanels, bindShortcuts } from './controls.js';
import { getElement, setText, setVisible, showScreen } from './dom.js';
import {
  DELAYED_QUALITY_MESSAGE,
  describeRoomError,
  MEDIA_UNREACHABLE_MESSAGE,
  QUALITY_MESSAGES,
  RECONNECTING_MESSAGE,
} from './messages.js';
import { Namesakes } from './names.js';
import { PeopleList } from './people.js';
import { bindReactions } from './reactions.js';
import { watchRosterDelay } from './roster-delay.js';
import { Stage } from './stage.js';

const ERROR_DISPLAY_MS = 8000;
let errorTimer = 0;
let errorTopic = '';

/**
 * @param {string} message The empty string hides the banner if it shows a message of `topic`.
 * @param {string} [topic]
 */
export function showCallError(message, topic = '') {
  if (!message && topic !== errorTopic) return;
  errorTopic = topic;
  setText('#call-error', message);
  setVisible('#call-error', Boolean(message));
  clearTimeout(errorTimer);
  errorTimer = setTimeout(() => setVisible('#call-error', false), ERROR_DISPLAY_MS);
}

/**
 * Shows the call screen of a connected room.
 * @param {Room} room
 * @param {() => void} leaveCall
 */
export function showCall(room, leaveCall) {
  showScreen('call');
  setText('#room-name', room.name);
  const namesakes = new Namesakes(room);
  new Stage(room, namesakes);
  new PeopleList(room, namesakes);
  const chat = new Chat(room, (message) => showCallError(message, 'chat'));
  bindReactions(room, (message) => showCallError(message, 'reactions'));
  const renderRoomState = () => {
    setText('#room-topic', room.roomState.attributes.topic ?? '');
    setVisible('#room-lock', room.roomState.isLocked);
    setVisible('#recording', room.isRecording);
    setVisible('#recording-interrupted', room.isRecordingInterrupted);
  };
  room.on('roomStateChanged', renderRoomState).on('recordingChanged', renderRoomState);
  renderRoomState();
  bindPanels((panelId) => panelId === 'chat-panel' && chat.markRead());
  bindShortcuts((message) => showCallError(message, 'shortcuts'));

  let delayMessage = '';
  const renderStatus = () => {
    const isDelayed = Boolean(delayMessage) && room.connectionQuality === 'good';
    setText('#roster-delay', delayMessage);
    setVisible('#roster-delay', Boolean(delayMessage) && room.state !== 'reconnecting');
    setVisible('#reconnecting', room.state === 'reconnecting');
    setVisible('#quality', room.state !== 'reconnecting' || room.connectionQuality === 'poor');
    setVisible('#start-audio', !room.canPlayAudio);
    getElement('#quality', HTMLElement).dataset.quality = isDelayed ? 'fair' : room.connectionQuality;
    setText('#quality span', isDelayed ? DELAYED_QUALITY_MESSAGE : QUALITY_MESSAGES[room.connectionQuality]);
  };
  room
    .on('connectionStateChanged', renderStatus)
    .on('connectionQualityChanged', renderStatus)
    .on('audioPlaybackChanged', renderStatus)
    .on('reconnected', () => {
      showCallError('', 'room');
      setText('#reconnecting', RECONNECTING_MESSAGE);
    })
    .on('error', (error) => {
      if (error.code === 'media-unreachable') setText('#reconnecting', MEDIA_UNREACHABLE_MESSAGE);
      else showCallError(describeRoomError(error), 'room');
    });
  watchRosterDelay(room, (message) => {
    delayMessage = message;
    renderStatus();
  });

  getElement('#start-audio', HTMLButtonElement).onclick = () => room.startAudio();
  getElement('#leave-button', HTMLButtonElement).onclick = leaveCall;
  // On a device's button, the key that has submitted the join form could repeat and turn the device on.
  Object.assign(getElement('#room-name', HTMLElement), { tabIndex: -1 }).focus();
}
