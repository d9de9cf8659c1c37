# The meeting page opened devices that the user had seen as off

**Found by** an independent tester (a model), by reading.

| Symptom | Cause | Fix |
|---|---|---|
| With a fast device clock, the devices could open after the user had joined with them off | The saved choices were restored after the expiry check, which can take 3 s | No device is restored once the join has started |
| After "Join again" at another gateway, the preview turned muted devices on | Each origin has its own `localStorage` | The address carries `microphone=off` or `camera=off`. The new page saves and removes them. |

Disabling Join during the check was rejected: it delays every user with a wrong clock.

**Cost.** A user who joins during the check must turn the devices on. A gateway of the previous release ignores the parameters.

**Test.** test/web/meeting-devices.test.js.
