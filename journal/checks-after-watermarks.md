# Checks that the change to watermarks had weakened

An independent reviewer (a model) compared the checks after [the new watchdog](bugs/rejoin-waits.md) with those of 02646c4 and with the definition of promise 3.

## Restored

| Check | Now | Result |
|---|---|---|
| A rejoin's 5 s stopped without a store quorum | No exception | No miss in 600 extended schedules |
| They stopped after a wipe while a node was failed | No exception | Open: `only-holder-paused-after-wipe.yaml` takes 5.3 s. Only the paused node has the roster, so serving the room sooner would break promise 1. `TestLossOfEveryStoreDiskBreaksNoPromise` has the same schedule; it leaves out that violation and requires audio within 1 s of the node's return. |
| A paused tile counted after playing for 1 s | It counts when the pause ends | [A bug](bugs/paused-tile-behind-silent-gateway.md), fixed |
| `dropped_calls` trusted the SDK's report | A rejoin is pending, immediate or not, until a packet follows its offer | No finding |
| A simulated watch retried every 400 ms | TCP's backoff for a process that is cut off, and twice the real client's window on every retry. That window doubles with failed snapshots, not during an outage. | No finding |
| An inaudible speaker, a tile without a picture, a degraded owner | `TestMissingMediumCausesRejoinByItsDeadline` | Passes |
| No rejoin of healthy members while a sender is offline | Two expected failures in `rejoin_bounds_test.go` | Open; see below |
| The browser harness accepted any ICE restart | A request must follow a gap of 250 ms in the page's audio or 750 ms in a tile. A page that hears nobody always has such a gap. | An injected request fails it |
| The JavaScript sampling loop | Tested through `MediaSupervisor` | Fails without the retry in `readStats` |

Of the removed JavaScript cases, these had no counterpart and are back: a takeover of 700 ms, a new owner that fails during a pause, the return from a standby, and a degraded owner's frozen tile.
The cases about a missing sender or a withheld tile are now decided by the node, and those about postponed requests contradict the definition.

## Old assertions that contradict the definition

A client that gets no fresh packet for 0.9 s cannot tell its own link from a failed node, and a notice whose request waits does not count.

| Old assertion | Bound now |
|---|---|
| No request in an outage of 2 s of the client's link | One ICE restart and no new session; none in an outage of 600 ms |
| No rejoin when a link falls from 5 Mbps to 90 kbps. That leaves audio gaps of 0.9 to 1.2 s. | One ICE restart, which starts 0.7 to 1 s after the fall and lasts at most 1 s |
| No rejoin after a stall of an overloaded owner, whose owed tiles stay paused | One ICE restart, only for a receiver whose gap exceeds the deadline; none after the same stall without overload |

## An offline sender costs the others one rejoin

We tried not to expect, for 3 s after any takeover, a member that the previous owner had reported as offline. The schedules had a client's outage, a fault of its owner, and in half of them a further fault.

| Option | Needless rejoins | New misses of promise 3 |
|---|---|---|
| Expect none of its sources | None in either test | 2 in 400: the member returned, and its tile stayed frozen for over 3 s |
| Expect its camera, but not its microphone | Its viewers still rejoin | None in 1,500 |

Neither was kept. The second relies on the assumption that failed in the first, and a late rejoin is worse than a needless one.
The unchanged product missed the video deadline in 2 of those 1,500 schedules, by 35 and 41 ms. One is the open finding `sender-returns-after-takeover.yaml`; neither was traced.
