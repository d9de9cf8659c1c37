# The peak at full size

## The questions

The only earlier run of 400 nodes [collapsed](scale-regions.md#findings), and its generators were saturated. Moves and standbys now go through one decision with budgets, which only a simulation and one machine have tried.

1. Does a fault still spread among 400 nodes that each have their own CPU?
2. Where does the time go: in each phase of a join, in a takeover and its claim, and in sending?

No smaller cluster answers the first question, since 180 nodes did not collapse with the same code. With the brief's 400 nodes, 550 participants for each generator and spares, that is 607 machines. Only 500 were available, so two nodes share each machine of Europe and India, with two cores each. Those regions have the fewest participants after the loss of Europe.
