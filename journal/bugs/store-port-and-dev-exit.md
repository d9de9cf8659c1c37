# `config store` accepted an unusable port, and `dev` left its files

**Found by** an independent tester (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `config store` accepted port 65534, on which the role fails | A member also uses the next two ports, which nothing checked | `store.listen` and `store.endpoints` end at 65533 for that role | `TestStoreMemberNeedsItsNextTwoPorts` |
| Closing the terminal of `dev` left its secrets and data | Only SIGINT and SIGTERM were handled | SIGHUP stops it likewise, unless `nohup` ignores that signal | `TestDevServesTheMeetingPageAndLeavesNoChild` |
| The printed `export` command broke on a temporary directory with a space | The path was not quoted | It is quoted | `TestDevPrintsAnExportCommandThatKeepsThePath` |

The tester also saw an ended room with revocations answer `GET members` after 12 minutes. Its header has to outlive the revocations, as docs/failover.md said; docs/server-api.md now agrees.

**Cost.** None known: the refused ports never worked.
