/** @import { Room } from '../sdk/index.js' */
import { cloneTemplate, getElement, setText } from './dom.js';

const CHAT_TOPIC = 'chat';
/** Bounds the page's memory in a long meeting; older messages are removed. */
const MAX_MESSAGE_COUNT = 1000;

/** The chat panel, on the SDK's data messages. */
export class Chat {
  #panel = getElement('#chat-panel', HTMLElement);
  #log = getElement('#chat-log', HTMLElement);
  #unreadCount = 0;

  /**
   * @param {Room} room
   * @param {(message: string) => void} showError
   */
  constructor(room, showError) {
    room.on('dataReceived', ({ topic, text, participant }) => {
      if (topic !== CHAT_TOPIC) return;
      this.#appendMessage(participant?.name ?? 'A former participant', text);
      if (this.#panel.hidden) setText('#unread-count', String(++this.#unreadCount));
    });

    const input = getElement('#chat-input', HTMLInputElement);
    input.disabled = !room.localParticipant.rights.data;
    getElement('#chat-form', HTMLFormElement).onsubmit = async (event) => {
      event.preventDefault();
      const text = input.value.trim();
      if (!text) return;
      input.value = '';
      const message = this.#appendMessage('You', text);
      message.classList.add('pending');
      this.markRead();
      try {
        await room.sendData(text, { topic: CHAT_TOPIC });
        message.classList.remove('pending');
      } catch (error) {
        message.remove();
        input.value ||= text;
        showError(`The message was not sent: ${/** @type {Error} */ (error).message}`);
      }
    };
  }

  markRead() {
    this.#unreadCount = 0;
    setText('#unread-count', '');
    this.#log.scrollTop = this.#log.scrollHeight;
  }

  /**
   * @param {string} senderName
   * @param {string} text
   */
  #appendMessage(senderName, text) {
    const isScrolledToEnd = this.#log.scrollHeight - this.#log.scrollTop - this.#log.clientHeight < 20;
    const message = cloneTemplate('#message-template');
    setText('bdi', senderName, message);
    setText('time', new Date().toLocaleTimeString([], { timeStyle: 'short' }), message);
    setText('p', text, message);
    this.#log.append(message);
    if (this.#log.childElementCount > MAX_MESSAGE_COUNT) this.#log.firstElementChild?.remove();
    if (isScrolledToEnd) this.#log.scrollTop = this.#log.scrollHeight;
    return message;
  }
}
