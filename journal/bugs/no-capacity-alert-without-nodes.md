# `CapacityLow` was silent while every node was down

**Found by** an independent tester (a model). `promtool` confirmed it.

**Cause.** A node that is down exports no series, and a sum of no series is empty, not 0.

**Fix.** Without any node's capacity, the rule uses the gateways' count of nodes. Without that either, it takes the capacity as 0 if any was exported in the last day.
A plain `absent` was rejected: it also fires while only the scrapes of the nodes fail, or before the cluster exists.

**Cost.** The alert stays for a day after a whole cluster has been shut down on purpose.

**Tests.** "every node is down", "every node and gateway is down" and "no node is scraped, but a gateway reaches some" in `test/alerts.test.yaml`.
