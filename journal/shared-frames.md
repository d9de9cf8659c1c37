# One compression for each broadcast

**Problem.** Muting 1,000 members took 324 to 486 ms on four busy cores, against a goal of 500. The guess was that the owner
encodes each change for each member. It does not: a transaction's changes, up to 61, are one message, which is encoded once and
sent once to each gateway. But the WebSocket library compressed that message again for every socket. `BenchmarkMuteAll` hid
this, since its clients did not negotiate compression, as browsers and the Go SDK do.

| Option | Verdict |
|---|---|
| No compression for broadcasts | About 100 KB for each client, on links that may have 150 kbps |
| A prepared message in `gateway.Socket` | It misses replays and fragments, whose equal bytes are built separately |
| **The gateway encodes its own text frames, and caches large ones by a hash of the message** | The library keeps the handshake, reading and control frames |
| One change for the whole room | Not built. It alone removes the quadratic bytes, but released SDKs need each member's version. |

| Time to the host's result; until all are told, in ms | Before | After |
|---|---|---|
| Idle 32-core machine, compressed | 146 to 215; 179 to 259 | 136 to 153; 143 to 166 |
| The same, uncompressed | 136 to 157; 262 to 280 | 126 to 133; 248 to 277 |
| Four busy cores, compressed | 459 to 547; 521 to 553 | 350 to 442; 392 to 506 |
| The same, uncompressed | 392 to 605; 475 to 615 | 304 to 334; 379 to 426 |

Each cell is three runs of `go test ./test/process -run xxx -bench MuteAll -benchtime 1x`. Only those of the idle machine alternated.
There the gain in the result's time is within the noise. The 17 transactions commit one after another, which probably takes most of that time.
On four cores the 1,000 clients' own inflation shares the CPU.
