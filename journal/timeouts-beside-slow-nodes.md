# Requests timed out beside two slow nodes

O62. In [the run on 80 machines](proof-on-positions.md), 197 requests timed out at healthy coordinators, and named a replica on a new or a slow node. Its logs are gone, so a developer reproduced that on one machine,
with a build that logged the phases of every slow request.

## Causes

| Cause | Seen as | Change |
|---|---|---|
| [A convoy at every semaphore](semaphore-convoy.md) | After one full commit log, a slow replica's writes took 4.5 s until the load ended. Reads did the same at their limiter | Waiters are woken ahead |
| A replica's backlog was bounded only in bytes, at about 16,000 small writes for each coordinator | A saturated replica had seconds of writes for which nobody waited. A request whose tablet had a second slow replica, and any read repair, waited behind them | It is also bounded in time |
| Each coordinator probed a slow replica ten times a second, and hedged to it after 50 ms. A replica cannot tell that a read has lost | The replica's read queue was full of those. With 360 coordinators, nearly every read that avoids it is followed by a probe | Both follow its latency |
