# With two regions, a call between them stopped for up to 3 s

**Found by** a model, [with real browsers](../regional-sections.md).

**Cause.** A section is taken from a silent region on a majority's or the store's proof, or on the reports of two clients. One region of two is no majority, the store was electing a leader, and the section had one client. So it waited for that election, or for a new gateway.

**Fix.** In a cluster of two regions, the reports of half of a section's own clients release that section.

**Cost.** If such a client's own link is out for 0.3 s in the first 3 s of a partition, its section can move to the side without the store.

**Test.** `TestCallBetweenOnlyTwoRegionsSurvivesTheLossOfOneWithoutAGateway`, whose gap fell from 1.4 s to under 0.9 s. It was not repeated with browsers.
