"""Times the operations of a cluster whose tablets have their real size. See docs/testing/tablet-sizes.md."""
