# The end of a log shipper killed every node

**Found by** an independent tester (a model). After the reader of standard error had ended, a node died at its next log line. Each standby logged its takeover and died too, all within 80 ms.

**Cause.** Go ends a program whose write to descriptor 2 gets EPIPE, unless the program handles SIGPIPE.

**Fix.** The three roles and the recorder ignore that signal. The other commands still end quietly in a pipeline.

**Test.** `TestProcessOutlivesTheReaderOfItsLog`.
