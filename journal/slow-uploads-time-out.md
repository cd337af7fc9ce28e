# L14: uploads on a slow link timed out and started again

**Found by** an independent test of backups, in one of two runs.

**How it showed.** Many uploads on one slow link were repeated without an end.

**Cause.** The timeout of a request assumed 64 KiB/s, but all uploads of a node share the link and the send rate.

**Fix.** For an upload, the timeout counts only the time in which libcurl transfers no byte.

**Test.** `backup_test Stores/SlowUpload.*`, against MinIO.

**Cost.** A stalled upload is noticed a few seconds later.

**Not covered.** Downloads still need 64 KiB/s for each request. The time in which the kernel drains its send buffer counts as a stall.
