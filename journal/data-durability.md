> Commit a0b6490 has the code of this entry. That code is not in the product.

# When a data message is acknowledged

**Problem.** The owner echoed a message when each standby had either acknowledged it or timed out. An owner whose zone
is cut off sees both time out, while one of them takes the room. With three zones of real processes, six members sending
ten messages a second and a cut of 5 s, all 420 messages were echoed, and 80 and 50 deliveries were missing in two runs.

**Options.**

| Option | Result |
|---|---|
| Write each message to the store | Not built. Chat would stop with the store, and load it with 32 KiB values |
| Echo only after every standby has acknowledged | Not built. Chat would stop for good where a dead standby cannot be replaced |
| Echo after any one standby has | Not built. The other may rank first, and take over without the message |
| **Wait until a silent standby's grant has expired, and a store write has then succeeded** | No delivery missing in three runs, one with gateways of the previous release |

The write proves that the standby has not taken the room, and the expiry that it never will. A standby whose connection
closes with no silence before has exited, so nothing waits for it while the other standby answers. That is wrong if a
firewall resets the connections to one standby only, and that standby then takes over.

| First message after the fault, in virtual time | Delay |
|---|---|
| No store; or no store and a killed standby | 30 ms, as with no fault |
| The only standby is killed | 80 ms |
| A standby hangs | 3.15 s |
| A standby hangs, and the store is down | Until either returns |

**Gaps.** A reader that stops reading is disconnected after about 4 MiB plus the socket buffers, and the history holds
4 MiB, so its messages have really expired. One that slept through 23 MB received 255 of 720 messages and no notice. It now
receives the same 255 and one `dataGap`. A larger history would only move the limit, and it is copied to each new standby in
one message. Slowing the senders would let one reader stop a room.

An expired message is recorded in the state of its own recipients, so a private message causes no notice for others. After
the loss of the owner and both standbys, a notice for everyone would be false in most rooms, which have no chat. Instead, a
member that resumes with an index unknown to the new owner proves a loss, and those behind that index are told. If every
member who saw the message has left by then, nobody is.
