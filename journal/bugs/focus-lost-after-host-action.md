# The keyboard focus was lost after a host's action

**Found by** an independent tester (a model). It also stayed out of the menu that R opens.

**Cause.** The focused button was removed or disabled, and the menu had no initial focus.

**Fix.** The focus moves to the participant list, not to the next button, which a repeated key would press. The menu focuses its hand button.

**Test.** The first case of test/browser/host-actions.test.js.
