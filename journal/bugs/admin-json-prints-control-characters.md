# admin --json printed control characters

**Found by** an independent tester (a model).

**Symptom.** A member's name reached the terminal with U+009B and U+202E.

**Cause.** `encoding/json` escapes only the C0 controls.

**Fix.** Every unprintable character is escaped, as in the tables.

**Tests.** `TestJSONHasOnlyPrintableCharacters`.
