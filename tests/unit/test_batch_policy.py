"""The decisions about batch jobs, the parsing of the schedulers' output, and the placement of copies."""

import subprocess
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from reorder.coordinator.shard_map import update_shard_map
from reorder.deploy.batch import policy, schedulers
from reorder.deploy.batch.job_script import JobTemplate
from reorder.deploy.batch.progress import LaunchProgress
from reorder.deploy.batch.schedulers import JobReport, PBSScheduler, SlurmScheduler
from reorder.deploy.batch.state import Job, JobTable, Phase
from reorder.driver.entry import EntryState
from reorder.errors import ClusterError
from reorder.protocol.cluster import Member
from reorder.protocol.tree import TASK_DIGEST_DTYPE

QSTAT_OUTPUT = """Job Id: 11.server
    Job_Name = reorder
    resources_used.walltime = 00:10:02
    job_state = R
    Resource_List.walltime = 48:00:00
    Variable_List = PBS_O_HOME=/home/a,
\tjob_state = F

Job Id: 12.server
    job_state = F
    comment = Job run at Mon Jan 04 on (n1:ncpus=1) and exceeded resource wal
\tltime
    Exit_status = -29
"""


def make_member(index, job_id, host="a"):
    return Member(f"node-{index}", 0, f"{host}:{index}", host, "", 1, 1000, 0, (), job_id=job_id)


def make_cluster(hosts, catalog_bytes=0, running_tasks=0):
    """Return the table and the status of one job per host, which all end at time 3600."""
    jobs = [Job(str(i), 1, 0, Phase.SERVING, start_time=0, walltime=3600) for i in range(len(hosts))]
    metrics = {"running_tasks": running_tasks, "memory_used_bytes": 1000}
    members = [
        SimpleNamespace(member=make_member(i, str(i), h), metrics=metrics) for i, h in enumerate(hosts)
    ]
    counts = {"replica_count": 2, "version_count": 1, "binding_count": 1, "cut_number": 0}
    return JobTable(jobs, len(jobs)), SimpleNamespace(members=members, catalog_bytes=catalog_bytes, **counts)


def set_outputs(monkeypatch, *outputs):
    """Return the list that receives the commands. Each output is (status, stdout, stderr)."""
    commands = []

    def run_command(arguments, script=""):
        commands.append(arguments)
        return subprocess.CompletedProcess(arguments, *outputs[len(commands) - 1])

    monkeypatch.setattr(schedulers, "run_command", run_command)
    return commands


