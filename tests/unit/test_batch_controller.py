"""The controller of batch jobs, with a scheduler, a membership and a clock that the test sets."""

import threading
from pathlib import Path
from types import SimpleNamespace

import pytest

from reorder.deploy.batch import controller as controller_module
from reorder.deploy.batch.controller import JobController
from reorder.deploy.batch.job_script import JobTemplate
from reorder.deploy.batch.schedulers import JobReport, JobRequest, SlurmScheduler
from reorder.deploy.batch.state import Phase
from reorder.errors import ClusterError
from reorder.protocol.cluster import Member

WALLTIME = 3600
FAILED = JobReport(Phase.ENDED, "FAILED", has_failed=True)


class Site(SlurmScheduler):
    """Job ids count from 1. A job is queued until start_job."""

    def __init__(self, directory, monkeypatch, node_count=1):
        super().__init__()
        self.now, self.reports, self.start_times, self.members = 1e6, {}, {}, []
        self.reason, self.is_answer_lost, self.cancelled_ids = "Priority", False, []
        self.can_list = threading.Event()
        self.can_list.set()
        clock = SimpleNamespace(time=lambda: self.now, monotonic=lambda: self.now)
        monkeypatch.setattr(controller_module, "time", clock)
        monkeypatch.setattr(controller_module, "get_status", self.get_status)
        monkeypatch.setattr(controller_module, "drain_nodes", self.drain_nodes)
        monkeypatch.setattr(controller_module, "LISTING_WAIT_SECONDS", 60)
        request = JobRequest("name", None, None, 2, 1 << 30, WALLTIME, Path(directory))
        template = JobTemplate(self, request, node_count, "#!/bin/sh", [], [], [], [], ["python"], [])
        self.controller = JobController(template, None, directory, 2)
        self.controller.scale_jobs(2)
        for job_id in "12":
            self.start_job(job_id, node_count)
        self.advance_clock(1)

    def submit_job(self, script):
        self.reports[job_id := str(len(self.reports) + 1)] = JobReport(Phase.QUEUED, "PENDING", self.reason)
        if self.is_answer_lost:
            self.is_answer_lost = False
            raise ClusterError("Socket timed out on send/recv operation")
        return job_id

    def list_jobs(self, job_ids):
        assert self.can_list.wait(60)
        return {
            job_id: report._replace(elapsed_seconds=self.now - self.start_times.get(job_id, self.now))
            for job_id, report in self.reports.items()
        }

    def cancel_jobs(self, job_ids):
        self.cancelled_ids += job_ids
        for job_id in job_ids:
            self.stop_job(job_id, JobReport(Phase.ENDED, "CANCELLED"))

    def get_status(self, connection, timeout):
        members = [SimpleNamespace(member=member, metrics={}) for member in self.members]
        counts = {"version_count": 1, "binding_count": 1, "catalog_bytes": 0, "repairing_shard_count": 0}
        return SimpleNamespace(members=members, replica_count=2, **counts)

    def drain_nodes(self, connection, node_ids, timeout):
        for job_id in {member.job_id for member in self.members if member.node_id in node_ids}:
            self.stop_job(job_id, JobReport(Phase.ENDED, "COMPLETED"))

    def start_job(self, job_id, node_count=1):
        self.reports[job_id] = JobReport(Phase.STARTING, "RUNNING", walltime=WALLTIME)
        self.start_times[job_id] = self.now
        names = [f"{job_id}-{index}" for index in range(node_count)]
        self.members += [Member(name, 0, name, job_id, "", 1, 1000, 0, (), job_id=job_id) for name in names]

    def stop_job(self, job_id, report):
        self.reports[job_id] = report
        self.members = [member for member in self.members if member.job_id != job_id]

    def advance_clock(self, seconds):
        for _ in range(10):
            self.now += seconds / 10
            self.controller._run_step()
            if self.controller._drain is not None:
                self.controller._drain.result()

    def get_member_job_ids(self):
        return {member.job_id for member in self.members}


