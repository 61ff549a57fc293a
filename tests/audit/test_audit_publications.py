"""What the checker accepts from a read-only client and from a new allocation."""

import pytest

from tests.audit.publications import PublicationLog

DISCARDED_ERROR = {"type": "DiscardedArrayError", "is_cluster_error": False, "traceback": ""}
CLUSTER_ERROR = {"type": "ClusterError", "is_cluster_error": True, "traceback": ""}


@pytest.fixture
def log():
    """The outcome of the last publication is unknown."""
    log = PublicationLog()
    log.add_publication({"publish:x": "x1"}, "publish:x", 1, 2)
    log.add_publication({"publish:x": "x1", "publish:y": "y1"}, "publish:y", 3, 4)
    log.add_publication({"publish:x": "x2", "publish:y": "y1"}, "publish:x", 5, 6)
    log.add_publication({"publish:x": "x2", "publish:y": "y2"}, "publish:y", 7)
    return log


@pytest.mark.parametrize(
    ("start_time", "result", "is_valid"),
    [
        (5.5, {"digest": "x1"}, True),
        (5.5, {"digest": "x2"}, True),
        (6.5, {"digest": "x1"}, False),
        (4.5, {"digest": "x2"}, False),
        (5.5, {"digest": "mixture"}, False),
        (4.5, {"error": DISCARDED_ERROR}, True),
        (6.5, {"error": DISCARDED_ERROR}, False),
        (4.5, {"error": CLUSTER_ERROR}, False),
    ],
)
def test_download_has_a_value_that_was_current_at_its_opening(log, start_time, result, is_valid):
    times = {"start_time": start_time, "open_time": start_time + 0.1, "time": start_time + 1}
    violation = log.find_read_violation({"register": "publish:x", **times, **result}, False, False)
    assert (violation is None) == is_valid


@pytest.mark.parametrize(
    ("checkpoint_time", "digests", "is_valid"),
    [
        (4, "x1 y1", True),
        (9, "x2 y1", True),
        (9, "x2 y2", True),
        (6, "x1 y1", False),
        (4, "x1 y2", False),
        (4, "x1", False),
    ],
)
def test_allocation_resumes_one_recent_publication(log, checkpoint_time, digests, is_valid):
    log.checkpoint_time = checkpoint_time
    violation = log.find_resumption_violation({f"publish:{digest[0]}": digest for digest in digests.split()})
    assert (violation is None) == is_valid
