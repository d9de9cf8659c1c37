# An application's own claims overrode a token's room and rights

**Found by** an independent tester (a model).

**Symptom.** A token with `"room": "lobby", "rights": {}`, followed by the application's own claims `"Room": "board", "Rights": {"publish": true}`,
joined `board` and could publish. An `nbf` of 2^63-1 was accepted.

**Cause.** The claims were decoded into structs, and `encoding/json` matches names without regard to case. That applied to every claim, `aud` and `exp` included, and to the
keys inside `rights`. The JWT library converted the huge time to a `time.Time` that overflowed into the past.

**Fix.** Claims are decoded into a map and read by their exact names. Times are limited to the years 1970 to 9999 before any conversion.
Refusing tokens with such claims was rejected: they are valid JWTs. `encoding/json/v2` matches exactly, but is still an experiment in Go 1.26.

**Cost.** A token that spelled a documented claim in another case, and worked by accident, is refused or lacks that right.

**Tests.** `TestApplicationClaimsOverrideNothing` and `TestExtremeTimeClaimsDoNotOverflow` in `protocol`.
