# Idle connections closed a node's TCP and TLS media ports

**Found by** a review (a model) of the project's journal and documents.

**Symptom.** Anyone can open a connection to the ICE-TCP port, or to the TLS endpoint, whose TURN credential is public, and keep it for 35 s.
A node accepted 20,000 connections in all and refused further ones, so idle connections locked out the members who needed one for a takeover, an ICE restart or a rejoin.

**Cause.** One limit counted authenticated and unauthenticated connections together, and refused the newest.

**Fix.** A connection counts as unauthenticated until the node sends on it, which it does only after an authentic ICE check. Beyond 5,000 such
connections the oldest is closed. A member authenticates within a few round trips, so it is not the oldest. The total limit is 100,000,
because browsers on UDP also hold spare connections.

A secret TURN credential for each session was rejected. It would not help: a connection that sends nothing needs no credential, on either port,
and the endpoint relays to nobody but the node's own ICE agent.

**Cost.** None for members. A flood of over 5,000 new connections within one member's handshake still displaces it; only the network in front of the node can stop that.

**Test.** `TestSilentConnectionIsClosedInPlaceOfAMember` in `internal/transport/stream`.
