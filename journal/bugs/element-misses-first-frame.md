# A still screen appeared up to 3 s after its first frame was decoded

**Found by** a developer (a model), while tracing why a tester's script for late viewers sometimes exceeded its 3 s.

**How it showed.** For 6 of 90 late viewers in Chromium on one or two cores, the element stayed empty for 0.5 to 3 s after `framesDecoded` was 1.
With the page's thread blocked for 150 ms after the keyframe's release, 12 of 12 missed that frame.

**Cause.** The SDK set the element's `srcObject` and released the slot's first keyframe in one task. The element loads in a later task, and Chromium gives it no earlier frame. A still tab's next frame follows after up to 3 s.

**Fix.** The first keyframe is held until each element has emitted `loadstart`, or for 500 ms. Then 0 of 12 missed the frame.

**Limit.** A slot that changes its member is connected only after it has output a frame, so that tile still needs a second one.

**Cost.** A tile's first picture can wait up to 500 ms.

**Tests.** "a slot's first keyframe is released after…" in `test/web/slots.test.js`.
