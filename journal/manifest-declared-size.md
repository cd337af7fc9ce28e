# A malformed manifest made the boot allocate gigabytes (manifest-declared-size)

**Found by** `manifest_fuzzer` in CI, with a file of 591 bytes.

**Symptom.** The boot of a shard allocated and zeroed 2.4 GB before it reported the corruption.

**Cause.** `decompress_checkpoint` sized its buffer by the zstd header, up to 4 GiB. The fuzzer disables checksums, so on a real disk this needs damage that also passes those.

**Fix.** The buffer doubles only while the decoded data overflows it.

**Test.** `tests/fuzz/regressions/manifest_fuzzer/large-declared-size` is that input, and `make fuzz` fails on it without the fix.

**Cost.** A boot decodes the start of each checkpoint several times, at most three times its size in all.
