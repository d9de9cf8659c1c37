/**
 * Undoes the pause with which a browser answers an element's removal from its document, until `signal` aborts.
 * @param {HTMLVideoElement} element
 * @param {AbortSignal} signal
 */
export function undoRemovalPauses(element, signal) {
  // The element can be in the document again before the pause event. A live range leaves a node that is removed.
  const range = element.ownerDocument.createRange();
  range.selectNodeContents(element);
  const handlePause = () => {
    const wasRemoved = !element.isConnected || range.startContainer !== element;
    range.selectNodeContents(element);
    // The promise is rejected only if a later pause or change of the source interrupts it.
    if (wasRemoved && !element.ended) element.play().catch(() => {});
  };
  element.addEventListener('pause', handlePause, { signal });
}
