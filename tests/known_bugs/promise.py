"""The one assertion that a test of an open bug is expected to fail."""


class BrokenPromiseError(Exception):
    """The bug has shown."""


def check_promise(is_kept, observation):
    if not is_kept:
        raise BrokenPromiseError(observation)
