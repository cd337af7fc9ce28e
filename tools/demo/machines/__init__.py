"""The scale-out of the demo on separate machines. See docs/reference/scale-out.md."""
