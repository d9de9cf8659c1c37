# The upgrade from 0ebace08 does not roll

The aim was a rolling upgrade. Three of the fixes cannot run safely beside a node of 0ebace08:

| Fix | Beside an old node |
|---|---|
| A meeting's end and its restrictions are stored | An old owner rewrites the header without the fields that it does not know, so a host's decision is lost |
| One admission check at the commit | An old owner admits what a new one has refused |
| Texts are encrypted in the store | An old node that takes a room over cannot read its confirmed messages |

Switching the new formats on only when every node is new would need both implementations in one program, and a proof that no old node can return. [The previous upgrade](upgrade-without-mixing.md) records that such a negotiation left seven known issues.

So the mesh version rises once, from 2 to 3.

**Cost.** Every gateway and node stops at once, and calls pause until the new ones run. No member is lost, and the store keeps running.
