# Typing could still turn on a device

**Found by** an independent tester (a model), as a lead: Escape during an IME composition closed the chat, and the following letters were shortcuts.

**Cause.** [The earlier fix](device-buttons.md) suspended the shortcuts only while a text field was open. After any Escape, or in a window that the user took for another,
M, V and S still turned a device on. So did a typed space, if Tab had focused a device's button.

**Fix.** A letter only turns a device off. If the device is off, the page names the shortcut that turns it on: Ctrl or ⌘ with D, E or S.
A typed character takes the focus off a device's button. Escape is ignored during a composition.

| Rejected | Why |
|---|---|
| Only ignoring Escape during a composition | It closes one path of several |
| Acting on a letter only if no other follows within a second | A slow typist defeats it |
| Ctrl with the same letters | Ctrl+V pastes, and ⌘M minimizes the window |
| Ctrl+Alt, or Alt | They type characters on many layouts and on a Mac |

**Cost.** Users of M, V and S must learn a second shortcut. Three browser tests that turned a device on with a letter use it.

**Tests.** "stay off when Escape cancels an IME composition" and "stay off while the user types with every panel closed" in `test/browser/devices.test.js`.
