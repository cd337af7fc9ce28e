# Commands hung on a paused node (N48)

**Found by** an independent test of the operator's commands.

**Symptom.** `wait --timeout 10s` and `backup create` still ran 159 s after the node that they polled was paused.

**Cause.** Each call had a timeout of 6 hours, because `repair` can need that long, and the kernel keeps a paused process's connection open.

**Fix.** During a call, the client probes the node every 2 s on a second connection. A poll gives the node up after 10 s without an answer, and goes to another.
Any other call fails after 60 s; it is not repeated, because it may have taken effect. A shorter timeout for each call would have failed slow, healthy commands.

**Test.** `test_commands_end_when_the_node_that_they_poll_is_paused` fails without the fix. In the original script, `wait` now exits with 4 and `backup create` with 0.

**Cost.** One HTTP request every 2 s during a long call. `wait` can still end about 10 s after its `--timeout` when its node is paused.
