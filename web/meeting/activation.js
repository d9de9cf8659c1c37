import { batchPerFrame } from './dom.js';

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

/** A person needs this long to notice that a target has moved, and to withhold the click. */
const REACTION_MS = 500;

/**
 * Ignores a click on a button of `panel` if another row or button was at that point until just before it.
 * @param {HTMLElement} panel
 * @param {(isIgnored: boolean) => void} reportClick
 */
export function ignoreClicksAfterShifts(panel, reportClick) {
  /** @typedef {{left: number, top: number, right: number, bottom: number}} Area */
  /** @type {Map<Element, Area>} */
  let areas = new Map();
  /** @type {{target: Element, area: Area, time: number}[]} */
  let formerAreas = [];
  let hasMutated = false;
  const measureTargets = () => {
    const [previousAreas, time] = [areas, performance.now()];
    areas = new Map();
    // Only a host's rows have buttons.
    if (panel.querySelector('li button') && !panel.hidden) {
      for (const target of panel.querySelectorAll('li, button:not(li *)')) {
        const { left, top, right, bottom } = target.getBoundingClientRect();
        const clip = target.parentElement?.getBoundingClientRect() ?? { top, bottom };
        const area = { left, right, top: Math.max(top, clip.top), bottom: Math.min(bottom, clip.bottom) };
        if (area.bottom > area.top) areas.set(target, area);
      }
    }
    formerAreas = formerAreas.filter((former) => time - former.time < REACTION_MS);
    for (const [target, area] of hasMutated ? previousAreas : [])
      if (JSON.stringify(area) !== JSON.stringify(areas.get(target))) formerAreas.push({ target, area, time });
    hasMutated = false;
  };
  const scheduleMeasurement = batchPerFrame(measureTargets);
  // A notice above the panel moves all of it, and so resizes it.
  const handleMutation = () => {
    hasMutated = true;
    scheduleMeasurement();
  };
  new ResizeObserver(handleMutation).observe(panel);
  new MutationObserver(handleMutation).observe(panel, { subtree: true, childList: true, attributeFilter: ['hidden'] });
  panel.addEventListener('scroll', scheduleMeasurement, true);

  /** @param {MouseEvent} click Its `detail` is 0 for a key, whose target has kept the focus. */
  const handleClick = (click) => {
    const { clientX: x, clientY: y, target: clicked } = click;
    if (click.detail === 0 || !(clicked instanceof Element) || !clicked.closest('button')) return;
    measureTargets();
    const wasOtherTarget = formerAreas.some(
      ({ target, area }) =>
        !target.contains(clicked) && x >= area.left && x < area.right && y >= area.top && y < area.bottom,
    );
    reportClick(wasOtherTarget);
    if (!wasOtherTarget) return;
    click.preventDefault();
    click.stopImmediatePropagation();
  };
  panel.addEventListener('click', handleClick, true);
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
