import { getElement } from './dom.js';

/**
 * Makes each `aria-controls` button toggle its side panel. One panel is open at a time.
 * Focus moves into a panel when it opens, and back to its button when it closes.
 * @param {(panelId: string) => void} handleOpen
 */
export function bindPanels(handleOpen) {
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
  // During an IME composition, Escape cancels the composition.
  document.addEventListener('keydown', ({ key, isComposing }) => key === 'Escape' && !isComposing && setOpenPanel());
  setOpenPanel();
}

/**
 * Binds each control's `aria-keyshortcuts`, and lists them in the settings panel and the tooltip.
 * While a panel with a text field is open, characters go to that field wherever the focus is.
 * A letter cannot be told from typed text, so it only turns a device off. Turning it on needs Control or Meta.
 * @param {(message: string) => void} showHint The empty string removes the previous hint.
 */
export function bindShortcuts(showHint) {
  /** @type {Map<string, HTMLButtonElement>} */
  const buttonsByShortcut = new Map();
  for (const button of getElement('#controls', HTMLElement).querySelectorAll('button')) {
    const shortcuts = button.ariaKeyShortcuts?.split(' ') ?? [];
    // A disabled button's tooltip has the reason.
    button.title ||= shortcuts.length > 0 ? `${button.ariaLabel} (${shortcuts[0]})` : `${button.ariaLabel}`;
    for (const [index, shortcut] of shortcuts.entries()) {
      buttonsByShortcut.set(shortcut, button);
      getElement('#shortcuts', HTMLElement).append(
        Object.assign(document.createElement('dt'), { textContent: shortcut }),
        Object.assign(document.createElement('dd'), { textContent: `${button.ariaLabel}${index > 0 ? ' off' : ''}` }),
      );
    }
  }
  document.addEventListener('keydown', (event) => {
    // Windows reports AltGr, which types characters, as Control and Alt.
    const hasModifier = event.ctrlKey || event.metaKey;
    if (event.repeat || event.altKey || (hasModifier && event.shiftKey)) return;
    const textField = document.querySelector('.panel:not([hidden]) :is(input, textarea)');
    if (textField instanceof HTMLElement && !hasModifier) {
      if (isCharacterKey(event)) textField.focus();
      return;
    }
    const button = buttonsByShortcut.get(`${hasModifier ? 'Control+' : ''}${getShortcutKey(event)}`);
    // In a menu, a letter selects an option.
    if (!button?.checkVisibility() || (!hasModifier && event.target instanceof HTMLSelectElement)) return;
    const turnsDeviceOn = button.dataset.source && !button.disabled && button.ariaPressed !== 'true';
    // In a text field on macOS, Control+D deletes a character and Control+E moves the cursor.
    if (turnsDeviceOn && event.ctrlKey && event.target === textField && /Mac|iP/.test(navigator.platform)) return;
    event.preventDefault();
    if (turnsDeviceOn && !hasModifier) {
      return showHint(`${button.ariaLabel} is off. Press ${button.ariaKeyShortcuts?.split(' ')[0]} to turn it on.`);
    }
    showHint('');
    button.click();
  });
}

/**
 * Returns the key in upper case. A letter of a non-Latin layout counts as the Latin letter at its position.
 * @param {KeyboardEvent} event
 */
function getShortcutKey({ key, code }) {
  const isNonLatin = /^[\p{L}\p{M}]+$/u.test(key) && !/\p{Script=Latin}/u.test(key);
  return isNonLatin ? code.replace(/^Key/, '') : key.toUpperCase();
}

/**
 * Reports whether a key types a character other than a space.
 * @param {KeyboardEvent} event
 */
export function isCharacterKey({ key }) {
  return /^\S$/u.test(key);
}
