/** Exists inside the page only. */
declare var probe: import('./probe.js').Probe;
