import { getElement } from './dom.js';

const IS_APPLE_PLATFORM = /Mac|iPhone|iPad/.test(navigator.platform);

/**
 * Makes each `aria-controls` button toggle its side panel. One panel is open at a time.
 * Focus moves into a panel when it opens, and back to its button when it closes.
 * @param {(panelId: string) => void} handleOpen
 * @param {AbortSignal} signal Removes the listeners.
 */
export function bindPanels(handleOpen, signal) {
  const panels = [...document.querySelectorAll('#controls [aria-controls]')].map((button) => ({
    button: /** @type {HTMLButtonElement} */ (button),
    panel: getElement(`#${button.getAttribute('aria-controls')}`, HTMLElement),
  }));
  /** @param {HTMLElement} [openPanel] */
  const setOpenPanel = (openPanel) => {
    for (const { button, panel } of panels) {
      if (!panel.hidden && !openPanel) button.focus();
      panel.hidden = panel !== openPanel;
      button.ariaExpanded = String(!panel.hidden);
    }
    if (!openPanel) return;
    getElement('[data-initial-focus]', HTMLElement, openPanel).focus();
    handleOpen(openPanel.id);
  };
  for (const { button, panel } of panels) {
    button.onclick = () => setOpenPanel(panel.hidden ? panel : undefined);
    getElement('.close', HTMLButtonElement, panel).onclick = () => setOpenPanel();
  }
  document.addEventListener('keydown', ({ key }) => key === 'Escape' && setOpenPanel(), { signal });
  setOpenPanel();
}

/**
 * Binds each control's `aria-keyshortcuts`, and lists it in the settings panel and the tooltip.
 * A shortcut that publishes a source must have a modifier, so that no typed text can trigger it.
 * @param {AbortSignal} signal Removes the listeners.
 */
export function bindShortcuts(signal) {
  /** @type {Map<string, HTMLButtonElement>} */
  const buttonsByShortcut = new Map();
  for (const button of getElement('#controls', HTMLElement).querySelectorAll('button')) {
    button.title = `${button.ariaLabel}`;
    if (!button.ariaKeyShortcuts) continue;
    // There, Control with a letter edits text.
    if (IS_APPLE_PLATFORM) button.ariaKeyShortcuts = button.ariaKeyShortcuts.replace('Control', 'Meta');
    buttonsByShortcut.set(button.ariaKeyShortcuts, button);
    const label = button.ariaKeyShortcuts.replace('Control', 'Ctrl').replace('Meta+', '⌘');
    button.title += ` (${label})`;
    getElement('#shortcuts', HTMLElement).append(
      Object.assign(document.createElement('dt'), { textContent: label }),
      Object.assign(document.createElement('dd'), { textContent: button.ariaLabel }),
    );
  }
  /** @param {KeyboardEvent} event */
  const handleKeyDown = (event) => {
    const modifiers = ['Control', 'Meta', 'Alt'].filter((modifier) => event.getModifierState(modifier));
    if (modifiers.length === 0 && focusTextField(event)) return;
    if (modifiers.length > 0 && event.shiftKey) return;
    const button = buttonsByShortcut.get([...modifiers, event.key.toUpperCase()].join('+'));
    if (!button?.checkVisibility()) return;
    event.preventDefault();
    if (!event.repeat) button.click();
  };
  document.addEventListener('keydown', handleKeyDown, { signal });
}

/**
 * Directs a typed character to the open panel's text field, and returns whether a field receives the key.
 * @param {KeyboardEvent} event
 */
function focusTextField({ target, key }) {
  if (target instanceof Element && target.matches('input, select, textarea')) return true;
  const field = document.querySelector('.panel:not([hidden]) :is(input, textarea)');
  if (!(field instanceof HTMLElement) || !/^\S$/u.test(key)) return false;
  field.focus();
  return true;
}
