# The SDK showed no video when a bundler kept names

**Found by** an independent tester (a model), with `esbuild --keep-names`. No frame played, and no error was emitted.

**Cause.** The keyframe gate's worker is built from the text of a function. The bundler had wrapped an inner function in its own helper, which the worker lacks. The worker had already reported its start.

**Fix.** That function is now a method, which needs no helper. The worker also calls the gate once before it reports its start, so another such transform leads to the module worker.

**Test.** `test/web/bundled-names.test.js`.
