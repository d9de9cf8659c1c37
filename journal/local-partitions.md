# Partitions between local processes, without root

## Problem

`load` and the process tests must cut one process off from the others, in one direction or both, as an ordinary user. A relay at a process's
advertised address sees its inbound connections. To cut its outbound ones too, every other relay must know who dialled, and on loopback
every connection comes from 127.0.0.1.

## Options

Only the last was built.

| Option | Against |
|---|---|
| A fault switch inside the mesh | Test code in production, and it cannot reach etcd's own connections. |
| A source address for each process | macOS has one loopback address, and etcd does not bind its dials to a loopback source. |
| Find the dialler through `/proc/net/tcp` | Linux only, and a scan of every process's descriptors for each connection. |
| **Terminate TLS in the relay** | Control traffic is encrypted twice, so relays are used only when asked for. |

`devcluster` issues each process its own certificate. A relay accepts with the destination's certificate, reads the dialler's name from the
client certificate, and dials on with the dialler's. The processes run unchanged, with mutual TLS on.

## Where it differs from a real partition

- Blocked bytes are held and delivered after the heal, even if the sender has died meanwhile. That once made a store test pass on unsafe
  code (see store-recovery.md).
- With only inbound traffic blocked, a process can keep sending on its open connections, where real TCP would stall for lack of
  acknowledgements. That is the harder case for failure detection.
- A dial to a dead process is accepted and then closed, instead of refused.
