> Commit a0b6490 has the code of this entry. That code is not in the product.

# Shortcuts, devices and returning to a call

## Shortcuts

After a click on Send, the focus was on the button, and typing "give me" pressed V and M: camera and microphone on. Returning the focus
to the field fixes only that path; anyone who types into the wrong window has the same accident. So a shortcut that publishes now needs Ctrl or ⌘.
Ctrl+Alt was rejected because it is AltGr on many layouts, and Alt because it types characters on a Mac.

## Devices

The SDK queued enabling and disabling, so "on, off" published the device for an instant. Disabling now acts at once and discards the pending capture.

A supplied track stays its source's input while the source is off. Otherwise `setCameraEnabled(true)` after an administrator's mute
would open the raw camera of someone who had chosen a blurred background.

Chromium's second fake camera (`device-count=2`) delivered no frame to the receiver, which looked like a fault in switching. It is
the 16-bit depth device; the third fake camera works. Unplugging is simulated by dispatching `ended`, since a fake device cannot be removed.

## Returning with an expired token

A reload commits a leave, and a sleep commits a timeout, so the member needs a new join. Options:

| Option | Outcome |
|---|---|
| Do not leave on unload, and resume | A closed tab stays in the roster until its timeout, and a sleep is not covered. Not built. |
| The gateway pushes a fresh access token every minute | Each stays valid after the room is ended. Not built. |
| Exchange the resume token for an access token, checked against the roster log | Chosen. It costs nothing until used, and the log says why and when the member left. |

The window is the log's retention, 10 minutes. In one run, Chromium stopped for 55 s returned by "Join again" on a link that had expired.

"Join again" used to reload, which fails when the serving gateway is dead. The page now rebuilds itself from a copy of its initial DOM.

## Behind nginx

A client behind a proxy has one URL, so the proxy must learn that a gateway hangs. With `proxy_read_timeout 2500ms`, under the client's 3 s,
a member resumed 0.7, 2.3, 2.3 and 2.4 s after its gateway was stopped.
