"""Open bugs of the lifetime bound after a restore of etcd."""

import pytest

from tests.known_bugs.test_simulated_cases import run_disabled_test


@pytest.mark.known_bug("restart-forgets-raised-bound")
@pytest.mark.parametrize("trigger", ["ARestart", "AnAlter"])
def test_marker_outlives_a_value_whose_raise_of_the_bound_was_lost(trigger):
    run_disabled_test("cql_test", f"*DISABLED_MostNodesPurgeNothingAfter{trigger}/0", "the marker was purged")
