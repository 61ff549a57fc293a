"""The controller of batch jobs, with a scheduler, a membership and a clock that the test sets."""

import re
import threading
from concurrent.futures import wait
from pathlib import Path
from types import SimpleNamespace

import pytest

from reorder.deploy.batch import controller as controller_module
from reorder.deploy.batch.controller import JobController
from reorder.deploy.batch.job_script import JobTemplate
from reorder.deploy.batch.schedulers import JobReport, JobRequest, SlurmScheduler
from reorder.deploy.batch.state import JobTable, Phase, read_job_table
from reorder.errors import ClusterError
from reorder.protocol.cluster import Member, Shard

WALLTIME = 3600
MARGIN = 300
FAILED = JobReport(Phase.ENDED, "FAILED", has_failed=True)
RUNNING = JobReport(Phase.STARTING, "RUNNING", walltime=WALLTIME)
SUSPENDED = JobReport(Phase.STARTING, "SUSPENDED", walltime=WALLTIME, is_suspended=True)


class Site(SlurmScheduler):
    """Job ids count from 1. A job is queued until start_job. A command hangs while its event is clear."""

    def __init__(self, directory, monkeypatch, node_count=1, job_count=2):
        super().__init__()
        self.now, self.reports, self.start_times, self.members = 1e6, {}, {}, []
        self.reason, self.is_answer_lost, self.cancelled_ids = "Priority", False, []
        self.node_counts, self.drained_ids, self.has_incomplete_copies = {}, [], False
        self.holder_job_ids = None
        """Of the only shard. By default it has a holder in each job."""
        self.events = self.can_list, self.can_submit, self.can_cancel, self.can_drain = [
            threading.Event() for _ in range(4)
        ]
        self.release_commands()
        self.directory, self.monkeypatch = directory, monkeypatch
        clock = SimpleNamespace(time=lambda: self.now, monotonic=lambda: self.now, sleep=lambda _: None)
        monkeypatch.setattr(controller_module, "time", clock)
        for name in ("drain_nodes", "fetch_view", "get_status"):
            monkeypatch.setattr(controller_module, name, getattr(self, name))
        monkeypatch.setattr(controller_module, "wait", self.wait_for_commands)
        request = JobRequest("name", None, None, 2, 1 << 30, WALLTIME, Path(directory), "token")
        self.template = JobTemplate(self, request, node_count, "#!/bin/sh", [], [], [], [], ["python"], [])
        self.controller = JobController(self.template, None, directory, JobTable(replica_count=2))
        self.controller.scale_jobs(job_count)
        for job_id in list(self.reports):
            self.start_job(job_id)
        self.advance_clock(1)

    def restart_controller(self):
        table = read_job_table(self.directory / "connection.json")
        self.controller = JobController(self.template, None, self.directory, table)

    def release_commands(self):
        self.hanging_count = 0
        for event in self.events:
            event.set()

    def wait_for_event(self, event):
        self.hanging_count += not event.is_set()
        assert event.wait(60)

    def wait_for_commands(self, futures, timeout=None):
        """Return once each command of the controller has finished or hangs."""
        controller = self.controller
        operations = [controller._listing, controller._submission, *controller._drains]
        futures = {*futures, *(item.future for item in [*operations, *controller._cancellations] if item)}
        while len(wait(futures, 0.001).not_done) > self.hanging_count:
            pass

    def submit_job(self, script):
        self.reports[job_id := str(len(self.reports) + 1)] = JobReport(Phase.QUEUED, "PENDING", self.reason)
        self.node_counts[job_id] = int(re.search(r"--count=(\d+)", script)[1])
        self.wait_for_event(self.can_submit)
        if self.is_answer_lost:
            self.is_answer_lost = False
            raise ClusterError("Socket timed out on send/recv operation")
        return job_id

    def list_jobs(self, job_ids):
        self.wait_for_event(self.can_list)
        return {
            job_id: report._replace(elapsed_seconds=self.now - self.start_times.get(job_id, self.now))
            for job_id, report in self.reports.items()
        }

    def find_jobs(self, token):
        assert token == "token"
        return [job_id for job_id, report in self.reports.items() if report.phase != Phase.ENDED]

    def cancel_jobs(self, job_ids):
        self.wait_for_event(self.can_cancel)
        self.cancelled_ids += job_ids
        for job_id in job_ids:
            self.stop_job(job_id, JobReport(Phase.ENDED, "CANCELLED"))

    def get_status(self, connection, timeout):
        members = [SimpleNamespace(member=member, metrics={}, is_draining=False) for member in self.members]
        counts = {"version_count": 1, "binding_count": 1, "catalog_bytes": 0, "cut_number": 0}
        counts["repairing_shard_count"] = int(self.has_incomplete_copies or len(members) < 2)
        return SimpleNamespace(members=members, replica_count=2, epoch=1, **counts)

    def fetch_view(self, connection, timeout):
        job_ids = self.holder_job_ids or self.get_member_job_ids()
        holders = tuple(index for index, member in enumerate(self.members) if member.job_id in job_ids)
        return SimpleNamespace(epoch=1, members=self.members, shards=[Shard(holders)])

    def drain_nodes(self, connection, node_ids, timeout):
        job_ids = sorted({member.job_id for member in self.members if member.node_id in node_ids})
        self.drained_ids += job_ids
        self.wait_for_event(self.can_drain)
        for job_id in job_ids:
            self.stop_job(job_id, JobReport(Phase.ENDED, "COMPLETED"))

    def start_job(self, job_id, node_count=None):
        self.start_times[job_id] = self.now
        self.resume_job(job_id, node_count)

    def resume_job(self, job_id, node_count=None):
        self.reports[job_id] = RUNNING
        count = self.node_counts[job_id] if node_count is None else node_count
        names = [f"{job_id}-{index}" for index in range(count)]
        self.members += [Member(name, 0, name, job_id, "", 1, 1000, 0, (), job_id=job_id) for name in names]

    def stop_job(self, job_id, report):
        self.reports[job_id] = report
        self.members = [member for member in self.members if member.job_id != job_id]

    def advance_clock(self, seconds):
        for _ in range(10):
            self.now += seconds / 10
            for job_id, report in self.reports.items():
                if report.is_suspended:
                    self.start_times[job_id] += seconds / 10
            self.controller._run_step()
            self.wait_for_commands([])

    def get_member_job_ids(self):
        return {member.job_id for member in self.members}

    def get_remaining_seconds(self, job_id):
        (job,) = (job for job in self.controller._table.jobs if job.job_id == job_id)
        return job.get_remaining_seconds(self.now)


