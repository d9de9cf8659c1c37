# The size of the control plane

The goal was 3,000 lines fewer than the release's 13,170. It is missed. These are lines of Go without tests.

| Package | 59a92dc7 | a844f4a3 | d9965aca |
|---|---|---|---|
| `sfu/cleanup` | 0 | 237 | 237 |
| `sfu/control` | 13,170 | 2,995 | 2,809 |
| `sfu/datalog` | 0 | 1,256 | 1,556 |
| `sfu/detector` | 0 | 1,632 | 1,763 |
| `sfu/enforcement` | 0 | 380 | 404 |
| `sfu/gatewaylink` | 0 | 614 | 614 |
| `sfu/lookup` | 0 | 409 | 416 |
| `sfu/move` | 0 | 0 | 772 |
| `sfu/outbox` | 0 | 271 | 271 |
| `sfu/replication` | 0 | 1,773 | 2,145 |
| `sfu/room` | 0 | 2,508 | 2,963 |
| `sfu/scheduler` | 0 | 667 | 731 |
| `sfu/section` | 0 | 1,435 | 1,470 |
| `sfu/session` | 0 | 786 | 790 |
| `sfu/spread` | 0 | 0 | 1,089 |
| `sfu/storeaccess` | 0 | 274 | 274 |
| **Their sum** | 13,170 | 15,237 | 18,304 |
| Without blank lines, comments and imports | 9,856 | 10,618 | 12,783 |
| `cluster/generation` | 0 | 1,232 | 1,439 |
| `cluster/registry` | 237 | 546 | 593 |
| `cluster/restoration` | 626 | 0 | 0 |
| `cluster/roster` | 2,129 | 2,491 | 2,836 |
| `cluster/storeclock` | 0 | 146 | 146 |
| `cluster/wire` | 842 | 849 | 991 |
| `gateway` | 2,786 | 2,856 | 3,229 |

The last column includes regions, rooms across nodes and the other work since a844f4a3.

## Why a844f4a3 missed it

| Step | Lines | Of them code |
|---|---|---|
| Release | 13,170 | 9,856 |
| Rules A to F, [before the splits](room-session-replication-split.md) | 12,075 | Not measured |
| After the splits into 14 packages, and the later fixes | 15,237 | 10,618 |

- The rules saved 1,100 lines. The design had guessed 4,200 for the whole tree. Its amendments kept `takeover_proof`,
  and added unreliable messages, paced resumes, a budget by demand and retirement.
- Of the growth of 2,067 lines, 762 are code. The other 1,305 are imports, blank lines and comments, which exported
  names and package boundaries need.

## What could still go

- `deadcode` found two unreachable functions outside the SDK and the testbed, and none in these packages. A scan of the
  types for unread and unwritten fields found no unused wire message, and almost only fields that JSON or a map key uses.
- Among the 60 largest matches of a search for runs of six equal lines, none in these packages had equal text.
- The code for servers of 7f5a4ee was about 30 lines, in the SDKs, the alert rules and `load`. It is deleted. What reads
  stores of earlier formats stays, since those must open.
- The rules of `detector`, `section` and `move` were not reviewed one by one for redundancy.

Moving drains and moves into `move` took about 560 lines out of `control`, and added about 190 to the sum.
