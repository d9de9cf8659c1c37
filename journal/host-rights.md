# Host commands

**Problem.** Nobody in a call could mute a heckler, and the server API's mute, remove and end already carry the rules for
idempotence and enforcement. A second implementation would have to repeat them.

| Option | Against |
|---|---|
| The owner takes the command from the member's attachment, as in a0b6490 | It needs its own timeouts, pending answers and repetition to a new owner. An end stops halfway once its sender has left. |
| The client dates the command with its roster version | A host whose roster lags behind a mute and an unmute gets "enforced" while the member speaks |
| **The gateway turns the command into an `AdminRequest`, and each change names its command** | One header read for each command, and a scan of the log |

The owner checks the right. If the log has a change of the command, it dates the request back to that change. The repetition
is then a further delivery of one request, which the server API's code already handles.

- **End.** The sender's leave is staged last. Its client takes that leave for the commit of all, and until then it can repeat the command.
- **Mute all** changes only members who have a source on. Otherwise five requests a second would add 5,000 changes a second to a
  room of 1,000. It still waits for members whose source is off by an earlier mute, which a dropped node may lack.
- A client acknowledges only the transaction with its own change. One version for the whole restriction would leave most
  members pending after any crash, so `Restriction.UsesMuteVersions` takes each member's own.
- A provisional connection may hold a void resume token, so it cannot command. The SDKs hold commands until the confirmation.
- My first fault test expected every removal to be enforced. If the owner dies after the client's one acknowledgement and before
  storing it, the answer is pending, as for the server API.

In virtual time, 1,000 members are muted and confirmed in 60 ms, and in 70 ms with sections of 250. With real processes
(`BenchmarkMuteAll`, five runs, all on four cores of a busy machine, no media), the host had its result after 324 to 486 ms,
and every member was told after 367 to 524 ms. With 1,000 Go SDK clients on those cores, one run took 1.3 and 1.5 s.
Every member receives all 1,000 changes, so the cost is quadratic; a single change for the whole room would remove that.
[shared-frames.md](shared-frames.md) has later figures.

[moderation.md](moderation.md) has the lock, rights, the waiting room and the other commands that set state.

The rest of this entry describes commit a0b6490, whose code is not in the product.

## Host commands, removals, and updates without the store

### Commands

**Problem.** Rights were fixed by the token, and muting 300 members took 300 requests and 14 s.

A command stages ordinary roster changes, so order, durability and webhooks needed nothing new. One request for 300 members is five
transactions. `BenchmarkMuteAll` measures until every member has seen its own mute, on real processes with media sessions
but no frames: 143 ms on average and 269 ms at worst in ten requests, on a 32-core machine that other work kept busy.

A client repeats a command whose answer it has not received. Repeating "mute everyone" would silence the speaker who has since unmuted.
A sequence number in the host's record would cost a roster change for each command, and need not commit together with the
others. Instead each change names its command, and a repeat skips the members that it, or a later command of the same host, has changed.

### Removals

**Problem.** A removed member was back in 4 s with the same token.

| Option | Against |
|---|---|
| Refuse the token that was used | The member may hold another |
| Refuse the identity | The application could not invite the member again |
| Look for the removal in the log | The log lasts ten minutes |
| A list in the header | Every write compares and rewrites the header |
| **One key for each identity, with a cutoff for `iat`** | The room stays in the store, and the issuer's clock must be about right |

Nobody knows when the last earlier token expires, so a removal lasts 30 days, or as long as the member's own token. A token without `iat`
counts as old. So does one with an `iat` in the future, which would otherwise pass every removal. Our signer writes milliseconds, because
in whole seconds a token minted just after a removal looks older than it.

A demotion had the same hole: a reload restored the token's rights. The same key therefore carries changed rights, for 12 hours.

### Updates without the store

**Problem.** The node forwarded what the committed record said, so unmuting did nothing while the store had no quorum.

Taking the sources out of the roster would have been simplest, and would save writes. It would also end `member-updated` webhooks,
and hide cameras from every existing client. So the update is applied and replicated at once, and still committed afterwards. If the commit
takes over 100 ms, the other members get it in a `provisional` list, so an ordinary update is still announced once.

Three runs with Chromium and Firefox, two of three stores killed, before and after a takeover, on a busy machine. Times count from
the opening of the device to the first packet or frame at the other browser:

| Change | Delay |
|---|---|
| Microphone on | 114 to 219 ms |
| Camera on | 150 to 171 ms |
| Screen on | 225 to 641 ms |
| Any source off, until the other browser is told | 37 to 110 ms |

**A fault found on the way.** An update carries all three sources. One that crossed a mute on the network turned the microphone on again, and
both SDKs ignored a mute while an update was unacknowledged. An update now carries
the client's roster version, and cannot turn on what a later change has muted.

Commands still wait for the store. A mute that took effect without it could be undone by the next takeover.
