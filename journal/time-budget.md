# Where the time of the main job goes

## The question for separate machines

One machine has never shown the fleet's lag under churn, and 32 cores cannot hold 40 full copies of 15 million keys beside seven voters.
So: at full size, how far are a write's latency and its delivery to the fleet from their limits, what are the machines doing meanwhile,
and why are the last nodes last? The retention floor and the comparison of replicas have also never run at this size.
The smallest cluster that holds the `fleet` mix has 33 machines.
