"""The fault harness's model of TRUNCATE."""

from tools.faults.truncation import TruncationModel


def create_model(*rows):
    model = TruncationModel()
    for row in rows:
        model.record_write(row)
    return model


def test_an_acknowledged_truncation_erases_every_earlier_row():
    model = create_model(1, 2)
    model.record_truncation(is_acknowledged=True)
    assert model.check_read(set()) is None
    assert "truncated rows [2]" in model.check_read({2})


def test_a_truncation_with_an_unknown_outcome_takes_effect_once():
    model = create_model(1)
    model.record_truncation(is_acknowledged=False)
    model.record_write(2)
    assert model.check_read({1, 2}) is None
    assert model.check_read({2}) is None
    assert "loss of the rows [2]" in model.check_read(set())


def test_a_truncation_erases_a_prefix():
    model = create_model(1, 2)
    model.record_truncation(is_acknowledged=False)
    assert "truncated rows [1]" in model.check_read({1})
