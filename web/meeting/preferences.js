/**
 * The values that localStorage refused, as it does when site data is blocked or full. They last until the page closes.
 * @type {Map<string, string>}
 */
const unsavedValues = new Map();

/** @param {string} key */
export function getPreference(key) {
  try {
    return unsavedValues.get(key) ?? localStorage.getItem(key);
  } catch {
    return null;
  }
}

/**
 * @param {string} key
 * @param {string} value
 */
export function setPreference(key, value) {
  try {
    localStorage.setItem(key, value);
    unsavedValues.delete(key);
  } catch {
    unsavedValues.set(key, value);
  }
}
