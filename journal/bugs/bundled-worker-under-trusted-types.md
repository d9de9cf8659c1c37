# A bundled SDK showed no remote video in Firefox under Trusted Types with `worker-src 'self'`

**Found by** an independent tester (a model), in builds by Vite and webpack. The room reported `video-unavailable`.

**Cause.** Bundlers emit a worker only for `new Worker(new URL(...))`, which Trusted Types refuse. They took the URL in the SDK's trusted form for a plain asset:
Vite inlined it as a `data:` URL, and webpack copied the file without its import.

**Fix.** The last attempt repeats the recognized call, while the global `Worker` is synchronously replaced by a constructor that makes its URL trusted.
A worker file without imports was not chosen: Vite would still inline it, unless the URL had a query that is specific to Vite.

**Results.** Video plays in 30 of 30 combinations: Vite 8, webpack 5 and the gateway's module, under five policies, in Chromium and Firefox.

**Cost.** None. The bundles lose an unusable second copy of the worker.

**Test.** `test/web/bundled-worker.test.js`, which rewrites the call as a bundler does. It failed before the fix.
