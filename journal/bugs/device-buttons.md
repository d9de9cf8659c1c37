# The meeting page turned on devices that the user had not asked for

**Found by** independent testers (models), with slow devices and by typing.

| Symptom | Cause | Fix |
|---|---|---|
| Starting devices showed as off, so a user who joined then was seen and heard, and each press meant "on" | The buttons showed and toggled the open devices | They show and toggle the request |
| After a chat message was sent with the mouse, typing turned on the microphone and camera | Letters were shortcuts wherever the focus was not in a field | While a panel with a text field is open, characters go to that field. A clicked device button does not keep the focus, and the call does not begin with it there. |
| A mute of two sources named one, and notices stayed after they were false | Each message replaced the last | The notice lists every muted or failed source until it is requested again |
| An unplugged device or a refused screen share showed nothing | No message existed | Both have one |

Shortcuts with Ctrl, as in a0b6490, were rejected: the single letters are documented, and are harmless where no field invites typing. [That was wrong](typing-turns-on-device.md).

**Cost.** The letter shortcuts do not work while the chat or the list of participants is open. Closing the screen picker shows a notice, because browsers report it like a refusal.

**Test.** `test/browser/devices.test.js`.
