"""The signal handler may send only where the transport is in a consistent state."""

from types import SimpleNamespace

import pytest

from reorder.node.planning_timer import _is_planning


@pytest.mark.parametrize(
    ("outer_to_inner", "expected"),
    [
        ("transport.endpoint node.scheduling.launch primitives.stage", True),
        ("node.server node.transfer.fetch protocol.grid", True),
        ("node.transfer.fetch transport.endpoint", False),
        ("transport.link node.traffic", False),
        ("node.scheduling.table protocol.link", False),
        ("node.server storage.store", False),
    ],
)
def test_innermost_planning_or_sending_frame_decides(outer_to_inner, expected):
    frame = None
    for name in outer_to_inner.split():
        frame = SimpleNamespace(f_globals={"__name__": f"reorder.{name}"}, f_back=frame)
    assert _is_planning(frame) is expected
