/** @import { Room, SteadycallError } from '../sdk/index.js' */
import { cloneTemplate, getElement, setText } from './dom.js';
import { clearNotice, showNotice } from './notices.js';

const CHAT_TOPIC = 'chat';
/** Bounds the page's memory in a long meeting; older messages are removed. */
const MAX_MESSAGE_COUNT = 1000;

/** The chat panel. A member's own message waits below the others until the server has ordered it. */
export class Chat {
  #panel = getElement('#chat-panel', HTMLElement);
  #log = getElement('#chat-log', HTMLElement);
  #delivered = getElement('#delivered-messages', HTMLElement);
  #unreadCount = 0;

  /** @param {Room} room */
  constructor(room) {
    room.on('dataReceived', ({ topic, text, participant }) => {
      if (topic !== CHAT_TOPIC) return;
      this.#appendEntry(createMessage(participant?.name ?? 'A former participant', text));
      if (this.#panel.hidden) setText('#unread-count', String(++this.#unreadCount));
    });
    room.on('dataSent', ({ topic, text }) => topic === CHAT_TOPIC && this.#appendEntry(createMessage('You', text)));
    room.on('dataLost', () => this.#appendEntry(cloneTemplate('#gap-template')));

    const input = getElement('#chat-input', HTMLTextAreaElement);
    const sendButton = getElement('#send-button', HTMLButtonElement);
    const renderRights = () => {
      input.readOnly = sendButton.disabled = !room.localParticipant.rights.data;
      input.placeholder = input.readOnly ? 'You may not send messages in this meeting' : 'Message everyone';
    };
    room.on('localParticipantUpdated', renderRights);
    renderRights();
    input.onkeydown = (event) => {
      if (event.key !== 'Enter' || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      sendButton.click();
    };
    getElement('#chat-form', HTMLFormElement).onsubmit = async (event) => {
      event.preventDefault();
      input.focus();
      clearNotice('chat');
      const text = input.value.trim();
      if (!text) return;
      input.value = '';
      const message = createMessage('You', text);
      getElement('#pending-messages', HTMLElement).append(message);
      this.markRead();
      try {
        await room.sendData(text, { topic: CHAT_TOPIC });
      } catch (error) {
        input.value = `${text}\n${input.value}`.trim();
        const { code, message: cause } = /** @type {SteadycallError} */ (error);
        showNotice('chat', `The message was not sent${code === 'too-large' ? ', as it is too long' : ''}: ${cause}.`);
      }
      message.remove();
    };
  }

  markRead() {
    this.#unreadCount = 0;
    setText('#unread-count', '');
    this.#log.scrollTop = this.#log.scrollHeight;
  }

  /** @param {HTMLElement} entry */
  #appendEntry(entry) {
    const isScrolledToEnd = this.#log.scrollHeight - this.#log.scrollTop - this.#log.clientHeight < 20;
    this.#delivered.append(entry);
    if (this.#delivered.childElementCount > MAX_MESSAGE_COUNT) this.#delivered.firstElementChild?.remove();
    if (isScrolledToEnd) this.#log.scrollTop = this.#log.scrollHeight;
  }
}

/**
 * @param {string} senderName
 * @param {string} text
 */
function createMessage(senderName, text) {
  const message = cloneTemplate('#message-template');
  setText('bdi', senderName, message);
  setText('time', new Date().toLocaleTimeString([], { timeStyle: 'short' }), message);
  setText('p', text, message);
  return message;
}
