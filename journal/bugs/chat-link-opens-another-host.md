# A chat link opened another host

**Found by** an independent tester (a model). `https://münchen.example/x` became `https://m`, a closing parenthesis was cut off, and `Https://` was no link.

**Cause.** The pattern accepted only ASCII, and linked whatever prefix matched.

**Fix.** A URL runs to the next delimiter, less the sentence's punctuation, and is a link as a whole or not at all. One that reads as another host, through a user name or invisible characters, stays text.

**Test.** test/web/meeting-chat-links.test.js.
