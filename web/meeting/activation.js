/** The default double-click interval of Windows and macOS. */
const DOUBLE_CLICK_MS = 500;
/** A finger's second tap is this inexact. The rows of a list are further apart. */
const DOUBLE_CLICK_DISTANCE_PX = 20;

/**
 * Makes a double click, a double tap or a held Enter key count once for the buttons under `selector`.
 * The first activation can reverse a toggle, or move another member's button under the pointer.
 * @param {string} selector
 */
export function ignoreRepeatedActivations(selector) {
  /** @type {MouseEvent | undefined} */
  let previousClick;
  /** @param {Event} event */
  const cancelEvent = (event) => {
    if (!(event.target instanceof Element) || !event.target.closest(`${selector} button`)) return;
    event.preventDefault();
    event.stopImmediatePropagation();
  };
  /** @param {MouseEvent} click Its `detail` is 0 for a key, and 1 for each tap in Safari. */
  const handleClick = (click) => {
    if (click.detail === 0) return;
    const isSecondTap =
      previousClick &&
      click.timeStamp - previousClick.timeStamp < DOUBLE_CLICK_MS &&
      Math.hypot(click.clientX - previousClick.clientX, click.clientY - previousClick.clientY) <
        DOUBLE_CLICK_DISTANCE_PX;
    if (click.detail > 1 || isSecondTap) cancelEvent(click);
    previousClick = click;
  };
  document.addEventListener('click', handleClick, true);
  document.addEventListener('keydown', (event) => event.repeat && event.key === 'Enter' && cancelEvent(event), true);
}

/**
 * Focuses `fallback` when the focused element of `container` is removed, hidden or disabled.
 * @param {HTMLElement} container
 * @param {HTMLElement} fallback Not a button, which a repeated key would press.
 */
export function keepFocusInside(container, fallback) {
  /** @type {Element | null} */
  let focused = null;
  document.addEventListener('focusin', () => {
    focused = container.contains(document.activeElement) ? document.activeElement : null;
  });
  new MutationObserver(() => {
    if (!focused || (focused.isConnected && !focused.matches(':disabled, [hidden], [hidden] *'))) return;
    focused = null;
    fallback.focus({ preventScroll: true });
  }).observe(container, { subtree: true, childList: true, attributeFilter: ['disabled', 'hidden'] });
}
