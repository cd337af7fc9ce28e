# An error has an outcome, apart from its code

**Problem.** Drivers resend any request after `Unavailable` and `Overloaded`, and the source of a move serves again after a refused commit. Both need to know that the failed request
can never take effect. That fact was encoded in the error's code, so each layer rewrote codes (`unavailable` to `timeout` after a partial write, `timeout` to `unavailable` after a mere read),
and had its own list of safe ones: `is_rejection`, `is_certainly_not_applied`, `may_job_exist`, two `is_transient` and more. The cause was lost, and any new `make_error(unavailable)` claimed
"not applied" by accident. Conditional writes would have multiplied this. The evidence is from reading the code; nothing here was timed.

## Options

| Question | Option | Verdict |
|---|---|---|
| The default | Derived from the code | Rejected: that is the old rule, with its accidents |
| | `unknown`, and a source that can prove more uses `make_refusal` | Chosen. A forgotten mark costs a timeout, never a duplicate |
| Propagation | `RETURN_IF_ERROR` resets the outcome | Rejected: safe by construction, but every pass-through layer would need explicit code, and a missing one holds a move's requests until etcd answers |
| | The error keeps the outcome of the request that failed, and a function with several requests sets that of the whole | Chosen, with the next two rows as guards |
| RPC | A handler's outcome always reaches the caller | Rejected: a handler that writes and then gets a refusal from a nested call would claim "not applied" |
| | Only if the request type has `reports_outcome` | Chosen. The refusals of the RPC layer itself always arrive |
| Schema statements | The outcome of the last catalog call | Rejected: a statement has several transactions |
| | `CommitGuard` records whether any commit point may have been applied | Chosen. It replaces a comparison of schema versions, which another client's change also tripped |
| Encoding | A third field | Rejected: nodes of formats 1 and 2 could no longer read why their handshake failed |
| | A bit in the code | Chosen. No record or file holds an `Error` |

`closed` meant four things. "The statement was not run" and "the job has finished" are now `aborted`, which is not transient. "The target is closing" and "the record is outdated" stay together,
because every caller handles both by fetching the newer record.

The assignments of a code that remain change the cause, not the outcome: for example, a full disk becomes a permanent failure of a restore after a while.

## What changed for clients

- A failed sync of the commit log with `ENOSPC` was `Overloaded`, although the write can be replayed. It is now `WriteTimeout`.
- A schema or role statement whose read of etcd timed out before any commit is `Unavailable`, not `WriteTimeout`.
- A logged batch reports the real cause when its probe of a full tablet fails, not always `Overloaded`. If the batch log fails with an I/O error, that is `WriteFailure`, not `WriteTimeout`.

## Retries

`Retry` draws each delay uniformly from 0.5 to 1.5 times the exponential value. Full jitter, from zero, would have halved every mean delay, and so doubled the rate of each loop that was tuned without it.
The two loops that already had full jitter got half their nominal delays, so all means are unchanged. The balancer's backoff has no jitter, because only the leader plans.
`run()` keeps an unknown outcome for good. If the last attempt only timed out or was cancelled, which is usual at a deadline, its message also has the last real cause.
Periodic loops that merely poll were left alone.

## Layers

- `backup` needed `cql` only for the JSON form of a partition key. Moving the JSON code down would have taken the lexer, the limits and CQL's exceptions with it, so the node passes in a `PartitionKeyCodec`.
- The messages in `topology` have senders and receivers with no common lower module, so they became the module `messages`.
- `SchemaSynchronizer` became `SchemaRefresher`, `SchemaPublisher`, `RemovalRegistry` and `RoleStatementLocks`.
- `Node` lost the address checks, the replacement of a node and the superuser. The decision whether its disk can be trusted is still in it, because that was being redesigned.
