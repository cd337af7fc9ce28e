# 80 to 240 nodes on one machine

**Problem.** The model's variant `240-nodes` had never run to its end (O60). Each row is one run on 32 cores, of which the nodes share 24.

| Nodes | Commit | Relief over the floor | Links full after, s: median; last | Result |
|---|---|---|---|---|
| 60 to 81 | `1a7fe88` | 3.12 | 2.7; 28 | No failed request, and every row read back. The CPUs waited for their host for a quarter of the time |
| 60 to 81 | `b12bf5ae` | 2.61 | 2.1; 17 | The same |
| 135 to 180 | `d0144e66` | 2.77 | 2.0; 5.1 | No failed request, and every row read back. The write p99 rose from 3 to 71 ms. One leader resigned as short of CPU time |
| 180 to 240 | `1a7fe88`, `b12bf5ae` | No relief after 100 s, for a floor of 10.9 s | | Stopped after 460 s, before failures were counted. The machine used 24 cores on average |

**Cause.** Idle nodes alone fill those cores. These clusters of `d0144e66` had no tables and no clients:

| Nodes | 60 | 120 | 180 | 240 |
|---|---|---|---|---|
| Cores of all nodes | 4.2 | 8.2 | 19.6 | 23.7, which is the limit |
| Cores of etcd | 0.3 | 0.7 | 1.1 | 1.4 |

The kernel has about 80% of the samples, mostly in task switches and TCP, and no function of the server has 2%. Which messages cause them was not counted.
The last 60 nodes were up after 5 s, and `status` answered in 0.3 s. No hang was seen. **Still open:** a scale-out to 240 nodes needs more cores, or cheaper idle nodes.
