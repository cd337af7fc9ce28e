# S3: where a failed request is repeated

**Problem.** A request got four attempts in 0.7 s, and then its whole operation started again: a replica's import, a multipart upload, a listing or a manifest.
With 503 for 1.5 s of every 10, a restore of 120 MB had downloaded 371 MB after 70 s and had not ended. A request without a response held its transfer for over 30 s.

| Option | Verdict |
|---|---|
| Repeat every request until it is stopped | A wrong endpoint would hang a command, and a verification could not tell an unreadable object from a slow one |
| Make each caller save a position | Five callers, and a multipart upload would need its state outside the store |
| Choose the limit by what a failure discards | Chosen. The first request of an operation is repeated for 10 s, and a later one for 10 minutes |

A request that is being repeated gives its caller no error, so jobs would have waited in silence. `RetriedRequests` lists those requests for each location and shard,
and the job's message takes the oldest one.

**Unanswered reads.** A second, hedged request needs an estimate of the normal duration, which differs a hundredfold between a small file and a range on a busy link.
So a read is repeated when it has had no byte for 4 s, and each repetition doubles that. A slow transfer that makes progress is never cut.

**Latency.** 5.9 million files are 5,900 pages, or 10 minutes at 100 ms. File ids are random, so after four pages a listing continues under the 16 first digits at once.
In the simulator, 200 pages take under 25 round trips. `start-after` alone would also divide the keys, but leaves a server that lists ahead without an upper bound.

**Result.** The restore above completes in 25 s and downloads 121 MB.

**Not done.** `Retry-After` is understood only as seconds. The parts of one upload are sent one at a time; a shard uploads four files at once. Nothing was run against AWS itself.
