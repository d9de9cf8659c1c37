# No alert preceded the expiry of an external etcd's authority

**Found by** an independent tester (a model). With an authority that expired in 5 days, the metric said 364. `steadycall config` also accepted an expired client certificate.

**Cause.** Only the cluster's own certificates were dated by their chain.

**Fix.** The external certificate expires with its chain and its authority, and an expired one is refused at the start.

**Test.** `TestExternalStoreCertificateExpiresWithItsAuthority`.
