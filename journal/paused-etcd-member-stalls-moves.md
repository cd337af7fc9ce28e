# A paused etcd follower slows a scale-out with small tablets

**Found by** an independent test of scale-outs. Open; no request fails and no move aborts.

**Symptom.** With one of three etcd members paused, about 1,530 small moves took 16.6 s instead of 7.1 s.

**Probable cause,** from the code. A watch ends its connection after 128 batches and then takes the next member, so it regularly waits 2 s at the paused one.

**Possible fix,** not tried: keep the member after such a planned end.

**Test.** None, because only the duration differs, and tests assert no speed.
