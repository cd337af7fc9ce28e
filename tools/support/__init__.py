"""Starts the servers and clusters that tests and benchmarks use."""
