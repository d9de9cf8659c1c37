> Commit a0b6490 has the code of this entry. That code is not in the product.

# Host commands, removals, and updates without the store

## Commands

**Problem.** Rights were fixed by the token, and muting 300 members took 300 requests and 14 s.

A command stages ordinary roster changes, so order, durability and webhooks needed nothing new. One request for 300 members is five
transactions. `BenchmarkMuteAll` measures until every member has seen its own mute, on real processes with media sessions
but no frames: 143 ms on average and 269 ms at worst in ten requests, on a 32-core machine that other work kept busy.

A client repeats a command whose answer it has not received. Repeating "mute everyone" would silence the speaker who has since unmuted.
A sequence number in the host's record would cost a roster change for each command, and need not commit together with the
others. Instead each change names its command, and a repeat skips the members that it, or a later command of the same host, has changed.

## Removals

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

## Updates without the store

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
