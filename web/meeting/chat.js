/** @import { Participant, Room, SteadycallError } from '../sdk/index.js' */
import { splitLinks } from './chat-links.js';
import { cloneTemplate, getElement, setText, setVisible } from './dom.js';
import { describeChatError } from './messages.js';
import { getNameKey } from './names.js';
import { ScrollFollower } from './scroll-follower.js';

const CHAT_TOPIC = 'chat';
/** Bounds the page's memory in a long meeting; older messages are removed. */
const MAX_MESSAGE_COUNT = 1000;
const OWN_LABEL = 'You';
const SERVER_LABEL = 'Announcement';

/** The chat panel. An own message waits below the others until the server has ordered it, so everyone sees one order. */
export class Chat {
  #panel = getElement('#chat-panel', HTMLElement);
  #log = getElement('#chat-log', HTMLElement);
  #input = getElement('#chat-input', HTMLTextAreaElement);
  #room;
  #showError;
  #unreadCount = 0;
  #follower = new ScrollFollower(this.#log, () => this.#setUnreadCount(0));

  /**
   * @param {Room} room
   * @param {(message: string) => void} showError The empty string removes the chat's previous error.
   */
  constructor(room, showError) {
    this.#room = room;
    this.#showError = showError;
    room.on('dataReceived', ({ topic, text, participant }) => {
      if (topic !== CHAT_TOPIC) return;
      const message = createMessage(participant?.name ?? SERVER_LABEL, text);
      this.#insertEntry(message, participant);
    });
    room.on('dataLost', () => {
      if (this.#log.querySelector('.chat-gap:not(:has(~ :not(.pending)))')) return;
      this.#insertEntry(cloneTemplate('#gap-template'));
    });

    const form = getElement('#chat-form', HTMLFormElement);
    const { placeholder } = this.#input;
    const renderRight = () => {
      const canSend = room.localParticipant.rights.data;
      this.#input.readOnly = getElement('button', HTMLButtonElement, form).disabled = !canSend;
      this.#input.placeholder = canSend ? placeholder : 'You are not allowed to send messages';
    };
    room.on('localParticipantUpdated', renderRight);
    renderRight();
    this.#input.onkeydown = (event) => {
      if (event.key !== 'Enter' || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      form.requestSubmit();
    };
    form.onsubmit = (event) => {
      event.preventDefault();
      this.#input.focus();
      const text = this.#input.value.trim();
      if (text) void this.#sendMessage(text);
    };
  }

  markRead() {
    this.#follower.scrollToEnd();
  }

  /** @param {number} count */
  #setUnreadCount(count) {
    this.#unreadCount = count;
    setText('#unread-count', count ? String(count) : '');
  }

  /** @param {string} text */
  async #sendMessage(text) {
    this.#input.value = '';
    this.#showError('');
    const message = createMessage(OWN_LABEL, text);
    message.classList.add('own', 'pending');
    this.#log.append(message);
    this.markRead();
    try {
      await this.#room.sendData(text, { topic: CHAT_TOPIC });
      // This runs before the next message from the server, and the message is the first pending one.
      message.classList.remove('pending');
      this.#removeOldestEntry();
    } catch (error) {
      if (/** @type {SteadycallError} */ (error).code === 'disconnected') {
        getElement('#unsent-messages', HTMLElement).append(message);
        setVisible('#unsent-messages', true);
        return;
      }
      message.remove();
      this.#input.value = `${text}\n${this.#input.value}`.trim();
      this.#showError(describeChatError(error));
    }
  }

  /**
   * @param {HTMLElement} entry
   * @param {Participant} [sender]
   */
  #insertEntry(entry, sender) {
    const isInView = this.#follower.applyChange(() => {
      this.#log.insertBefore(entry, this.#log.querySelector('.pending'));
      this.#removeOldestEntry();
      if (sender) this.#identifySender(entry, sender);
    });
    if (this.#panel.hidden || !isInView) this.#setUnreadCount(this.#unreadCount + 1);
  }

  #removeOldestEntry() {
    if (this.#log.childElementCount > MAX_MESSAGE_COUNT) this.#log.querySelector(':scope > :not(.pending)')?.remove();
  }

  /**
   * Adds the identity to every message under the sender's name, if that name could mean someone else.
   * @param {HTMLElement} message
   * @param {Participant} sender
   */
  #identifySender(message, { name, identity }) {
    const nameKey = getNameKey(name);
    Object.assign(message.dataset, { nameKey, identity });
    const entries = /** @type {HTMLElement[]} */ ([...this.#log.children]);
    const namesakes = entries.filter(({ dataset }) => dataset.nameKey === nameKey);
    const participants = [this.#room.localParticipant, ...this.#room.remoteParticipants.values()];
    const isAmbiguous =
      [OWN_LABEL, SERVER_LABEL].map(getNameKey).includes(nameKey) ||
      namesakes.some(({ dataset }) => dataset.identity !== identity) ||
      participants.some((other) => other.identity !== identity && getNameKey(other.name) === nameKey);
    if (isAmbiguous) for (const entry of namesakes) setText('.identity', `(${entry.dataset.identity})`, entry);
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
  const parts = splitLinks(text).map((part, index) => (index % 2 === 1 ? createLink(part) : part));
  getElement('p', HTMLElement, message).append(...parts);
  return message;
}

/** @param {string} href Starts with http: or https:, and is shown as it is. */
function createLink(href) {
  return Object.assign(document.createElement('a'), { href, textContent: href, target: '_blank', rel: 'noreferrer' });
}
