# A variable with a wrong section was ignored

**Found by** an independent tester (a model). `STEADYCALL_EXPECTS_DATA=true` and `STEADYCALL_WEBHOOKS_URL` had no effect and caused no error.

**Cause.** The loader skipped every variable whose section it did not know.

**Fix.** Such a variable is an error if it ends in the name of a key, and the error names the right one. Refusing every unknown variable was rejected: Kubernetes defines `STEADYCALL_SERVICE_HOST` for a service of that name, and scripts have their own.

**Test.** `TestVariableOfAKeyInNoKnownSectionIsRefused`.
