/** @import { Room } from '../sdk/index.js' */
import { Chat } from './chat.js';
import { bindPanels, bindShortcuts } from './controls.js';
import { getElement, setText, setVisible, showScreen } from './dom.js';
import { bindHostControls } from './host.js';
import { QUALITY_MESSAGES } from './messages.js';
import { showNotice } from './notices.js';
import { PeopleList } from './people.js';
import { Stage } from './stage.js';

/**
 * Shows the call screen of a connected room.
 * @param {Room} room
 * @param {AbortSignal} signal Removes the listeners on the document.
 */
export function showCall(room, signal) {
  getElement('#call-notices', HTMLElement).append(getElement('#notice-list', HTMLElement));
  showScreen('call');
  setText('#room-name', room.name);
  new Stage(room);
  new PeopleList(room);
  const chat = new Chat(room);
  bindPanels((panelId) => panelId === 'chat-panel' && chat.markRead(), signal);
  bindShortcuts(signal);
  bindHostControls(room);

  const renderStatus = () => {
    setVisible('#reconnecting', room.state === 'reconnecting' || room.connectionQuality === 'lost');
    setVisible('#start-audio', !room.canPlayAudio);
    getElement('#quality', HTMLElement).dataset.quality = room.connectionQuality;
    setText('#quality span', QUALITY_MESSAGES[room.connectionQuality]);
  };
  room
    .on('connectionStateChanged', renderStatus)
    .on('connectionQualityChanged', renderStatus)
    .on('audioPlaybackChanged', renderStatus)
    .on('error', ({ message }) => showNotice('room', message, { isTransient: true }));
  renderStatus();

  getElement('#start-audio', HTMLButtonElement).onclick = () => room.startAudio();
  getElement('#leave-button', HTMLButtonElement).onclick = () => room.disconnect();
  getElement('#controls button:enabled', HTMLButtonElement).focus();
}
