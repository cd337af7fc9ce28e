# Ordering schema statements by causality

## Problem

A late or speculative `TRUNCATE` or `DROP` must not delete a write that was sent after any copy of it was acknowledged. A copy is a speculative execution, a retry
of the driver, or the application's repetition after a timeout.

The [first guard](abandoned-statements.md) estimated each statement's send time from client clocks. After many fixes it had several tolerances, a pause detector and five kinds of records.
It still lost rows [without a timestamp, within 100 ms](delayed-statement-from-fast-clock.md) and [with a new timestamp](speculative-truncate-with-new-timestamp.md), and refused
[slow clients](slow-client-refused-repeatedly.md) and [wide alterations](wide-alter-refuses-other-drops.md).

The claim that the first case is impossible assumed that protocol v4 cannot ask a client whether it still waits. That was wrong: an error that the driver retries is such a question.

## What drivers retry

From the source of Python 3.29.3, Java 4.19.4, Node.js 4.10.0, gocql 2.2.0 and Rust 1.10.0, for a statement that is not marked as idempotent:

| Error | Python | Java | Node.js | Rust | gocql |
|---|---|---|---|---|---|
| `IS_BOOTSTRAPPING` | Next node | Next node | No | Next node | No |
| `UNAVAILABLE` | Next node, once | Next node, once | Next node, once | Next node, once | No |
| `READ_TIMEOUT`, with enough responses and no data | Same node, once | Same node, once | Same node, once | Same node, once | No |
| `UNPREPARED`, for a simple statement | Fails | Fails | Fails | Fails | Same connection, always |
| Retries after another execution has returned | **Yes** | No | No | No | No |
| Timestamp of a copy | The same | New | The same | None by default | New |

"Next node" fails on a single node, so the challenge is the read timeout, or `UNPREPARED` for gocql. No driver retries after its own timeout.

## Rule

Each object has one record in etcd with its recent changes. A statement S commits only if that record is unchanged, and S is *ordered after* each conflicting change C. The proofs:

1. **One connection.** C arrived before S on it.
2. **A response.** The client got `READY` or a challenge, sent after C's arrival, before it sent S.
3. **One clock.** Both have one client address, and C has the lower timestamp.
4. **An answer.** S repeats a request that was challenged after C had arrived or committed.

Each shows that the client still wanted S after C was sent, so C is not the repetition of an abandoned S. A speculative copy is sent *after* the first execution, so it needs more:

- Python and Node.js give copies one timestamp. The record has the 256 highest, and refuses an answer below them. This also covers Python's late retries.
- For the others, a removal is ordered after an equal one only by an answer to a challenge that saw it committed. Unknown drivers may also use 1 and 2, since they may not answer.

The client can answer while the first execution's response is still on its way. Two more steps close most of that:

- A `TRUNCATE` that lacks a proof first reads its table. If that is empty, the statement takes effect at that read and changes nothing. A client that truncates and then writes is therefore safe at any timing, unless that read fails.
- The challenge waits until the removals of that object have sent their responses.

A record drops a change once a later one implies it, and merges its oldest above 64. Both keep every conflict, so the size limit only adds challenges.

One threshold remains, and the guarantee does not depend on it. An application can time out while its driver still waits, as `test_delayed_grant_does_not_undo_a_later_revocation` does. The driver would
answer, so a statement that was sent over 1 s before a conflicting one gets `Unavailable` instead of a challenge.

## Options that lost

| Option | Why |
|---|---|
| Challenge every statement | `FallthroughRetryPolicy` is common, and the manual recommends it. With proof 3, such a Python client gets no challenge in plain use |
| Keep challenges in etcd | A client that is cut off leaves stale copies at several nodes, and the second would answer the challenge of the first |
| Consume a challenge | Concurrent Java clients take each other's, and their drivers answer only once |
| A nonce in the challenge | Only Python echoes a field, the consistency level. A reused stream id proves receipt, but other requests can take that id |
| Truncate only what arrived before the challenge | It needs a second table that takes all writes until the answer, or a block of writes that etcd must lift. One stale frame and an outage of etcd would then stop a table. It cannot apply to `DROP` |
| A tombstone at the statement's timestamp | It keeps rows of `USING TIMESTAMP` and of faster clocks, which `TRUNCATE` must delete |

## What remains

