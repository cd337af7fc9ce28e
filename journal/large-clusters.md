# What broke between 8 and 1,000 nodes

All figures are single runs on a machine with a load average of 100 to 200 on 16 to 32 cores. That inflates CPU time too: the
unchanged planner took 2.0-3.7 s of CPU for a plan that had taken 1.1 s.

## Watches

Every node watched etcd. `scale_benchmark --watchers 1 80 1000`, with three members:

| Watches | Moves/s | etcd CPU for each move |
|---|---|---|
| 1 | 620 | 3.4 ms |
| 80 | 266 | 14.3 ms |
| 1,000 | 14, and etcd lost its leader twice | 148 ms |

The JSON gateway encodes each event again for each watch. gRPC would be cheaper, but still linear in the node count, and needs a
second client; it was not built. Now 16 nodes watch etcd and relay the changes. Relays are chosen by id, with no election and no
failover to another relay: a follower just returns to etcd. A cluster of up to 16 nodes behaves as before.
With 16 watches a move costs etcd 6.4 ms, and a relay with 62 followers 0.1 ms. That run reached only 184 moves/s, because etcd got
about one core of the machine.

A restored etcd can reuse revisions, so a relay could serve changes of the lost history under numbers of the new one. An epoch would
force followers to list all records whenever their relay restarts. Instead a relay keeps changes for 5 s, and a node follows one only 10 s
after its own listing.

## Listings

A listing costs etcd 67 µs for each record: 38 s for 525,000. The first guess was that paging is quadratic, but 33,000 records cost
the same for each. A boot listed four times (load, compare, compare with the manifests, watch), which took 8-12 s on VMs with 33,000
tablets, and every node listed twice after an outage. Both now list once. The watch then starts before the node's registration, so
the boot waits until the watch has delivered that record. A restart takes 3.0-3.6 s.

On the loaded machine a page of 4,096 records passed the 2 s request timeout, and the whole listing failed. A node then starts again,
which adds to the overload. Only the first page, now of 256 records, still has that timeout; the others get 30 s.

The first guess was right after all, and the load had hidden it: etcd walks its index over the whole range of every page. Measured again, a record
cost 15 µs among 33,000 and 46 µs among 525,000. A range now ends a few characters above the common prefix of the previous page.
In two simultaneous pairs of runs the listing fell from 38.4 and 42.7 CPU-seconds to 21.2 and 23.3. The index is now 11% of the profile, the
gateway's JSON encoder 42% and Go's collector 27%. A bound for each table was rejected, because one table may have nearly all tablets.

An outage of etcd no longer causes a listing; see [disk-and-etcd-recovery.md](disk-and-etcd-recovery.md). For many starts at once, see
[power-loss-boot.md](power-loss-boot.md).

## Second moves

The existing random clusters had disks within a factor of 2.4 and equal racks. With tablets that differ by 100 times, disks by 4 and
racks by 3, 14 of 100 scale-outs moved 1 to 11 replicas twice, though the bytes stayed within 0.7% of the minimum.

| Rule | Scale-outs with a second copy |
|---|---|
| Before | Up to 14 of 100; this count includes hard links between shards |
| A move takes no node over a point past its target, and a filled node passes nothing on, unless nothing else moves | 1 of 77 |
| Even then, only to a node that lacks 2 points | 0 of 100 |

Seeds 1 to 300 of that test later had three failures, all with two or four racks, where a replica has a choice of racks. The bytes stayed within 1.6% of the minimum.

| Seed | Outcome |
|---|---|
| 243 | 3 replicas, 0.08% of the moved bytes, moved twice: by the last rule above, to a node that lacked 2 points |
| 157 | No second move, but a node stayed 2.1 points above its rack's mean. None of its replicas could leave the rack. The 76 that could were on new nodes, and had moved already |
| 189 | No second move, but a node stayed 3.2 points above its rack's mean, while the new nodes of that rack were filled |

The targets assume the best choice of tablets for each rack, and the planner chooses greedily. Another threshold would only exchange one kind of failure for the other, so nothing changed.

The node set had counted as stable after 250 ms, so that moves for token ranges start early. Nodes that joined 300 ms apart were then
overfilled in one of two seeds. The limit on bytes lasts a second again, and only the other passes start after 250 ms.

## Planning time

The profile was cache and TLB misses, not algorithms. The changes were not timed apart; together they took the CPU time of a plan from 3.6 s to 1.6 s.

| Cost | Change |
|---|---|
| 12% of the samples: a scan of every source's replicas for one that may change racks | One flag for each node, set in the sequential pass |
| 6%: each replica followed pointers to its shard's empty list of lost replicas | One flag beside the cursor |
| 18%: the next entry of one of 12,000 reports | Prefetching it at the shard's previous tablet failed: its share rose to 33%. It is now prefetched four tablets ahead |
| A clock read for each tablet in each of eight passes, which the simulated clock had hidden | One for 64 tablets |

A second look found that the machine decides more than the code: one binary took from 0.55 to 1.5 CPU-seconds for the same plan, and up to 2 s
when it shared a core. Alternating runs were useless. Variants were instead run simultaneously on one core, on three cores, with ten plans each.

| Change | Gain | Kept |
|---|---|---|
| List raw pointers to the tablets, without reference counts (6baed33) | 2% | No |
| Prefetch two entries of a report, not three | None | No |
| One flag in the model that spares four passes the miss of each record | 5% | No: it repeats the conditions of those passes |

The largest remaining item is 15% of the samples, in the prefetches of the join with the reports. A large gain needs a model that is updated and not rebuilt.

## What a move costs etcd

With 19 watches, the gateway's watch handlers take 35% of etcd's samples, Go's collector 25%, and applying the transactions 10%.

| Change | etcd CPU for each move | Verdict |
|---|---|---|
| 16, 8 and 1 counted watches, in steps of one run | 5.1, 4.0, 3.2 ms | 16 relays stay: with 8, clusters of 9 to 16 nodes would wait up to 20 ms longer for each record |
| `GOGC=400`, in two simultaneous pairs | 6.3 and 6.1 against 7.6 and 7.7 ms | Left to the operator: it doubles etcd's memory |
| Watches over gRPC | Not built; at most the 35% and its garbage | |

No run gave etcd more than 2.4 cores, so the rate of 188 to 341 moves/s says little about its limit. With 33,000 tablets it reached 666/s at 2.9 ms.

## Saved records

With 60 nodes of 128 MiB and 4,096 tablets, the two record files took 3.1% of each disk, and the disk budget did not know them. Its
highest level is 97.5%, so a disk could pass 98%. They are now charged.

## 60 to 80 processes under faults

`python -m tools.faults --nodes 60 --duration 120 --rate 400 --seed 1` passed at 74b02c4 in 7 minutes, the first time that it had the
machine nearly to itself. The scale-out started at 90.8% and took 83 s through six corrupt files, SIGKILL of all 80 nodes, a pause, a
rolled-back disk and a partition; 20 nodes then left in 47 s. The nodes' logs show 12,071 committed moves, 7,087 of them in the scale-out,
and up to 865 were in flight. The longest wait for cancelled work was 124 ms, the longest time from a commit to its cleanup 0.39 s, and the
fullest disk reached 93.2%. The throttled backup dropped pins on nearly full disks 158 times, captured those ranges again, and restored.

## 1,000 nodes on an idle machine

Every earlier figure was taken at a load average of 80 or more, and the misses were that load. Idle, in three runs, the first plan took
812, 779 and 659 ms, and etcd sustained 2,050, 2,428 and 2,199 moves/s. Its three members then use 17 to 19 cores together.
