# The backoff behind an uplink's policer kept resetting

**Found by** a trace of `TestUpperCameraLayersDoNotRestartRepeatedlyBehindAPolicer`.

**How it showed.** Behind a constant policer of 500 kbps, the upper layers restarted every 9 s, for 35 keyframes a minute.

**Cause.** The pause between probes grows to 32 s only while each cut finds about the same rate. A remote encoder causes two or three cuts, of which the first includes the policer's burst allowance. Their differences reset the count.

**Fix.** On an uplink, the later cuts of one probe do not reset it, and the first may find up to twice the previous rate.

**Result and cost.** The first two minutes have 21 keyframes a minute, and later ones 12. That test allows 10, and keeps its marker. A policer whose rate changes costs 3 points of quality.

**Test.** `TestRestartsBehindAConstantPolicerBecomeRare`.
