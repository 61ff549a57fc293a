"""A snapshot's get_published is a launch, so a NodeLostError in the next segment can name it."""

import pytest

from tests.audit import workload
from tests.audit.checker import Tolerance, check_history
from tests.audit.functions import compute_digest, make_values

SIZE = 4
NODE_LOSS = {
    "type": "NodeLostError",
    "is_cluster_error": True,
    "traceback": "",
    "filename": workload.__file__,
    "lineno": 222,
}
PREVIOUS_VALUES = {1: "old array", "publish:name": "old publication"}
UPLOADED_VALUES = {10: compute_digest(make_values(0, SIZE)), "publish:name": "old publication"}


def make_snapshot(digests):
    values = [(key, {"digest": digest}) for key, digest in digests.items()]
    return {"type": "snapshot", "time": 0, "values": values}


def find_violations(digests, is_committed=False, is_in_snapshot=False):
    """Line 10 uploads an array, line 11 raises a ClusterError, and the next snapshot finds digests."""
    upload = {"lineno": 10, "kind": "upload", "source": "", "model": f"a0 = make_values(0, {SIZE})"}
    upload |= {"target": "a0", "is_binding": True, "is_commit_point": is_committed}
    sync = {"lineno": 11, "kind": "sync", "source": "", "model": "pass", "is_sync_point": True}
    error_without_rollback = {"type": "ClusterError", "is_cluster_error": True, "traceback": ""}
    error = error_without_rollback if is_in_snapshot else NODE_LOSS
    events = [
        {"type": "session", "size": SIZE, "options": {}},
        make_snapshot(PREVIOUS_VALUES),
        {"type": "send", "is_deferred": True, "statements": [upload, sync]},
        {"type": "return", "lineno": 10, "time": 0, "start_time": 0, "result": None},
        {"type": "return", "lineno": 11, "time": 0, "start_time": 0, "error": error},
        *[{"type": "retry", "error": NODE_LOSS, "is_in_snapshot": True}] * is_in_snapshot,
        make_snapshot(digests),
        {"type": "closing"},
    ]
    return check_history(events, Tolerance.ERRORS).violations


def test_rollback_to_the_previous_snapshot_is_accepted():
    assert find_violations(PREVIOUS_VALUES) == []


@pytest.mark.parametrize(
    "digests",
    [
        PREVIOUS_VALUES | {1: "other array"},
        PREVIOUS_VALUES | {"publish:name": "other publication"},
        {"publish:name": "old publication"},
        PREVIOUS_VALUES | UPLOADED_VALUES,
    ],
    ids=["changed_array", "changed_publication", "missing_array", "surviving_squashed_array"],
)
def test_any_other_state_is_rejected(digests):
    [violation] = find_violations(digests)
    assert violation.startswith("P2")


def test_rollback_of_a_committed_line_is_rejected():
    assert find_violations(PREVIOUS_VALUES, is_committed=True) == [
        "P4: the committed line 10 was rolled back"
    ]


def test_error_during_a_snapshot_squashes_no_line_of_the_segment():
    assert find_violations(UPLOADED_VALUES, is_in_snapshot=True) == []
    [violation] = find_violations(PREVIOUS_VALUES, is_in_snapshot=True)
    assert violation.startswith("P2")