@pytest.mark.parametrize("hosts", ["aaa", "aab"])
def test_copies_are_in_different_jobs_and_on_different_hosts(hosts):
    members = [make_member(index, str(index // 4), hosts[index // 4]) for index in range(12)]
    members_by_id = {member.node_id: member for member in members}
    for shard in update_shard_map([], members, set(members_by_id), 2, 8):
        first, second = map(members_by_id.get, shard.holders)
        assert first.job_id != second.job_id
        assert {first.host, second.host} == set(hosts)


@pytest.mark.parametrize(("hosts", "is_refused"), [("aabba", False), ("aaaba", True)])
def test_drain_counts_a_host_for_at_most_one_copy(hosts, is_refused):
    table, status = make_cluster(hosts, catalog_bytes=1500)
    assert (policy.find_drain_obstacle(status, table.jobs[-1:]) is not None) == is_refused


@pytest.mark.parametrize(("catalog_bytes", "expected_count"), [(0, 4), (2500, 2), (3500, 0)])
def test_overdue_jobs_leave_as_far_as_the_others_hold_the_data(catalog_bytes, expected_count):
    table, status = make_cluster("abcdefgh", catalog_bytes)
    assert len(policy.select_overdue_drain(table, status, table.jobs)) == expected_count


def test_jobs_that_end_close_together_are_replaced_together():
    table, _ = make_cluster("abc")
    table.jobs[1].start_time, table.jobs[2].start_time = 200, 1000
    assert policy.select_expiring_jobs(table, 0, start_delay=10, now=2600) == []
    assert policy.select_expiring_jobs(table, 0, start_delay=10, now=2800) == table.jobs[:2]
    assert policy.select_expiring_jobs(table, 0, start_delay=600, now=2600) == table.jobs[:2]


def test_adapt_does_not_cycle_under_a_periodic_load():
    """Each pause is longer than idle_timeout, but shorter than the wait for a new job."""
    adaptive, counts = policy.AdaptivePolicy(2, 8, interval=10, idle_timeout=30), [2]
    for now in range(2000):
        table, status = make_cluster("a" * counts[-1], running_tasks=now < 1000 and now % 100 < 30)
        if (count := adaptive.choose_job_count(table, status, start_delay=100, now=now)) != counts[-1]:
            counts.append(count)
    assert counts == [2, 4, 8, 2]


@pytest.mark.parametrize(
    ("text", "seconds"), [("90", 5400), ("1:30", 90), ("1:00:05", 3605), ("1-2", 93600), ("1-0:30", 88200)]
)
def test_slurm_walltime_formats(text, seconds):
    assert SlurmScheduler().parse_walltime(text) == seconds


def test_slurm_commands_follow_the_cluster_of_the_submission(monkeypatch):
    listing = "CLUSTER: other\n7|PENDING|0:00|UNLIMITED|ReqNodeNotAvail, Reserved for maintenance\n"
    commands = set_outputs(monkeypatch, (0, "site banner\n7;other\n", ""), (0, listing, ""))
    scheduler = SlurmScheduler()
    assert scheduler.list_jobs([scheduler.submit_job("")]) == {
        "7": JobReport(Phase.QUEUED, "PENDING", "ReqNodeNotAvail, Reserved for maintenance", 0, None)
    }
    assert "--clusters=other" in commands[1]


def test_later_jobs_go_to_the_slurm_cluster_of_the_first(monkeypatch):
    commands = set_outputs(monkeypatch, *[(0, f"{number};other\n", "") for number in (7, 8)])
    scheduler = SlurmScheduler()
    assert [scheduler.submit_job("#SBATCH --clusters=all") for _ in range(2)] == ["7", "8"]
    assert "--clusters=other" in commands[1]


@pytest.mark.parametrize("step", [1, -1])
def test_job_that_runs_in_another_cluster_of_a_federation_has_not_ended(monkeypatch, step):
    lines = ["67108871|REVOKED|0:00|1:00:00|None\n", "67108871|RUNNING|0:10|1:00:00|None\n"]
    commands = set_outputs(monkeypatch, (0, lines[0], ""), (0, "".join(lines[::step]), ""))
    reports = SlurmScheduler().list_jobs(["67108871"])
    assert reports == {"67108871": JobReport(Phase.STARTING, "RUNNING", "", 10, 3600)}
    assert "--sibling" in commands[1]


def test_job_that_completes_after_the_signal_of_its_preemption_has_failed(monkeypatch):
    listing = "".join(f"{number}|COMPLETED|0:10|1:00:00|None\n" for number in (1, 2))
    set_outputs(monkeypatch, (0, listing, ""), (0, "1        2027-01-10T14:15:04 \n2        N/A \n", ""))
    reports = SlurmScheduler().list_jobs(["1", "2"])
    assert (reports["1"].has_failed, reports["2"].has_failed) == (True, False)


def test_pbs_job_is_followed_to_the_server_to_which_it_has_moved(monkeypatch):
    history = "".join(f"Job Id: {number}.server\n    job_state = M\n\n" for number in (1, 2))
    moved_output = (35, "Job Id: 1.server\n    job_state = R\n", "qstat: 2.server Job has finished\n")
    commands = set_outputs(monkeypatch, (0, history, ""), moved_output)
    reports = PBSScheduler().list_jobs(["1.server", "2.server"])
    assert {key: report.phase for key, report in reports.items()} == {"1": Phase.STARTING}
    assert commands[1] == ["qstat", "-f", "1.server", "2.server"]


def test_qstat_output_is_parsed_despite_a_forgotten_job(monkeypatch):
    set_outputs(monkeypatch, (153, QSTAT_OUTPUT, "qstat: Unknown Job Id 10.server\n"))
    reports = PBSScheduler().list_jobs(["10.server", "11.server", "12.server"])
    assert reports.keys() == {"11", "12"}
    assert reports["11"] == JobReport(Phase.STARTING, "running", "", 602, 48 * 3600)
    assert reports["12"].has_failed
    assert reports["12"].reason.endswith("exceeded resource walltime, Exit_status=-29")


@pytest.mark.parametrize(
    ("comment", "exit_status", "has_failed"),
    [
        ("Job run at Mon Jan 04 on (n1:ncpus=1) and terminated by Scheduler@server", 0, True),
        ("Job run at Mon Jan 04 on (n1:ncpus=1) and terminated by Scheduler@server", 271, True),
        ("Job run at Mon Jan 04 on (n1:ncpus=1) and terminated by user@login", 271, False),
        ("Job run at Mon Jan 04 on (n1:ncpus=1) and terminated by user@login", 137, False),
        ("Job run at Mon Jan 04 on (n1:ncpus=1) and failed", 265, True),
        ("Not Running: Can't preempt enough work to run job and terminated", 0, False),
    ],
)
def test_pbs_preemption_is_a_failure_and_qdel_is_not(monkeypatch, comment, exit_status, has_failed):
    output = f"Job Id: 1.server\n    job_state = F\n    comment = {comment}\n"
    set_outputs(monkeypatch, (0, f"{output}    Exit_status = {exit_status}\n", ""))
    assert PBSScheduler().list_jobs(["1.server"])["1"].has_failed == has_failed


def test_qstat_works_without_history_and_reports_an_unreachable_server(monkeypatch):
    commands = set_outputs(
        monkeypatch,
        (1, "", "qstat: PBS is not configured to maintain job history\n"),
        (2, "", "qstat: cannot connect to server\n"),
    )
    with pytest.raises(ClusterError, match="cannot connect to server"):
        PBSScheduler().list_jobs(["11"])
    assert commands == [["qstat", "-f", "-x", "11"], ["qstat", "-f", "11"]]


def test_directives_take_precedence_over_the_variables_of_sbatch(monkeypatch):
    for name in ("ACCOUNT", "PARTITION", "QOS", "WAIT"):
        monkeypatch.setenv(f"SBATCH_{name}", "site")
    command = ["sh", "-c", "echo $SBATCH_ACCOUNT,$SBATCH_PARTITION,$SBATCH_QOS,$SBATCH_WAIT"]
    assert schedulers.run_command(command, "#SBATCH -A ab1234\n#SBATCH --qos=debug\n").stdout == ",site,,\n"


@pytest.mark.parametrize(("node_command", "expected_status"), [("exit 3", 3), ("kill $PPID; sleep 0.1", 0)])
def test_script_with_an_epilogue_waits_for_the_nodes_and_has_their_status(node_command, expected_status):
    request = schedulers.JobRequest("name", None, None, 1, 1 << 30, 60, Path("logs"))
    python_command = ["sh", "-c", node_command]
    template = JobTemplate(SlurmScheduler(), request, 1, "", [], [], [], ["echo end"], python_command, [])
    result = schedulers.run_command(["bash"], template.render_script(1))
    assert (result.returncode, result.stdout) == (expected_status, "end\n")


def test_progress_is_a_task_that_has_finished_in_no_earlier_epoch():
    progress = LaunchProgress()

    def check_dispatch(tiles, position=5, detached_count=0):
        digests = bytearray(np.array([(0, tile, 1) for tile in tiles], TASK_DIGEST_DTYPE).tobytes())
        fields = {
            "position": position,
            "task_digests": digests,
            "origin": True,
            "state": EntryState.DISPATCHED,
        }
        return progress.check_entries(
            [SimpleNamespace(summary=SimpleNamespace(tile_count=len(tiles)), **fields)], detached_count
        )

    assert check_dispatch([]) and check_dispatch([0, 1, 2, 3])
    assert not check_dispatch([]) and not check_dispatch([1, 2])
    assert check_dispatch([4])
    assert check_dispatch([], detached_count=1) and not check_dispatch([], detached_count=1)
    assert not check_dispatch([9], position=4) and not check_dispatch([4, 0])
    assert check_dispatch([], position=6) and progress.check_entries([])


@pytest.mark.parametrize(
    ("attributes", "expected_phase"),
    [("job_state = M\n    substate = 92", Phase.ENDED), ("job_state = Z", Phase.STARTING)],
)
def test_pbs_job_ends_on_another_server_and_runs_in_an_unknown_state(monkeypatch, attributes, expected_phase):
    set_outputs(monkeypatch, (0, f"Job Id: 1.server\n    {attributes}\n", ""))
    assert PBSScheduler().list_jobs(["1.server"])["1"].phase == expected_phase


def test_jobs_are_found_by_their_token(monkeypatch):
    attributes = "Job Id: {}.server\n    Variable_List = PBS_O_HOME=/a,REORDER_CLU\n\tSTER={},A=b\n\n"
    qstat_output = attributes.format(1, "token-2") + attributes.format(2, "token")
    outputs = ["1|token-2\n2|token\n3|(null)\n", "1.server\n2.server\n", qstat_output]
    set_outputs(monkeypatch, *((0, text, "") for text in outputs))
    assert SlurmScheduler().find_jobs("token") == ["2"]
    assert PBSScheduler().find_jobs("token") == ["2.server"]


def test_pbs_log_is_private_and_other_files_are_not(tmp_path):
    request = schedulers.JobRequest("name", None, None, 1, 1 << 30, 60, tmp_path)
    template = JobTemplate(PBSScheduler(), request, 1, "", [], [], [], [], ["sh", "-c", "umask"], [])
    schedulers.run_command(["bash"], f"umask 022; PBS_JOBID=7.server\n{template.render_script(1)}")
    path = tmp_path / "reorder-7.out"
    assert (path.stat().st_mode & 0o777, path.read_text()) == (0o600, "0022\n")
