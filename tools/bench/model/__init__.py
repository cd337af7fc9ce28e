"""A scale model of the reference cluster on one machine."""
