# A blocked page reported a silent connection

**Found by** an independent tester (a model), with no fault. After a script had blocked the page for 2.5 s, the SDK briefly reported `poor`. In Firefox it also emitted `reconnecting` with `signalling-lost`, and replaced its connection.

**Cause.** The overdue silence timers ran before the queued WebSocket messages and the next sample of the statistics.

**Fix.** Both use `SilenceTimer`, which waits a further 250 ms, once, if it fires over 20 ms late. With real browsers, 9 of 12 blocks had false events before, and 0 of 12 after.

**Cost.** After a late timer, a real silence is reported 250 ms later, or one timer period later in a throttled tab. The watchdog's deadlines use neither timer.
A block that ends within about 100 ms before a deadline, or 20 ms after it, can still cause the false report.

**Test.** "a page that was blocked handles its queued messages before it reports silence" in `test/web/room-reports.test.js`.
