"""A black-box fault test on real processes; see docs/fault-testing.md."""
