# The Go SDK needed a kernel with IPv6

**Found by** an independent tester (a model). It was read in the code.

**Cause.** The media socket was always `AF_INET6`.

**Fix.** After `EAFNOSUPPORT` the SDK opens an IPv4 socket, which drops datagrams to IPv6 candidates.

**Cost.** None.

**Test.** `TestMediaSocketUsesIPv4OnKernelWithoutIPv6`, with an injected error. It was not run on such a kernel.
