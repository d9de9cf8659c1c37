// Messages to the user, on the pre-join screen and in the call.

import { cloneTemplate, getElement, setText } from './dom.js';

const TRANSIENT_DISPLAY_MS = 8000;

/**
 * Shows a message in place of the topic's previous one, until the user dismisses it or `clearNotice` is called.
 * @param {string} topic
 * @param {string} message
 * @param {{isTransient?: boolean, isFailure?: boolean}} [options] A transient notice also disappears by itself.
 */
export function showNotice(topic, message, { isTransient = false, isFailure = true } = {}) {
  clearNotice(topic);
  const notice = cloneTemplate('#notice-template');
  notice.dataset.topic = topic;
  notice.classList.toggle('failure', isFailure);
  setText('span', message, notice);
  getElement('button', HTMLButtonElement, notice).onclick = () => notice.remove();
  getElement('#notice-list', HTMLElement).append(notice);
  if (isTransient) setTimeout(() => notice.remove(), TRANSIENT_DISPLAY_MS);
}

/** @param {string} topic */
export function clearNotice(topic) {
  document.querySelector(`#notice-list [data-topic="${topic}"]`)?.remove();
}
