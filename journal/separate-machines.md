# Scripts for separate machines

## The problem

The scripts of the [earlier](scale.md) [runs](scale-regions.md) were never committed, and were written again each time. Three starts were lost to a start time that had passed,
every large run was spoiled by a few generators, and [the table](where-the-time-goes.md) lacked the phases of a join, the claims and the cost of sending. [bench/fleet](../bench/fleet/README.md) now has all of it.

## The question for the rehearsal

Network namespaces share one kernel, one clock and one `/proc/stat`. So one small run on separate machines must say: does the packet filter work on their kernels, does the probe tell machines apart,
do the CPU shares add up with tunnels beside the product, and how long does each step take? The smallest cluster with two regions, a store of three and a spare generator has 13 machines.
