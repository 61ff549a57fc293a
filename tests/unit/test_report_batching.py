"""A node of a large cluster reports a deep pipeline in batches."""

import pytest

from reorder.protocol.messages import FaultKind, TaskFault
from reorder.protocol.tree import BATCHING_SECONDS, MIN_BATCHING_MEMBERS, RetireTree


class RecordingNetwork:
    def __init__(self):
        self.reports = []

    def send(self, peer, message):
        self.reports.append(message)


def finish_launches(member_count, finished_count):
    """Open 10 launches, and finish the first ones at the same time."""
    network = RecordingNetwork()
    tree = RetireTree(network, 1, list(map(str, range(member_count))), 0)
    for sequence in range(1, 11):
        tree.launches.open_command(sequence, [])
    for sequence in range(1, finished_count + 1):
        tree.launches.finish_command(sequence)
        tree.send_report("parent", 0.0)
    return tree, network.reports


@pytest.mark.parametrize(
    ("member_count", "expected"),
    [(MIN_BATCHING_MEMBERS, [1, 8, 9, 10]), (MIN_BATCHING_MEMBERS - 1, list(range(1, 11)))],
)
def test_watermarks_are_batched_until_few_launches_are_open(member_count, expected):
    _, reports = finish_launches(member_count, 10)
    assert [report.launch_watermark for report in reports] == expected


@pytest.mark.parametrize("has_fault", [False, True])
def test_batch_ends_with_its_interval_or_a_fault(has_fault):
    tree, reports = finish_launches(MIN_BATCHING_MEMBERS, 4)
    assert tree.has_unreported_launches
    if has_fault:
        tree.launches.record_fault(TaskFault((5, 0, 0), FaultKind.EXCEPTION, b""))
    tree.send_report("parent", 0.0 if has_fault else BATCHING_SECONDS)
    assert (reports[-1].launch_watermark, tree.has_unreported_launches) == (4, False)