**Two abandoned copies without timestamps (no node can tell).** A client has an idle connection to node N. In run 1 it sends `TRUNCATE` there twice, abandons both, succeeds at another node, and writes a row.
The network delivers the first frame after that row, and the second after N's challenge. In run 2 it truncates at the other node, writes the row, sends `TRUNCATE` to N, and answers the challenge.
An answer has no bytes that the server chose, so all nodes receive the same frames at the same times; other requests on that connection can make the stream ids equal too. Run 1 must keep the row, and run 2 is plain use, which must delete it.
More challenges do not help: k + 1 abandoned copies answer k, and drivers answer only one.

With timestamps the two runs differ, if one address has one clock: an answer's timestamp must be after the challenge. The [review](#independent-review) found where that is only half enforced. The cost is the mirror image. A Java or Go client that is behind another clock
*of the same address* equals run 1, and is refused for twice the difference of the clocks, or until it reconnects.

**A challenge that overtakes an acknowledgement (not impossible).** It needs speculative executions of Java, Go or Rust, a write of a second client between the commit of one execution and the arrival of the other, and a
response that reaches the driver after a challenge that was sent later. The wait for that response also ends after 1.5 s. Only the lost option above would close it.

**Assumptions.** Client timestamps of one address order its statements, as they order its writes. No frame arrives more than an hour after its object's last statement, when the record expires.
A restore has no client, so a removal's timestamp is compared with the cluster time; a client with a fast clock passes that check unless it has repeated the statement.
A creation that finds its object is not recorded, so Python's speculative copy of it can create an empty object again after a drop.

## Independent review

| Attempt | Outcome |
|---|---|
| A `TRUNCATE` that succeeds without truncating | **Found.** The check for an empty table read a quorum, so a failed write on the third replica stayed, and appeared later. It now reads all replicas. If one does not respond, a quorum still decides: a challenge instead would put acknowledged rows at risk to remove an unacknowledged one |
| An execution that finds the table empty and stalls, while another is challenged | **Found.** A removal was registered only after it had taken effect, so the challenge did not wait for it, and the answer passed its record as one without effect. It is now registered from its start. The wait still omits a statement that is itself waiting, which belongs to the second case above |
| Two speculative copies with higher timestamps than every recorded change, from two clients of one address | **Found.** The second counted as the answer to the first one's challenge, at any delay. An answer's timestamp must now exceed the change's by half of that change's age. The full age would close it, but a slower clock behind the same NAT sends the same bytes, and would be refused for an hour. What remains needs a network delay below the speculation delay |
| Dead rows, static cells and a split during that check | The read returns tombstones, and continues across tablet boundaries |
| A change that `replaces` or `merge_change` removes, with several clocks at one address | Each statement that is ordered after the remaining change was also ordered after the removed one |
| A commit whose outcome is unknown, and whose second attempt finds its own change | The receipt reports it as committed |
| A delayed statement on a table, after its keyspace was dropped and created again | The table's own creation is recorded, and conflicts |
| A driver that sends no name | **Found.** gocql before June 2023 got the read timeout, which it does not retry, for each repeated `TRUNCATE`. It is now recognized by `OPTIONS` and `CQL_VERSION` 3.0.0. Other unknown drivers without a retry policy still get that error |
| A client that repeats a timestamp, as a test with a frozen clock does | **Open.** It is refused as a copy until the record expires, also on a new connection, where a late retry of the Python driver can arrive too |
| A proxy that shares a connection between clients | Proofs 1 and 2 then say nothing about a delay before the proxy. Its address is that of all clients |

## Result

gocql ran a `TRUNCATE` with two speculative executions, 1 to 25 ms apart, on three nodes, and then inserted a row. Each figure is from one run.

| | Old guard | This rule |
|---|---|---|
| Rounds that lost the row | 25 of 100 | 0 of 100 |
| The same beside a second writer | 20 of 100 | 0 of 100 |
| Errors of six gocql or six Python clients that insert and truncate at once | 0 of 480 | 0 of 480 |

## Cost

A challenge takes one more round trip, one call to every shard, and for `TRUNCATE` a read of one row of each tablet. Without one, a statement reads one or two records whatever its number of columns, and a `TRUNCATE` writes etcd once less than before.

**Tests.** `cql_test Drivers/DriverCopy.*`, `AbandonedStatement.*`, `LateRemoval.*` and `StatementRecord.*`; `tests/drivers/test_challenges.py` with the real drivers.