@pytest.fixture
def site(tmp_path, monkeypatch):
    yield (site := Site(tmp_path, monkeypatch))
    site.release_commands()


def test_jobs_are_replaced_while_the_listing_hangs(site):
    site.can_list.clear()
    site.advance_clock(0.8 * WALLTIME)
    for job_id in "34":
        site.start_job(job_id)
    site.advance_clock(10)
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


@pytest.mark.parametrize(("holder_job_ids", "expected_ids"), [("12", ["1"]), ("1", [])])
def test_job_of_several_nodes_is_cancelled_unless_it_has_only_copies(
    tmp_path, monkeypatch, holder_job_ids, expected_ids
):
    site = Site(tmp_path, monkeypatch, node_count=2)
    site.reason, site.holder_job_ids = "Resources", holder_job_ids
    site.advance_clock(0.8 * WALLTIME)
    site.advance_clock(0.19 * WALLTIME)
    assert site.cancelled_ids == expected_ids


def test_second_job_is_cancelled_only_when_the_replacement_has_its_blocks(site):
    site.reason = "Resources"
    site.advance_clock(WALLTIME - MARGIN + 10)
    site.advance_clock(10)
    site.has_incomplete_copies = True
    site.start_job("3")
    site.advance_clock(100)
    assert site.cancelled_ids == ["1"]
    site.has_incomplete_copies = False
    site.advance_clock(10)
    assert site.cancelled_ids == ["1", "2"]


@pytest.mark.parametrize("report", [SUSPENDED, RUNNING])
def test_absent_jobs_with_only_copies_are_not_cancelled(site, report):
    for job_id in "12":
        site.stop_job(job_id, report)
    site.advance_clock(100)
    site.has_incomplete_copies = True
    for job_id in "34":
        site.start_job(job_id)
    site.advance_clock(2000)
    assert not site.cancelled_ids


@pytest.mark.parametrize(("report", "expected_ids"), [(SUSPENDED, []), (RUNNING, ["1"])])
def test_absent_job_without_only_copies_is_cancelled_unless_it_is_suspended(site, report, expected_ids):
    site.stop_job("1", report)
    site.advance_clock(100)
    site.start_job("3")
    site.advance_clock(1000)
    assert site.cancelled_ids == expected_ids


@pytest.mark.parametrize("can_list", [True, False])
def test_suspension_postpones_the_end_of_a_job(site, can_list):
    site.advance_clock(100)
    site.can_list.set() if can_list else site.can_list.clear()
    site.stop_job("1", SUSPENDED)
    site.advance_clock(1000)
    site.resume_job("1")
    site.release_commands()
    site.wait_for_commands([])
    site.advance_clock(100)
    assert site.get_remaining_seconds("1") == pytest.approx(WALLTIME - 200, abs=2)


def test_stale_elapsed_time_does_not_postpone_the_end_of_a_job(site):
    site.start_times["1"] += 100
    site.advance_clock(200)
    assert site.get_remaining_seconds("1") == pytest.approx(WALLTIME - 200, abs=2)


def test_changed_time_limit_is_followed(site):
    site.reports["1"] = RUNNING._replace(walltime=2 * WALLTIME)
    site.advance_clock(100)
    assert site.get_remaining_seconds("1") == pytest.approx(2 * WALLTIME - 100, abs=2)


