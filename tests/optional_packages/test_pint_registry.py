"""pint's application registry cannot be pickled."""

import pytest

import reorder as ro

pint = pytest.importorskip("pint")


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_redefined_unit_reaches_tasks(client):
    context = pint.Context()
    context.redefine("year = 360 * day")
    with pint.get_application_registry().context(context):
        assert ro.map(lambda count: pint.Quantity(count, "year").to("day").magnitude, [1]) == [360]
