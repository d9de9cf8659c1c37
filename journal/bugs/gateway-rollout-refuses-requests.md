# A rollout of the gateways on Kubernetes could refuse requests

**Found by** a review (a model), by reading.

**Cause.** A gateway closes its listener at SIGTERM, while Kubernetes removes the pod from its Service concurrently. The files also did not mention the hosts' kernel settings.

**Fix.** A `preStop` sleep of 10 s, which is Kubernetes' own action and needs no shell in the image. The instructions name `steadycall.sysctl`: `rmem_max` is not a setting of a pod.

**Test.** None. The Kubernetes files have never been run.
