# Review as a new user

A reviewer who wrote none of the code used the product from its documents, and ran scenarios that nobody had tuned for.

## Defects found and fixed

| Finding | How it showed | Fix |
|---|---|---|
| `admin drain NAME` emptied an arbitrary node | Three nodes on one host share the default name | An ambiguous name is refused, with the addresses |
| `restore` on a running cluster moved every room | It rewrote equal keys, so each owner failed its next comparison | Equal keys are skipped |
| The Go SDK refused 11 KB of markup, under a limit of 32 KiB | JSON escaped `<` to six bytes | Messages are encoded without HTML escapes |
| `dev` printed no address that `admin rooms` shows, so the owner's process ID could not be found | It printed the media address | It prints the cluster address |
| A takeover during a client's own outage cost it a rejoin | See below | `moveTimeout` from 2 s to 10 s |

The new owner replaced the session of any client that had not moved within 2 s. That is too late for the 1 s promise, which the
client's watchdog keeps, and too early for a link that is out for 3 s. The speaker then paid a handshake after its link had returned, and its
listeners missed the promise. Of 200 random scenarios with harsh links, 8 broke promise 3; this change alone repaired 4 (seeds unchanged, same build).
In 1,500 schedules of `steadycall search` it took the failures from 18 to 17, and added none.
