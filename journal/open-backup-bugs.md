# Backup bugs that stay open

| Id | Found by | State | Next step |
|---|---|---|---|
| K101 | A review of the documented limits | Only read. A shard releases its pins when the job has no record, and only the record has the location | Keep the id and location of running backups in the cluster record, which `metadata rebuild` restores, and continue from the pending manifest |
| K93, K122, K123 | Runs of the demo, and a review of its checks | The demo is unchanged; K122 and K123 have [separate tests](loosened-tests.md) | K123 needs the time of each upload's last chunk in the log |
| U4 | The runs on [separate machines](separate-machines.md) | Not reproduced | A run on real machines |

**U4.** Both restores were stopped from outside, one while a slow node still imported and one while a store refused connections. In simulation, 80 nodes restored 512 tablets through an outage of the store, and every row was read back. That test took 27 s on a busy core, and was not kept. By reading, two things lengthen the end of a restore: a replica cannot move away from a slow node, and one failed read restarts the import of its whole replica.
