# Attributes with ampersands were refused below their limit

**Found by** an independent tester (a model).

**Symptom.** A URL of 431 bytes was counted as 551.

**Cause.** The measured text had the HTML escapes of `encoding/json`.

**Fix.** The canonical text has only the escapes that JSON needs.

**Tests.** `TestAttributesAreMeasuredWithoutOptionalEscapes`.
