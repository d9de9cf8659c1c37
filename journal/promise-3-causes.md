# The common causes of late rejoins

## The final search

The seeds were fixed before the run: 100,000 plain schedules from 94000001, at commit b17c7dd6.
