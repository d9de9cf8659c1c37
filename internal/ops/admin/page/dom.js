// The page's elements. Every value is inserted as text.

/** @typedef {string | number | Node} Content */

/** @param {string} selector */
export const findElement = (selector) => /** @type {HTMLInputElement} */ (document.querySelector(selector));

/** @param {string} tag @param {...Content} children */
export function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children.map((child) => (typeof child === 'number' ? child.toLocaleString() : child)));
  return element;
}

/** @param {string} text */
export const createWarning = (text) => createElement('strong', text);

export const createUnknown = () => createWarning('unknown');

/** An unchanged button is kept across renders, so `key` must hold all that `handleClick` depends on.
 * @param {string} label @param {unknown[]} key @param {() => unknown} handleClick */
export function createButton(label, key, handleClick) {
  const button = createElement('button', label);
  button.dataset.key = JSON.stringify(key);
  button.addEventListener('click', handleClick);
  return button;
}

/** Leaves unchanged content alone, and otherwise moves the keyboard focus to the same button.
 * @param {string} selector @param {Content[]} children */
export function renderContent(selector, children) {
  const element = findElement(selector);
  const updated = /** @type {HTMLElement} */ (element.cloneNode());
  updated.append(...createElement('div', ...children).childNodes);
  if (element.isEqualNode(updated)) return;
  const focusedKey = element.querySelector('button:focus')?.getAttribute('data-key');
  element.replaceWith(updated);
  [...updated.querySelectorAll('button')]
    .find(({ dataset }) => dataset.key === focusedKey)
    ?.focus({ preventScroll: true });
}

/** @param {string} selector @param {string[]} headings @param {Content[][] | undefined} rows Undefined if unknown.
 * @param {string} [emptyText] */
export function renderTable(selector, headings, rows, emptyText = 'None') {
  const firstCells = rows?.length
    ? headings.map((heading) => createElement('th', heading))
    : [createElement('td', rows ? emptyText : createUnknown())];
  renderContent(selector, [
    createElement('tr', ...firstCells),
    ...(rows ?? []).map((row) => createElement('tr', ...row.map((cell) => createElement('td', cell)))),
  ]);
}

/** @param {string} selector @param {Record<string, Content>} figures */
export function renderFigures(selector, figures) {
  renderContent(
    selector,
    Object.entries(figures).map(([name, value]) =>
      createElement('div', createElement('dt', name), createElement('dd', value)),
    ),
  );
}

/** @param {number | null} bitrate */
export function formatBitrate(bitrate) {
  return bitrate === null ? 'unknown' : `${Math.round(bitrate / 1000)} kbps`;
}

/** @param {number | null | undefined} share */
export function formatShare(share) {
  return typeof share === 'number' ? `${(100 * share).toFixed(1)}%` : 'unknown';
}
