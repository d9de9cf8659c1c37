# Alerts stayed silent, or fired on a healthy cluster

**Found by** independent testers (models), under Prometheus. The last row was found when the rules got their own tests.

| Alert | How it showed | Cause and fix |
|---|---|---|
| `CertificateExpiring` | Silent when the authority expired first | The metric was the leaf's expiry. It is the verified chain's. |
| `PublicCertificateExpiring` | Did not exist | It has a metric of its own, since its remedy differs. |
| `CapacityLow` | Silent on a full cluster with a drained node | That node exported all its capacity as free. It exports 0 for both. |
| `CallsUnprotected` | Fired for one signalling-only member in six | It divided by all members, and now by those with media. |
| `StoreWithoutRedundancy` | Silent with no member ready, or two of five down | An empty count compares with nothing, and the limit was fixed at 3. It follows the store's size. |
| `JoinsRefused` | Missed a gateway's first refusals | The series began at 1, so `increase` saw none. It begins at 0. |

**Cost.** None. The lint stage needs `promtool`.

**Tests.** `test/alerts.test.yaml`, `TestMetricsThatAlertsUse`, `TestCertificateExpiresWithItsAuthority` and `TestSignallingOnlyMemberNeedsNoProtection`.
