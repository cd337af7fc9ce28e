# A replacement with the dead node's name and address skips the space check (same-name-replacement-skips-space-check)

**Found by** an independent check of [the space check](replacement-skips-space-check.md). A node of 64 MiB was accepted for 81 MiB of replicas, and 16 tablets kept two of three.

**Cause.** `Node::replace_node` treats it as the same node with an empty directory, and checks no space for that, even with `replaces`.

**Open.** No fix was tried. `tests/known_bugs/test_replacement_limits.py` shows it.
