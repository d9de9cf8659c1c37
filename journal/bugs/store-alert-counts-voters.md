# No alert fired with three of five store members after a recovery

**Found by** an independent tester (a model), who restarted five members, two of them with a full disk.

**Cause.** The rule took the store's size from the voters. A recovery starts with one voter, and those that stay out are never added.

**Fix.** Each member exports the length of `store.endpoints` as `steadycall_store_members`. Counting the scraped members alone was rejected, because it misses
those that are down; the rule does so only for servers without the metric. It costs one series for each member.

**Tests.** The two cases "3 voters of 5 store members" in test/alerts.test.yaml.