@pytest.fixture
def site(tmp_path, monkeypatch):
    return Site(tmp_path, monkeypatch)


def test_jobs_are_replaced_while_the_listing_hangs(site, monkeypatch):
    monkeypatch.setattr(controller_module, "LISTING_WAIT_SECONDS", 0)
    site.can_list.clear()
    site.advance_clock(0.8 * WALLTIME)
    for job_id in "34":
        site.start_job(job_id)
    site.advance_clock(10)
    site.can_list.set()
    assert site.get_member_job_ids() == {"3", "4"}


@pytest.mark.parametrize(
    ("reason", "expected_ids"),
    [
        ("Priority", []),
        ("PartitionTimeLimit", []),
        ("QOSMaxWallDurationPerJobLimit", []),
        ("AssocGrpCPUMinutesLimit", []),
        ("AssocGrpCPURunMinutesLimit", ["1"]),
        ("QOSMaxJobsPerUserLimit", ["1"]),
        ("Resources", ["1"]),
        ("Not Running: Not enough free nodes available", ["1"]),
    ],
)
def test_copy_is_given_up_only_if_that_can_start_a_replacement(site, caplog, reason, expected_ids):
    site.reason = reason
    site.advance_clock(0.8 * WALLTIME)
    site.advance_clock(0.19 * WALLTIME)
    assert site.cancelled_ids == expected_ids
    assert "Write the results that you need" in caplog.text


def test_job_whose_submission_timed_out_is_drained_and_cancelled(site):
    site.is_answer_lost = True
    with pytest.raises(ClusterError, match="timed out"):
        site.controller.scale_jobs(3)
    site.start_job("3")
    site.advance_clock(10)
    assert len(site.members) == 2
    site.controller.close()
    assert not site.members


def test_submission_that_has_hung_is_not_repeated_at_once(site):
    submission_times = []

    def submit_job(script):
        submission_times.append(site.now)
        site.now += 120
        raise ClusterError("timed out after 120 seconds")

    site.submit_job, site.controller._table.target_job_count = submit_job, 3
    site.advance_clock(10)
    assert len(submission_times) == 1


def test_requeued_job_is_awaited_and_gets_its_whole_walltime(site):
    site.advance_clock(0.5 * WALLTIME)
    site.stop_job("2", JobReport(Phase.QUEUED, "PENDING", "BeginTime"))
    site.advance_clock(700)
    assert not site.cancelled_ids
    site.start_job("2")
    site.advance_clock(10)
    assert site.controller._table.jobs[1].get_remaining_seconds(site.now) > 0.9 * WALLTIME


def test_job_that_has_lost_one_of_its_nodes_is_replaced(tmp_path, monkeypatch):
    site = Site(tmp_path, monkeypatch, node_count=2)
    del site.members[0]
    site.advance_clock(100)
    site.start_job("3", node_count=2)
    site.advance_clock(10)
    assert site.get_member_job_ids() == {"2", "3"}


@pytest.mark.parametrize("has_hung", [False, True])
def test_slowly_failing_replacements_are_not_submitted_forever(site, has_hung):
    site.reason, site.controller._table.target_job_count = "Priority", 3
    site.advance_clock(1)
    for _ in range(20):
        site.start_times |= dict.fromkeys("12", site.now)
        for job in site.controller._table.jobs[:2]:
            job.start_time = site.now  # The first two jobs never expire.
        if site.reports[job_id := str(len(site.reports))].phase == Phase.QUEUED:
            site.start_job(job_id, node_count=0) if has_hung else site.stop_job(job_id, FAILED)
        site.advance_clock(800)
    assert len(site.reports) == 2 + 7


def test_pause_between_drains_does_not_outlast_the_wall_time(site):
    site.controller.scale_jobs(4)
    for job_id in "34":
        site.start_job(job_id)
    site.advance_clock(WALLTIME - 100)
    site.advance_clock(90)
    assert site.get_member_job_ids() == {"3", "4"}
    for job_id in "56":
        site.start_job(job_id)
        site.advance_clock(4)
    assert site.get_member_job_ids() == {"5", "6"}
