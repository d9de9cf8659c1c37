# The meeting page mixed the modules of two releases

**Found by** an independent tester (a model). With one gateway of 7f5a4ee and one upgraded gateway behind nginx in round robin, 10 of 10 loads in Chromium stayed blank.
None did before or after the upgrade. Open calls continued.

**Cause.** The page was some fifty ES modules at URLs without a version. One load took them from both releases, and a new module imported a file that the old gateway lacks.
The SDK and the status page had the same defect.

| Option | Verdict |
|---|---|
| Affinity by client address | The first response, with 0 failures in 30 loads. The manual had said that none is needed, so it was a workaround. |
| Content hashes in the URLs | The other release answers 404 for them |
| Reload after a failed import | Nearly every load fails |
| Redirect an unknown module to its own URL, until an old gateway answers | Browsers follow 20 redirects, which is too few once most gateways are upgraded |
| One self-contained response | Chosen. By itself it mends only the loads that start at a new gateway. |
| Also serve the files of 7f5a4ee at their URLs | Built in 562ebea, with 0 failures in 10 loads, and removed. Every gateway then served a second SDK with its privacy bugs, and chose between the two by `Referer`. The project keeps no code for old programs. |
| A generated bundle in the repository | It can be stale, and doubles every change |

**Fix.** At its start the gateway bundles the embedded sources with esbuild's Go library. Each page has its script, styles and icon inline, allowed by their hashes, and `/sdk/index.js` has no import.

**Open.** A load that starts at a gateway of 7f5a4ee still mixes releases, so affinity stays a step of that upgrade.

**Cost.** The binary grows from 50 to 56 MB, and a gateway starts about 60 ms later. A proxy that sets its own Content Security Policy must pass the gateway's instead.

**Limits.** A page that forbids `blob:` workers loads `/sdk/keyframe-worker.js` by a second request, which a gateway of 7f5a4ee answers with 404. The changelog asks to allow them before the upgrade.
Later releases must keep that worker's messages, or rename its file.

**Tests.** `test/browser/upgrade.test.js`, and those of `internal/gateway/assets`. `TestEntryPointsLoadNoFileOfAnotherRelease` replaces the expected failure, which accepted URLs with a hash.
