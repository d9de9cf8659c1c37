# `keygen` left a partial set of secrets, and `token` printed dead links

**Found by** an independent tester (a model).

**How it showed.** In a directory that held `token-1.key`, `keygen` wrote seven files and then failed. `token --url meet.example.com` printed a link that no browser opens as a meeting.

**Cause.** Each file was checked only when it was written. The URL was not parsed.

**Fix.** `keygen` checks every path first. `token` requires an http or https URL with a host; further gateways may also be ws or wss.

**Cost.** None.

**Tests.** `TestKeygenWritesNothingBesideAnExistingFile`, `TestTokenRefusesURLThatNoBrowserOpens`.
