# Resume tokens do not expire, and every host holds the cluster's secrets

**Found by** a review (a model) of the project's journal and documents. Neither was reproduced as a broken promise, and neither is changed in the code.

**Resume tokens.** One is valid exactly while its member is in the roster, which the protocol promises. It travels only inside the WebSocket, and a removal ends it.
An expiry needs a new message that renews the token during a call: without one, a client whose connection has lasted longer than the expiry could not resume, and existing clients would drop their calls at the next gateway restart.
Rotating the token at each resume does not help, because whoever holds the leaked one can resume first, and a lost reply would lock the member out.

**Shared secrets.** Every role verifies admin tokens, and with HMAC whoever verifies can sign. Every role also reads or writes the store, and the gateways and nodes accept any cluster certificate.
Copying only a role's own certificate to its host would therefore confine nothing. Confinement needs asymmetric tokens, a certificate for each host with revocation, and authorization by role, which are new features.
docs/configuration.md states the trust boundary.
