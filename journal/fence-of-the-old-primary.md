# The old primary took writes after a switchover (O4, CB9)

**Found by** a review of the standby, and shown by an independent check: a client wrote every 8 s, `promote` succeeded, and 1 of 5 rows was missing. [Longer silence](promotion-needs-evidence.md) only moved that limit.

**Cause.** Nothing went from the standby to the primary.

| Option | Verdict |
|---|---|
| Fence at the start of `promote` | A mistaken command, or a drill, would stop a primary that serves clients |
| Give the old primary the role of a standby | That role also holds back purges and follows a stream |
| Refuse writes only in the CQL server | A coordinator that is cut off from etcd and the leader would still reach a quorum later |
| Take writes only under a lease from the store | An outage of the store would stop the database |
| **Fence after the evidence of an idle primary, in the replicas, and wait for its confirmation** | Chosen |

**Fix.** The [protocol](../docs/internals/continuous-backup.md#promotion) has three objects: the primary announces that it obeys, the standby requests, and the primary confirms with a time. Without the announcement, a request to a primary of format
version 4 would take effect at its finalization, long after. No request is withdrawn, because a starting node may have read it. A schema statement that ends after the fence gets `WriteTimeout`, since no replica checks it.
A role statement is refused in its own transaction, because the promoted cluster would keep a right that it revokes.

`--accept-data-loss` also fences a silent primary, without waiting. It does not fence one that goes on: that is a drill, or the documented way to rebuild a standby after a gap.

**Tests:** `Promotion.Fences*`, `HasTheWritesThatRaceWithTheFence`, `DoesNotFence*`, `SaysThat*`, `test_a_promotion_fences_the_running_primary` and `test_a_fenced_primary_refuses_changes_of_roles`.
`DoesNotReuseTheEvidenceOfAnEarlierPromotion` writes to the primary after a promotion, so its first standby now has only read access.

On real processes, a client that resumed when the request appeared got 451 more writes acknowledged, and the promoted cluster had all of them.

**Cost.** That switchover took 25 s, where about 20 were usual. A primary takes no write after a drill whose standby has write access. The leader sends one `HEAD` in 2 s, and each node one in 10 s: at first only the leader did, which left a primary without etcd unfenced. A node with a continuous backup starts after a few requests to the store, or 3 s later if that is down. Each replicated write has one more virtual call.

**What cannot be fixed.** A stopped primary starts without the store. Its disks, its etcd and its failing requests are the same whether or not a standby was promoted meanwhile, and if none was, it must serve, because a backup never takes the database down.
It is fenced when it reaches the store, and an expected failure shows the case. A standby with read access sends nothing, so there `promote` can only require an idle primary, and says that it has set no fence.

An independent check found four gaps: [a restarted primary](restarted-primary-takes-schema-changes.md), [roles](fenced-primary-takes-role-changes.md), [the report](promotion-hides-missing-fence.md) and [two failures](fence-fails-promotion-and-restore.md).
