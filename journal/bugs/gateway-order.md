# All clients of a failed gateway moved to the same one

- **Found by** a run on 180 nodes (finding 12 of [scale-regions.md](../scale-regions.md)), and traced by an independent tester (a model).
- **How it showed:** after one of five gateways restarted, they had 0, 400, 200, 200 and 200 connections, and the fullest refused joins.
- **Cause:** with regions, the load generator gave a member gateway i and then i+1. The JavaScript SDK tried its list in order, so browsers with one list would do the same. Only the Go SDK shuffled.
- **Fix:** the generator spreads the second choice evenly. The JavaScript SDK shuffles the URLs after the first, as the Go SDK does.
- **Cost:** a browser whose first gateway answered within 150 ms has ranked no other, so it may now resume at a distant one although its list had a near one second.
  Nothing moves connections back to a restarted gateway; new joins fill it.
- **Tests:** `TestMembersOfOneGatewaySpreadOverTheOthers` and `test/web/gateway-order.test.js`.
- **Rerun:** in the tester's case the fullest gateway now has 250 connections, and no join is refused.
