# One failed path probe excluded a healthy node for 2 minutes

**Found by** reading the code, and reproduced in `controltest`.

**How it showed.** A new node's media port was blocked for its first 12 s. It got its first standby duty 118 s after the repair. Two slow clients have the same effect.

**Cause.** A probe asks only two clients, and its timeout counted like a standby that had reached none of a room's.

**Fix.** The exclusion starts at 15 s, and doubles with each further failure up to 2 minutes.

**Cost.** A node that stays blocked gets three more probes from each owner. Each restarts ICE for two clients.

**Test.** `TestOneFailedProbeExcludesANodeOnlyBriefly`.
