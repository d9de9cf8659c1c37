# go doc showed no fields for frames and events

**Found by** an independent tester (a model). `go doc` printed only `type AudioFrame = uplink.AudioFrame`.

**Cause.** The types are aliases of internal ones.

**Fix.** Each comment lists the fields. Public copies of 23 types were rejected: each would need a conversion, and the types' identity would change.

**Cost.** None.

**Test.** `TestGoDocNamesTheFieldsOfAliases` compares the output of `go doc` with the types.
