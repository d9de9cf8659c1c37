# Listeners heard a Chromium talker up to 860 ms late after a mute

**Cause.** The node anchored the microphone's clock on a sender report from during the mute. That report's timestamp had advanced too little, so later speech seemed to come from the future, and the listeners' lip sync delayed it.

**Fix.** The node ignores a microphone's report whose timestamp trails its newest packet by over 40 ms. That covers pauses of any length, DTX among them. Ignoring all reports during a pause was rejected, because a silent member would have no clock when it starts to speak.

**Evidence.** In Chromium, the jitter buffer stays at 29 to 40 ms through the 12 s after a mute of 5 s. `TestReportWithSlowTimestampDuringAPauseDoesNotShiftLaterAudio` is off by 260 ms without the fix.
