/**
 * Undoes the pause with which a browser answers an element's removal from its document, until `signal` aborts.
 * @param {HTMLVideoElement} element
 * @param {AbortSignal} signal
 */
export function undoRemovalPauses(element, signal) {
  // The element can be in the document again before the pause event. An observer runs between a removal and the
  // browser's pause. After a synchronous move, which causes no pause, it finds the element connected.
  let wasRemoved = false;
  const recordConnection = () => {
    if (element.paused) return;
    wasRemoved = !element.isConnected;
    for (const root of listRoots(element)) observer.observe(root, { childList: true, subtree: true });
  };
  const observer = createWeakObserver(new WeakRef(recordConnection));
  // A removal can precede the first event.
  observer.observe(element.ownerDocument, { childList: true, subtree: true });
  const handlePause = () => {
    // The promise is rejected only if a later pause or change of the source interrupts it.
    if ((wasRemoved || !element.isConnected) && !element.ended) element.play().catch(() => {});
    wasRemoved = false;
  };
  // An insertion into a tree that is not yet observed causes no mutation record.
  for (const type of ['play', 'playing', 'timeupdate']) element.addEventListener(type, recordConnection, { signal });
  element.addEventListener('pause', handlePause, { signal });
  signal.addEventListener('abort', () => observer.disconnect());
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
