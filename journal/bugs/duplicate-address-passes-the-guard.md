# A process with a copied address passed the guard

**Found by** an independent tester (a model). A second host had the first one's `node.ip`, and systemd retried its process each second. It got in during the original's next restart. The two then displaced each other without end, and messages stayed undelivered for over 30 s.

**Cause.** A process probed its advertised address once, before it listened.

**Fix.** It keeps probing until some process answers there, and exits if that is another one. It does not require its own answer, which a NAT may never return.

**Test.** `TestProcessExitsWhenAnotherStartsAtItsAddress`.
