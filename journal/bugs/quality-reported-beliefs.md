# `GET quality` gave the estimators' beliefs as measurements

The estimators cap their loss rate at 15%, and leave out what they attribute to congestion. So 31% read as 4 to 15%, and a dead downlink kept its last estimate.

The reply now counts packets over 3 to 6 s, and gives `null` for what the node cannot know. A tile's limit is the viewer's downlink if the sender offers a larger layer, and otherwise the sender.

`TestSocketOverflowIsNotUplinkLoss` failed with the counted figure. The test was wrong: the emulated link reset its input delay after the first packet, and it had passed because that one packet skewed the estimator. It now delays every packet, and checks the counted and the estimated rate.
