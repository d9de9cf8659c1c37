# `merge` accepted the records of another plan, and `load` destroyed earlier records

**Found by** an independent tester (a model).

**How it showed.** Records of 20 Mbps links merged under a scenario of 200 kbps and 8% loss, got the exemptions of slow links, and passed.
`load --records FILE` with a wrong URL left FILE empty.

**Cause.** The plan's digest covered identities and times, but no link, codec or view. The file was created before anything else was checked.

**Fix.** A second digest covers every parameter of the rooms, links and client faults. Replacing the first would have made existing records unreadable; they are checked by the first alone.
The file is tested for writability before the run, and replaced after it.

**Cost.** Records gain one field.

**Tests.** `TestMergeRefusesOtherParameters`, `TestFailedLoadKeepsEarlierRecords`.
