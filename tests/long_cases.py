"""A pytest plugin for the marker long_except, which marks most cases of a parametrized test as long."""

from fnmatch import fnmatchcase

import pytest


def pytest_configure(config):
    config.addinivalue_line(
        "markers", "long_except(*patterns): cases whose ids match none of the glob patterns are long"
    )


@pytest.hookimpl(wrapper=True)
def pytest_pycollect_makeitem(name):
    items = yield
    marker = items[0].get_closest_marker("long_except") if isinstance(items, list) and items else None
    if marker:
        for pattern in marker.args:
            if not any(fnmatchcase(item.callspec.id, pattern) for item in items):
                raise ValueError(f"long_except pattern={pattern!r} matches no case of {name}")
        for item in items:
            if not any(fnmatchcase(item.callspec.id, pattern) for pattern in marker.args):
                item.add_marker(pytest.mark.long)
    return items
