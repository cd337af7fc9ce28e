# Two MinIO servers of the tests could share a port

**Found by** a parallel run of the test suite.

**Symptom.** A test of the S3 store aborted with `SignatureDoesNotMatch` in 1 of 160 runs, twelve at a time.

**Cause.** The fixture released its free port before MinIO had bound it, so a second test could get the same port and talk to the first one's server.

**Fix.** The fixtures keep the port bound, without listening on it.

**Test.** With a range of 200 ephemeral ports, `ObjectStoreContract.AFailedOrCancelledPutChangesNothing` failed in 4 of 48 runs before, and in none of 48 after.
