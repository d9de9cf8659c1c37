/**
 * Whether each element's `pause()` was called after its latest playback began.
 * @type {WeakMap<HTMLVideoElement, boolean>}
 */
const pauseRequests = new WeakMap();
/**
 * The `preparePlayback` callback of each attached element.
 * @type {WeakMap<HTMLVideoElement, () => void>}
 */
const playCallbacks = new WeakMap();

/** @param {HTMLVideoElement} element */
export function isPauseRequested(element) {
  return pauseRequests.get(element) ?? false;
}

/** @param {HTMLVideoElement} element */
export function clearPauseRequest(element) {
  if (isPauseRequested(element)) pauseRequests.set(element, false);
}

/**
 * Undoes the pause with which a browser answers an element's removal from its document, until `signal` aborts.
 * A pause is undone unless `pause()` requested it, or the element is known to have stayed connected, as it does when
 * the user pauses it with the browser's controls.
 * @param {HTMLVideoElement} element
 * @param {AbortSignal} signal
 * @param {() => void} preparePlayback Runs before `play()`, and at the `play` event, since the browser's controls call no method.
 */
export function undoRemovalPauses(element, signal, preparePlayback) {
  recordPauseRequests(element);
  playCallbacks.set(element, preparePlayback);
  // The element can be in the document again before the pause event. An observer runs between a removal and the
  // browser's pause. After a synchronous move, which causes no pause, it finds the element connected.
  let hasStayedConnected = false;
  let listenerDocument = element.ownerDocument;
  const recordConnection = () => {
    // Chromium removes the listeners of the elements in a window that closes. Adding a listener twice has no effect.
    if (element.ownerDocument !== listenerDocument) addListeners();
    if (!element.paused) pauseRequests.set(element, false);
    hasStayedConnected = element.isConnected && (hasStayedConnected || !element.paused);
    for (const root of listRoots(element)) observer.observe(root, { childList: true, subtree: true });
  };
  const observer = createWeakObserver(new WeakRef(recordConnection));
  const resumePlayback = () => {
    if (pauseRequests.get(element) || element.ended) return;
    // The promise is rejected only if a later pause or change of the source interrupts it.
    element.play().catch(() => {});
    recordConnection();
  };
  const handlePlay = () => element.paused || preparePlayback();
  const handlePause = () => hasStayedConnected || resumePlayback();
  // Chromium reloads an element that another document adopts. That discards a queued pause event, and leaves the
  // restart to `autoplay`, which a removal cancels without an event.
  const handleReload = () => element.srcObject && resumePlayback();
  const addListeners = () => {
    listenerDocument = element.ownerDocument;
    // An insertion into a tree that is not yet observed causes no mutation record.
    for (const type of ['play', 'playing', 'timeupdate']) element.addEventListener(type, recordConnection, { signal });
    element.addEventListener('play', handlePlay, { signal });
    element.addEventListener('pause', handlePause, { signal });
    element.addEventListener('emptied', handleReload, { signal });
  };
  addListeners();
  signal.addEventListener('abort', () => {
    observer.disconnect();
    playCallbacks.delete(element);
  });
}

/**
 * Wraps the `play` and `pause` methods of `element`, once, to maintain `pauseRequests`. A pause event does not state
 * its cause, and no observer reports a removal from a shadow root that the element has only just entered.
 * @param {HTMLVideoElement} element
 */
function recordPauseRequests(element) {
  if (pauseRequests.has(element)) return;
  pauseRequests.set(element, false);
  const { play, pause } = element;
  element.play = () => {
    pauseRequests.set(element, false);
    playCallbacks.get(element)?.();
    return play.call(element);
  };
  element.pause = () => {
    pauseRequests.set(element, true);
    pause.call(element);
  };
}

/**
 * Returns the root of `node` and those of its shadow hosts.
 * @param {Node} node
 * @returns {Node[]}
 */
function listRoots(node) {
  const root = node.getRootNode();
  const host = root.nodeType === root.DOCUMENT_FRAGMENT_NODE && /** @type {ShadowRoot} */ (root).host;
  return host ? [root, ...listRoots(host)] : [root];
}

/**
 * Returns an observer through which a document does not retain `callback`, or an element that was never detached.
 * @param {WeakRef<() => void>} callback
 */
function createWeakObserver(callback) {
  return new MutationObserver(() => callback.deref()?.());
}
