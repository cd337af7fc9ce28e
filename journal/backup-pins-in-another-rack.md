# A move handed backup pins to another rack

**Found by** an independent test of the operator's tools.

**How it showed.** After an earlier rebuild and a scale-out during a backup, the loss of one node failed the backup, despite three racks.

**Cause.** The source of a move offered its pins to all replicas in slot order. One that shared the file adopted a pin that it already had, so two captures depended on one node.

**Fix.** If each replica is in its own rack, only the one in the sender's rack gets the offer.

**Test.** `backup_test PinHandoverWithRacks.GivesNoPinToAnotherReplicaThatHasTheSameFile`.
