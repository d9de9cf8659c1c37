# An upgrade that does not mix releases

The control plane's messages and stored fields changed together. Running beside the previous release had cost a format negotiation,
a readiness wait and a branch for each new field, and it still left seven known issues. This upgrade stops all nodes and gateways.

- **The mesh version is an ALPN protocol.** A version in the first frame was rejected: a version 1 listener ignores the field, and a refusal
  by closing looks like an orderly exit. With ALPN both ends know after the handshake. Each also offers a common fallback protocol, since a failed
  negotiation would tell the dialler only `no application protocol`. The probe for a served address needs no version.
- **Version 1 says so too,** although it has no such code. It gets a gob value of a wrong type, and logs that type's name.
- **Header format 3** stops a forgotten old node from claiming a room. Formats 1 and 2 load as before, because the log is applied over the member keys.
- **Timeouts wait** only for members from before the upgrade, by the [store clock](store-clock.md).
- The store's members still mix with those of the previous release, but no longer with those from before its recovery protocol.

`TestUpgradeFromThePreviousReleaseKeepsRostersAndCalls` follows the documented steps with 45 s of downtime. Its nine clients of the previous
Go SDK had audio and messages within 2.5 s of the start. The previous meeting page in Chromium and Firefox had media within 9.3 s, after 60 s of downtime.
