# Raft traffic went to the proxy of the webhooks

**Found by** an independent tester (a model). With `HTTPS_PROXY` in the environment that all roles share, a restarted store member never joined.

**Cause.** etcd's peer transport uses `http.ProxyFromEnvironment`, and has no option against it. Go exempts loopback addresses, so no test saw it.

**Fix.** The store role, which makes no other requests, sets `NO_PROXY=*` in its own process. Documenting `NO_PROXY` was rejected, since the default must work. It costs nothing.

**Test.** `TestRaftDoesNotUseTheProxyOfWebhooks`.
