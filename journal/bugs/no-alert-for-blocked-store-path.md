# Every join failed without an alert

**Found by** an independent tester (a model). A firewall blocked the store for all forwarding nodes, and not for the gateways.

**Cause.** `StoreUnavailable` needed every process to lose the store, and a node is not ready only if its peers reach it.

**Fix.** That alert also fires when no forwarding node reaches the store. `StoreUnreachable` names each process that does not reach it while another does. Both fired in the tester's script.

**Cost.** A single node without the store raises two warnings.

**Tests.** Two cases in `test/alerts.test.yaml`.
