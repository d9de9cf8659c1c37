# A process with a copied address displaced a healthy one

**Found by** an independent tester (a model), who started a node with the `node.ip` of a running one.

**How it showed.** The healthy node lost its rooms by takeovers. The two overwrote each other's registration without end, and no log line named the cause.

**Cause.** Peers trust the address that a process claims, and a node overwrites any record at its address, as it must after a restart.

**Fix.** Before it listens, a node or gateway dials its own advertised address. If a process with a certificate of the cluster answers its probe frame, it exits and names the address.
A first version relied on the TLS handshake alone. The relays of `load` complete that by themselves, so no partitionable cluster started; the test therefore runs behind them.
Comparing registrations was rejected: a record cannot tell a duplicate from a restart after a crash.

**Cost.** One refused connection at each start, or 2 s where the network drops it. A duplicate of a process that is hung, down or of commit 7f5a4ee is not noticed, nor is a duplicate media address alone.

**Test.** `TestProcessRefusesTheAddressOfARunningOne`.
