# The list of rooms took 20 s, and had no deadline

**Found by** an independent tester (a model).

**Symptom.** With 12,000 running and 12,000 ended rooms in three regions, `GET rooms` took 7 to 20 s, and `admin rooms` timed out.

**Cause.** It read 500 headers at a time, and each read waited for the previous one's round trips between regions.

**Fix.** `roster.Scanner` keeps up to 32 pages in flight, concurrent requests share them, and a request ends with 503 after 6 s. See [bounded-work.md](../bounded-work.md).

**Tests.** `internal/gateway/room_list_test.go`.
