# Firefox showed no remote video under Trusted Types

**Found by** an independent tester (a model), with `require-trusted-types-for 'script'; worker-src blob:`. The room reported `video-unavailable`. Commit 7f5a4ee played.

**Cause.** The keyframe gate needs a worker in Firefox, and the SDK passed no `TrustedScriptURL` to `new Worker`.

**Fix.** The SDK's worker URLs pass through a policy named `steadycall`. The module worker is first tried in the form that bundlers recognize, which cannot carry a trusted URL.

**Remaining.** A page that also has a `trusted-types` list must add that name, although 7f5a4ee played without it. The changelog says so.

**Cost.** The name that such a page must add.

**Test.** `test/browser/trusted-types.test.js`; it failed before the fix.
