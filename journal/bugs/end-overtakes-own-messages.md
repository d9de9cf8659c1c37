# An end overtook its sender's own messages

**Found by** an independent tester (a model), by reading.

**Symptom.** Messages that a host had sent before `end`, without awaiting them, reached nobody. They were reported as unconfirmed, so no promise was broken.

**Cause.** Commands pass the SDKs' window of data, and roster changes pass the store's budget for messages.

**Fix.** Both SDKs hold an end until the earlier messages have their echoes, as they hold a leave. The limit is 3 s, so that a long transfer cannot keep a meeting open.

**Tests.** `TestEndWaitsForTheEchoesOfEarlierMessages`, and `test/web/commands.test.js`.
