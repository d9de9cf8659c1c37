# The status page and the node list did not show a failed store member

**Found by** an independent tester (a model).

**How it showed.** With one of three members down, only Prometheus knew that the next failure would stop the store.

**Cause.** A gateway used one member, and never asked the others.

**Fix.** `GET store-members` reads through each. The page has a table of them, and `admin nodes` names the failed ones on its standard error. `GET nodes` is unchanged, since programs read it.

**Cost.** One read for each member at each refresh of the page. `admin nodes` takes a second longer beside a silent member.

**Tests.** `TestNodeListNamesAFailedStoreMember`, and `test/browser/status-page-faults.test.js`.
