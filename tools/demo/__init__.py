"""Scales out a nearly full cluster under load, and checks the promises. See docs/testing/demo.md."""
