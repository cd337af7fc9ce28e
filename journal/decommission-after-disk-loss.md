# A leaving node became active again (N25)

**Found by** an independent test of membership changes and recovery.

**Symptom.** A node restarted with an empty disk during its decommissioning. The command succeeded, but the machine was active and had replicas.

**Cause.** The new id was always registered as active, and the command watched only the old id.

**Fix.** A successor with the same name inherits the state `decommissioning`, and the progress of the command follows it.

**Test.** `DiskRecoveryTest.DecommissioningGoesOnAfterARestartWithAnEmptyDisk`.

**Cost.** None.
