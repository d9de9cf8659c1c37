# Reports hid an outage and short stays

**Found by** an independent tester (a model), reading the reports of runs.

**How it showed.** The HTML report drew a link outage of 7 s as playing video. The lists of the worst participants omitted, without a word, everyone who stayed under 30 s.

**Cause.** A chart drew a layer until the next switch, and painted over it only the stalls that count. Time on a link under 300 kbps is reported apart, so nothing covered it.
The lists shared the 30 s minimum of `worst_1_percent`.

**Fix.** A layer is drawn only where it played, and gaps on slow links have their own colour, for audio too. The lists, plots and `--timeline worst` rank everyone.
`worst_1_percent` keeps its definition, so that published figures stay comparable, and the summary says how many it omits.

**Cost.** None.

**Tests.** `TestHTMLShowsGapOnSlowLink`, `TestWorstParticipantsIncludeShortStays`.
