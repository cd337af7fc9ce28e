"""Runs the builds, linters and tests as jobs on separate cores. See docs/testing/ci.md."""
