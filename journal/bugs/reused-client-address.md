# A reused client address got no media for 30 s

**Found by** an independent tester (a model). A client was killed, and another with the same IP address and port joined a room on another worker of that node. It connected after 31 s.

**Cause.** The kernel still steered the address to the first worker. That worker passed on the new checks, by their user name, but gave the responses and DTLS to its dead session.

**Fix.** When a worker takes an address from another, the other releases it, and the kernel's steering is renewed. Only an authentic check moves an address.

**Cost.** None.

**Test.** `TestReusedClientAddressMovesToAnotherWorker`.