@pytest.mark.parametrize("can_list", [True, False])
def test_dead_job_is_replaced_although_its_final_state_is_unknown(site, can_list):
    site.can_list.set() if can_list else site.can_list.clear()
    site.stop_job("1", JobReport(Phase.LEAVING, "COMPLETING"))
    site.advance_clock(10)
    assert site.controller._table.count_awaited_nodes(Phase.FAILING) == 1
    site.advance_clock(60)
    assert site.reports["3"].phase == Phase.QUEUED


@pytest.mark.parametrize("is_running", [False, True])
def test_lone_job_of_a_lowered_target_has_a_node_for_each_copy(tmp_path, monkeypatch, is_running):
    site = Site(tmp_path, monkeypatch, job_count=0)
    site.controller.scale_jobs(4)
    if is_running:
        site.start_job("1")
        site.advance_clock(1)
    site.controller.scale_jobs(1)
    site.start_job("5")
    site.advance_clock(10)
    assert [member.job_id for member in site.members] == ["5", "5"]
    assert site.drained_ids == ["1"] * is_running


def test_overdue_jobs_do_not_wait_for_an_earlier_drain(tmp_path, monkeypatch):
    site = Site(tmp_path, monkeypatch, job_count=3)
    site.can_drain.clear()
    site.controller.scale_jobs(2)
    site.advance_clock(0.8 * WALLTIME)
    for job_id in "45":
        site.start_job(job_id)
    site.advance_clock(0.2 * WALLTIME - MARGIN + 20)
    site.release_commands()
    assert site.drained_ids == ["1", "2", "3"]


def test_job_that_starts_without_one_of_its_nodes_is_drained(tmp_path, monkeypatch):
    site = Site(tmp_path, monkeypatch, node_count=2)
    site.controller.scale_jobs(3)
    site.start_job("3", node_count=1)
    site.advance_clock(700)
    site.start_job("4")
    site.advance_clock(10)
    assert (site.drained_ids, site.cancelled_ids) == (["3"], [])


@pytest.mark.parametrize("event_name", ["can_submit", "can_cancel"])
def test_hanging_command_delays_no_drain(site, event_name):
    site.advance_clock(0.8 * WALLTIME)
    site.controller.scale_jobs(3)
    getattr(site, event_name).clear()
    site.controller._table.target_job_count = 4 if event_name == "can_submit" else 2
    site.advance_clock(10)
    assert site.hanging_count == 1
    for job_id in "34":
        site.start_job(job_id)
    site.advance_clock(0.2 * WALLTIME - MARGIN)
    assert site.drained_ids == ["1", "2"]


def test_queued_job_whose_submission_timed_out_is_cancelled_at_close(site):
    site.is_answer_lost = True
    with pytest.raises(ClusterError, match="timed out"):
        site.controller.scale_jobs(3)
    site.controller.close()
    assert site.cancelled_ids == ["1", "2", "3"]


def test_job_that_is_requeued_after_its_drain_is_cancelled(tmp_path, monkeypatch):
    site = Site(tmp_path, monkeypatch, job_count=3)
    site.controller.scale_jobs(2)
    site.controller._run_step()
    site.wait_for_commands([])
    site.stop_job("1", JobReport(Phase.QUEUED, "PENDING", "BeginTime"))
    site.advance_clock(100)
    assert site.cancelled_ids == ["1"]


def test_new_controller_continues_a_drain_and_adapts(site):
    site.controller.adapt_jobs(2, 2, 10, 60)
    site.advance_clock(0.8 * WALLTIME)
    site.can_drain.clear()
    for job_id in "34":
        site.start_job(job_id)
    site.advance_clock(10)
    site.restart_controller()
    site.advance_clock(10)
    assert site.drained_ids == ["1", "2"] * 2
    site.release_commands()
    site.advance_clock(10)
    table = site.controller._table
    assert (table.target_job_count, table.adaptive_limits) == (2, (2, 2, 10, 60))
    assert (site.get_member_job_ids(), len(site.reports), site.cancelled_ids) == ({"3", "4"}, 4, [])


def test_new_controller_finds_the_job_of_an_unanswered_submission(site):
    site.can_submit.clear()
    site.controller._table.target_job_count = 3
    site.advance_clock(1)
    site.restart_controller()
    site.release_commands()
    site.advance_clock(10)
    assert [job.job_id for job in site.controller._table.jobs] == list(site.reports) == ["1", "2", "3"]


def test_replacements_are_tried_for_as_long_as_the_expiring_jobs_run(site):
    def get_queued_ids():
        return [job_id for job_id, report in site.reports.items() if report.phase == Phase.QUEUED]

    site.advance_clock(0.76 * WALLTIME)
    for _ in range(30):  # For 5 minutes, each new job fails at its start.
        for job_id in get_queued_ids():
            site.stop_job(job_id, FAILED)
        site.advance_clock(10)
    assert len(site.reports) <= 2 + 6 + 2 * 5
    site.advance_clock(70)
    for job_id in (job_ids := get_queued_ids()):
        site.start_job(job_id)
    site.advance_clock(10)
    assert site.get_member_job_ids() == set(job_ids) and len(job_ids) == 2
