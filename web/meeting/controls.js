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
  document.addEventListener('keydown', ({ key }) => key === 'Escape' && setOpenPanel());
  setOpenPanel();
}

/**
 * Binds each control's `aria-keyshortcuts` letter, and lists it in the settings panel and the tooltip.
 * While a panel with a text field is open, characters go to that field wherever the focus is.
 */
export function bindShortcuts() {
  /** @type {Map<string, HTMLButtonElement>} */
  const buttonsByKey = new Map();
  for (const button of getElement('#controls', HTMLElement).querySelectorAll('button')) {
    const key = button.ariaKeyShortcuts;
    // A disabled button's tooltip has the reason.
    button.title ||= key ? `${button.ariaLabel} (${key})` : `${button.ariaLabel}`;
    if (!key) continue;
    buttonsByKey.set(key, button);
    getElement('#shortcuts', HTMLElement).append(
      Object.assign(document.createElement('dt'), { textContent: key }),
      Object.assign(document.createElement('dd'), { textContent: button.ariaLabel }),
    );
  }
  document.addEventListener('keydown', (event) => {
    if (event.repeat || event.ctrlKey || event.metaKey || event.altKey) return;
    const textField = document.querySelector('.panel:not([hidden]) :is(input, textarea)');
    if (textField instanceof HTMLElement) {
      if (/^\S$/u.test(event.key)) textField.focus();
      return;
    }
    const button = buttonsByKey.get(event.key.toUpperCase());
    if (!button?.checkVisibility() || event.target instanceof HTMLSelectElement) return;
    event.preventDefault();
    button.click();
  });
}
