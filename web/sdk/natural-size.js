/**
 * Aborting an element's controller restores its inline style.
 * @type {WeakMap<HTMLVideoElement, AbortController>}
 */
const controllersByElement = new WeakMap();

/**
 * Lays out an element as if it kept its present picture, until it has the next one. An empty element measures
 * 300x150, which could move it into the viewport and so subscribe it again. A size from the page still prevails.
 * @param {HTMLVideoElement} element
 */
export function retainNaturalSize(element) {
  const { videoWidth, videoHeight, style } = element;
  if (!videoWidth) return;
  releaseNaturalSize(element);
  const controller = new AbortController();
  const { signal } = controller;
  controllersByElement.set(element, controller);
  const { contain, aspectRatio } = getComputedStyle(element);
  const declarations = {
    contain: contain === 'none' ? 'size' : undefined,
    'contain-intrinsic-size': `${videoWidth}px ${videoHeight}px`,
    'aspect-ratio': aspectRatio.includes('auto') ? `auto ${videoWidth} / ${videoHeight}` : undefined,
  };
  for (const [name, value] of Object.entries(declarations)) {
    if (!value) continue;
    const previousValue = style.getPropertyValue(name);
    style.setProperty(name, value);
    signal.addEventListener('abort', () => style.setProperty(name, previousValue));
  }
  element.addEventListener('loadeddata', () => controller.abort(), { signal });
}

/**
 * Ends the effect of `retainNaturalSize`, if there is one.
 * @param {HTMLVideoElement} element
 */
export function releaseNaturalSize(element) {
  controllersByElement.get(element)?.abort();
}
