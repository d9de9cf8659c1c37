# An SDK redialled throughout a bulk transfer on a slow link, and lost messages

**Found by** an independent tester (a model). A Go member on 300 kbps with a queue of 500 to 1,000 ms was sent 2 MB. It opened up to 65 connections and lost up to 47 of 63 messages, with `dataGap`.

**Cause.** The data filled the link's queue, and the watchdog started a rejoin. A ping's reply then took over 700 ms, so the SDK dialled every second.
Each resume restarted the message in progress and added a burst, until older messages had left the room's log.
The JavaScript SDK had a guard for fragments, but none for an upload or for messages under 4 KiB.

**Fix.** Both SDKs track data above 2 KiB a second, received or acknowledged. For up to 3 s after its latest progress, a late reply causes no dial, provided that media still arrives.
The Go SDK also counts a fragment as a reply. The tester's downloads and upload then lost nothing and kept their connection. The JavaScript change ran only in unit tests.

**Cost.** If media arrives during a rejoin and a bulk transfer, a gateway that has failed is left after up to 3 s instead of 700 ms. The application is told of the rejoin as early as before.

**Tests.** `internal/sdk/transfer_test.go` and `test/web/gateway-probe.test.js`.
