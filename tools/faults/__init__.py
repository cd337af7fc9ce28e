"""A black-box fault test on real processes; see docs/testing/fault-testing.md."""
