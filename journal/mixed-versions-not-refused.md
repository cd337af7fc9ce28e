# A node started beside peers of another protocol (mixed-versions-freeze-metadata)

**Found by** an independent test of the upgrade.

**Symptom.** One node of a running 0.1.0 cluster restarted with the new binary, and only logged that its peers were unreachable. No old node could then restart, and its attempt froze the metadata.

**Cause.** A start took a refused handshake for a peer that is down, and registered the node in a format that 0.1.0 cannot read.

**Fix.** The start fails, and names the peer, before it registers.

**Test.** `MixedVersionsTest`.

**Limit.** The first start that meets no running old node makes the upgrade final.
