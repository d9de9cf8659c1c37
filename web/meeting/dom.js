/** @import { Participant } from '../sdk/index.js' */

const graphemeSegmenter = new Intl.Segmenter();

/**
 * Returns the first element that matches a selector, and throws if it is missing or of another type.
 * @template {Element} T
 * @param {string} selector
 * @param {new () => T} type
 * @param {ParentNode} [root]
 * @returns {T}
 */
export function getElement(selector, type, root = document) {
  const element = root.querySelector(selector);
  if (!(element instanceof type)) throw new TypeError(`selector ${selector} matches no ${type.name}`);
  return element;
}

/**
 * Returns a copy of a template's element.
 * @param {string} selector
 */
export function cloneTemplate(selector) {
  const fragment = document.importNode(getElement(selector, HTMLTemplateElement).content, true);
  return getElement('*', HTMLElement, fragment);
}

/**
 * Shows or hides an HTML or SVG element.
 * @param {string} selector
 * @param {boolean} isVisible
 * @param {ParentNode} [root]
 */
export function setVisible(selector, isVisible, root = document) {
  getElement(selector, Element, root).toggleAttribute('hidden', !isVisible);
}

/**
 * Sets an element's text. Every string from another member enters the page this way, never as HTML.
 * @param {string} selector
 * @param {string} text
 * @param {ParentNode} [root]
 */
export function setText(selector, text, root = document) {
  const element = getElement(selector, Element, root);
  if (element.textContent !== text) element.textContent = text;
}

/** @param {'prejoin' | 'waiting' | 'call' | 'ended'} visibleId */
export function showScreen(visibleId) {
  for (const id of ['prejoin', 'waiting', 'call', 'ended']) setVisible(`#${id}`, id === visibleId);
}

/**
 * Fills the `.avatar` under root with the participant's initials and colour.
 * @param {ParentNode} root
 * @param {Participant} participant
 */
export function renderAvatar(root, { id, name }) {
  const initials = name
    .trim()
    .split(/\s+/, 2)
    .map((word) => graphemeSegmenter.segment(word).containing(0)?.segment);
  setText('.avatar', initials.join('').toUpperCase(), root);
  getElement('.avatar', HTMLElement, root).style.setProperty('--hue', String((id * 137) % 360));
}

/**
 * Returns a function that runs `render` once before the next frame, however often it is called.
 * @param {() => void} render
 */
export function batchPerFrame(render) {
  let frameRequest = 0;
  return () => {
    frameRequest ||= requestAnimationFrame(() => {
      frameRequest = 0;
      render();
    });
  };
}
