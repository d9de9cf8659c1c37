# Tests that changed with the meeting page

| Test | Change | Reason |
|---|---|---|
| `audience`, `hosts`, `host-actions` and `recording` in `test/browser` | A click in the participant panel is repeated, up to five times, if the page says that it has ignored it. `tapTwice`, and the click after "More", wait 600 ms first. | The page now ignores a click where another row has just been. |
| `moderation`, `host-actions` | The guest's row is selected by its identity, not its index. | A raised hand now moves the element. |
