"""pint's application registry cannot be pickled."""

import pickle

import pytest

import reorder as ro

pint = pytest.importorskip("pint")


@pytest.mark.long
def test_a_redefined_unit_or_another_system_raises(client, monkeypatch):
    def count_days(year_count):
        return pint.Quantity(year_count, "year").to("day").magnitude

    context = pint.Context()
    context.redefine("year = 360 * day")
    monkeypatch.setattr(pint.application_registry, "_registry", registry := pint._DEFAULT_REGISTRY)
    with registry.context(context), pytest.raises(pickle.PicklingError, match="redefined units"):
        ro.map(count_days, [1])
    assert ro.map(count_days, [1]) == [365.25]
    monkeypatch.setattr(registry, "default_system", "cgs")
    with pytest.raises(pickle.PicklingError, match="default_system"):
        ro.map(count_days, [1])


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=(TypeError, KeyError), reason="a registry cannot be pickled")
def test_a_function_may_capture_a_registry(client):
    registry = pint.UnitRegistry()
    assert ro.map(lambda count: registry.Quantity(count, "km").to("m").magnitude, [1]) == [1000]
