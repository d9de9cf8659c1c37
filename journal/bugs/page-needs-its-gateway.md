# The meeting page depended on the gateway that served it

**Found by** an independent tester (a model). After that gateway died the buttons lost their icons, and "Join again" opened the browser's error page.

**Cause.** Each new icon fetched the sprite again, and the button reloaded the page.

**Fix.** The sprite is inline. The button reloads only if the page's gateway answers, otherwise loads the page from another gateway of the link, and otherwise says that none answers. Other gateways are probed by WebSocket, the only request to another origin that the Content Security Policy allows. A rejoin without a reload was rejected: every part of the page is bound to one Room.

**Cost.** At another origin the saved name and device choices are that origin's, except that [a source that is off stays off](page-opens-disabled-devices.md).

**Test.** The last case of test/browser/meeting-messages.test.js.
