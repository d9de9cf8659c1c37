# A request answered 404, and its second copy then took effect

**Found by** the fault search, with `--requests --audience --limited-cpu`, in one schedule. A promotion of a member whose join was under way answered 404 during a takeover. The member was then promoted.

**Cause.** A gateway repeats an unanswered request whenever its route attaches again, and took the first reply as the answer. Only a request with an idempotency key stored its refusal. We inferred the two copies from the code; the schedule passes with this fix alone.

**Fix.** Each copy has an index, which its reply repeats. The gateway takes a refusal only for the latest copy. The owner stores the refusal of any copy but the first, so a delayed earlier one finds it.

**Rejected.** Storing every refusal would put all 404s of the server API under the limit of 50 a second.

**Cost.** Two fields in mesh messages, and a stored record for a refusal that was repeated.

**Test.** `refused-copy-of-a-promotion.yaml`, which `go test ./internal/testbed/search` replays.
