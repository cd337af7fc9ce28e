# Where the time of the main job goes

**Question.** On one machine, 24 nodes share a kernel, a clock and almost no round trip. Which resource limits a scale-out from 60 to 80 separate machines with several shards each, and why are the last nodes last?
