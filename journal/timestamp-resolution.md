# K44: timestamp_resolution was ignored

**Found by** an independent test of table options.

**How it showed.** A week of nanosecond timestamps fell into thousands of time windows.

**Cause.** The option was validated and stored, but never read.

**Fix.** Every unit but `MICROSECONDS` is a `ConfigError`. Scaling only the windows would not be enough, because the lifetime
bound and the server's own timestamps also assume microseconds.

**Test.** `test_time_windows_take_only_microsecond_timestamps`.
