# Every feed repeated the whole directory

**Found by** a review (a model), by reading.

**Symptom.** A room of 128 sections would send 16,384 states in each round of feeds, 5 to 100 times a second, from one node.

**Cause.** A feed was a whole state, so that the next one made up for a lost one.

**Fix.** A section's status acknowledges a version of the directory. A feed has the hub's own state, and those that have changed since that version. A new or silent section, and any after a section has closed, gets the whole.
Sending the whole only after a change was rejected: in a surge of cameras, every round has one.

**Test.** `TestFeedsCarryOnlyTheChangedStates`.
