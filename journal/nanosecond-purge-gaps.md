# Gaps in the purge of nanoseconds (CP2, CP3, CP5, CP6)

**Found** by an independent check of the fix of [B5](purged-nanosecond-deletion-loses-write.md), on real processes.

| Id | How it showed | Cause | Fix | Test in `BackdatedWrite` |
|---|---|---|---|---|
| CP2 | 191 of 200 conditional inserts were applied, and later missing | Only plain writes were checked | In such a tablet the write of a transaction is checked before it is proposed, which costs a round trip | `AConditionalWriteBelowAPurgedNanosecondDeletionIsRefused` |
| CP3 | After an upgrade, inserts under deletions that the earlier release had purged on two replicas were read, and later missing | The old marks have no unit, and only the first replica was asked for its unit | A repair asks every replica. In a tablet with only nanoseconds, a mark from before the upgrade counts as such | `AMarkOfAnEarlierReleaseCountsAsNanosecondsInSuchATablet` |
| CP5 | Conditions that wrote nothing kept 1.28 MB of tombstones | Paxos state counted as another unit | A replica with both kinds reads up to 16 pages, without the state | `PaxosStateDoesNotStopThePurgeOfNanoseconds` |
| CP6 | A standby purged nothing while one tablet of the primary was empty | That tablet never found nanoseconds | An empty tablet follows the others of its table | `AnEmptyTabletPurgesNanosecondsIfAnotherDoes` |

**CP3 in a tablet that mixes units.** Such a tablet checks no write, and a repair skipped the tombstone, which was behind its horizon. So the loss had no end. Refusing writes near every old mark would refuse ordinary ones for good.
The repairs up to the first one that begins 10 minutes after the upgrade now compare such a tablet in full and without a horizon. All replicas then have the tombstone and keep it, so it hides the write from the start, as in Cassandra.
On real processes after an upgrade from the release, 200 of 200 inserts were read and then vanished; now none is read.
That costs full comparisons of those tablets, and the space of the tombstones that return. The test is `PartlyPurgedNanoseconds.HideAWriteOnAllReplicasAfterARepair`.

**No fix is possible before the first repair.** Let replica C be down, and A and B have purged a tombstone under the earlier release. In one history its timestamp was T microseconds, in the other 1000 T nanoseconds. The release recorded T for both, so A, B and etcd
have the same bytes. In the first history a current write must succeed and stay; in the second, C's tombstone hides it. Only C can tell them apart, which is what the repair asks it. The test without the repair is an expected failure.

A tablet with only Paxos state counts as having another unit, and holds back its standby until that state is purged.
