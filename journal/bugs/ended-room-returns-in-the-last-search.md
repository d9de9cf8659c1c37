# An ended room returns after a loss of the store and of several nodes

**Open, and not traced.** It has no test yet. These searches ran at c75fe0ea, on new seeds:

| `search --requests` with | First seeds | Schedules | Wrong answers | Promise 3 | Convergence |
|---|---|---|---|---|---|
| Nothing else | 190000001, 190100001 | 14,000 | 0 | 2: 190101475, 190107190 | 1: 190100749, "sfu-2 is not ready" |
| `--extended` | 191000001, 191100001 | 3,000 | **3:** 191100943, 191100972, 191102193 | 9: 191000301, 191100319, 191100443, 191100506, 191100507, 191100886, 191101770, 191102300, 191102430 | 0 |
| `--spread --regions` | 192000001 | 400 | 0 | 0 | 0 |

The three wrong answers have one shape. The busiest node is isolated or paused, and a `POST end` answers 404. Then every store disk is wiped or rolled back while several nodes crash, and the first node returns.
A later read lists the ended room's members, and the roster's history is not linearizable.

That resembles the [stated limit](../../docs/known-issues.md#limits-of-the-design) for a change whose every copy is lost. But the search excuses that case, and did not excuse these.
So either a copy survived and the product ignored it, or the checker misjudges which copies existed. Until that is known, they count as wrong answers.

At ed375955, the minimal scenario of 191100972 fails alike, and that of 191100943 passes. The third uses a request that ed375955 lacks.

Two earlier findings of `search --requests`, near 6bf22218, are not traced either: 180000042 (convergence, like 190100749) and 180000067 (promise 3).
