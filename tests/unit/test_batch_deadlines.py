"""The times at which the published names of a cluster in batch jobs must be written."""

import subprocess
import time
from math import inf

import msgspec
import pytest

from reorder.deploy.batch import allocation
from reorder.deploy.batch.deadline import find_cancellation_deadline, find_write_deadline
from reorder.deploy.batch.state import Job, JobTable, Phase, write_job_table
from reorder.protocol.cluster import Catalog, Member, Shard, View
from tests.support import wait_until

WALLTIME = 3600
MARGIN = 300


def make_members(end_times):
    return tuple(
        Member(f"node-{index}", 0, f"a:{index}", "a", "", 1, 1000, 0, (), job_id=str(index), job_end_time=end)
        for index, end in enumerate(end_times)
    )


def make_view(end_times, *shards):
    return View(1, make_members(end_times), shards, 2, None, Catalog())


def write_jobs(directory, end_times, phases):
    jobs = [
        Job(str(index), 1, 0, phase, start_time=end_time - WALLTIME, walltime=WALLTIME)
        for index, (end_time, phase) in enumerate(zip(end_times, phases, strict=True))
    ]
    write_job_table(directory, msgspec.json.encode(JobTable(jobs)))


@pytest.fixture
def address(tmp_path):
    return tmp_path / "connection.json"


@pytest.fixture
def now():
    return round(time.time())


def test_cluster_without_a_wall_time_has_no_deadline(address):
    view = make_view([None, None], Shard((0, 1)))
    assert find_write_deadline(view.members, 2, address) == inf
    assert find_write_deadline([], 2, address) == inf
    assert find_cancellation_deadline(view, address) == inf


def test_new_holders_do_not_postpone_the_deadlines_during_a_drain(address, now):
    end_times = [now + 500, now + 600, now + 3000, now + 3000, now + 3000]
    write_jobs(address.parent, end_times, [Phase.DRAINING] * 2 + [Phase.SERVING] * 3)
    view = make_view([now + WALLTIME] * 5, Shard((2, 3), (0, 1)), Shard((3, 4)))
    assert find_write_deadline(view.members, 2, address) == now + 500
    assert find_cancellation_deadline(view, address) == now + 600


def test_end_of_one_holder_cancels_no_launch(address, now):
    view = make_view([now + 500, now + 3000, now + 3000], Shard((0, 1)), Shard((1, 2)))
    assert find_write_deadline(view.members, 2, address) == now + 500
    assert find_cancellation_deadline(view, address) == now + 3000


def test_write_precedes_a_possible_cancellation_whatever_the_queue_reports(address, now):
    write_jobs(address.parent, [now + 500] * 2, [Phase.SERVING] * 2)
    assert find_write_deadline(make_members([None] * 2), 2, address) == now + 500 - MARGIN


def test_past_deadline_causes_writes_and_no_cancellation(address, now):
    view = make_view([now - 1000] * 2, Shard((0, 1)))
    assert find_write_deadline(view.members, 2, address) == now - 1000
    assert find_cancellation_deadline(view, address) == inf


def test_batch_cluster_without_members_is_past_its_deadline(address):
    write_jobs(address.parent, [], [])
    assert find_write_deadline([], 2, address) == -inf


def test_end_time_of_an_allocation_follows_the_scheduler(address, now, monkeypatch, caplog):
    def run_command(arguments):
        outputs.append(output)
        return subprocess.CompletedProcess(arguments, *output)

    def get_deadline_after_poll(*new_output):
        nonlocal output
        output = new_output
        outputs.clear()
        wait_until(lambda: outputs.count(output) > 1)
        return find_write_deadline(make_members([now + WALLTIME]), 1, address)

    output, outputs = (1, "", "Socket timed out"), []
    monkeypatch.setattr(allocation, "run_command", run_command)
    monkeypatch.setattr(allocation, "POLL_SECONDS", 0.01)
    with allocation.poll_end_time("0", address, None):
        assert get_deadline_after_poll(*output) == -inf
        assert "Each publish writes a checkpoint" in caplog.text
        assert now + 59 <= get_deadline_after_poll(0, "5 9:00\n0 1:00\n", "") <= time.time() + 60
        assert now + 59 <= get_deadline_after_poll(1, "", "Socket timed out") <= time.time() + 60
        assert get_deadline_after_poll(0, "0 1-00:00:00\n", "") >= now + 86399
        assert get_deadline_after_poll(0, "0 INVALID\n", "") <= time.time()
        assert get_deadline_after_poll(0, "0 UNLIMITED\n", "") == inf
