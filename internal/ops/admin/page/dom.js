// Builds the page's elements. Every value enters as text, never as HTML.

/** @typedef {string | number | Node} Content */

/** @param {string} selector */
export const findElement = (selector) => /** @type {HTMLInputElement} */ (document.querySelector(selector));

/** @param {Content} content */
const formatContent = (content) => (typeof content === 'number' ? content.toLocaleString() : content);

/**
 * @param {string} tag
 * @param {...Content} children
 */
export function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children.map(formatContent));
  return element;
}

/**
 * @param {string} text
 * @param {boolean} [isProblem] If false, the text stays plain.
 */
export const createWarning = (text, isProblem = true) => (isProblem ? createElement('strong', text) : text);

/**
 * @param {string} label
 * @param {string} description Names the target too, so that `setContent` never keeps a button for another target.
 * @param {() => unknown} handleClick
 */
export function createButton(label, description, handleClick) {
  return Object.assign(createElement('button', label), { title: description, onclick: handleClick });
}

/**
 * Replaces an element's content. Unchanged content stays, and so keeps the keyboard focus and the selection.
 * @param {string} selector
 * @param {...Content} children
 */
export function setContent(selector, ...children) {
  const element = findElement(selector);
  const updated = /** @type {HTMLElement} */ (element.cloneNode());
  updated.append(...children.map(formatContent));
  if (!element.isEqualNode(updated)) element.replaceChildren(...updated.childNodes);
}

/**
 * @param {string} selector
 * @param {Content[]} items
 */
export const renderList = (selector, items) => setContent(selector, ...items.map((item) => createElement('li', item)));

/**
 * @param {string} selector
 * @param {string[]} headings
 * @param {Content[][] | Error | undefined} rows An error, or undefined, marks the table's content as unknown.
 */
export function renderTable(selector, headings, rows) {
  /** @type {(tag: string, cells: Content[]) => HTMLElement} */
  const createRow = (tag, cells) => createElement('tr', ...cells.map((cell) => createElement(tag, cell)));
  if (!Array.isArray(rows)) {
    setContent(selector, createRow('td', [createWarning(rows ? `unknown: ${rows.message}` : 'unknown')]));
  } else if (rows.length === 0) {
    setContent(selector, createRow('td', ['None']));
  } else {
    setContent(selector, createRow('th', headings), ...rows.map((cells) => createRow('td', cells)));
  }
}

/**
 * @param {string} selector
 * @param {Record<string, Content | undefined>} figures An undefined figure is marked as unknown.
 */
export function renderFigures(selector, figures) {
  setContent(
    selector,
    ...Object.entries(figures).map(([name, value]) =>
      createElement('div', createElement('dt', name), createElement('dd', value ?? createWarning('unknown'))),
    ),
  );
}
