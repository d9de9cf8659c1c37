# A camera that was turned off and on stayed blank

**Found by** an independent tester (a model).

**How it showed.** With both roster changes within 30 ms, the new track of the JavaScript SDK had no picture and no pause reason.

**Cause.** A track got its slot only from a `slots` message. The subscription and the state of the node were unchanged, so none came.

**Fix.** The SDK keeps the latest `slots` and applies it to each newly published track. The Go SDK has no track objects, and takes the member from the media.

**Cost.** None.

**Tests.** `test/web/remote-members.test.js`.
