"""The jobs end at each point of a publish, or with the program. The next cluster has the published value."""

import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import reorder as ro
from tests.batch_support import install_stub_scheduler
from tests.slurm_support import ROOT_DIRECTORY
from tests.support import wait_until

JOB_NUMBERS = (1, 2)


@pytest.fixture
def scheduler(tmp_path, monkeypatch):
    with install_stub_scheduler(tmp_path, monkeypatch) as scheduler:
        yield scheduler


def read_resumed_step(url):
    with (
        ro.LocalCluster(1, "256MiB", executors_per_node=1, checkpoint=url) as cluster,
        ro.connect(cluster) as client,
    ):
        return int(client.get_published("step")[0])


@pytest.mark.long
@pytest.mark.parametrize("end_point", ["before the commit", "before the write", "in the write", "after it"])
def test_wall_time_keeps_the_acknowledged_value_and_close_succeeds(
    scheduler, tmp_path, monkeypatch, end_point
):
    def end_jobs():
        scheduler.end_jobs(JOB_NUMBERS, "TIMEOUT", signal.SIGKILL)
        wait_until(lambda: not client.session.channel.view.members, timeout=60)

    def end_jobs_after_eviction():
        wait_until(lambda: len(client.session.channel.view.members) < 2, timeout=60)
        end_jobs()

    def commit_and_end_jobs(*arguments, **options):
        if end_point == "before the commit":
            end_jobs()
        commit_publication(*arguments, **options)
        if end_point == "before the write":
            end_jobs()
        elif end_point == "in the write":  # The client takes the stopped nodes for members at first.
            scheduler.signal_jobs(JOB_NUMBERS, signal.SIGSTOP)
            executor.submit(end_jobs_after_eviction)

    url = tmp_path / "checkpoints"
    with (
        ro.SlurmCluster(2, cores=1, memory="512MiB", interface="lo", checkpoint=url) as cluster,
        ro.connect(cluster) as client,
        ThreadPoolExecutor() as executor,
    ):
        steps = [ro.full(1 << 18, step, chunks=1 << 16).persist() for step in range(3)]
        client.publish("step", steps[0])
        scheduler.configure(max_running_count=0, reason="PartitionDown")
        scheduler.report_walltime(JOB_NUMBERS, 1)
        wait_until(lambda: cluster.get_jobs()[0].get_remaining_seconds(time.time()) < 0, timeout=60)
        client.publish("step", steps[1])
        commit_publication = client.session.publish
        monkeypatch.setattr(client.session, "publish", commit_and_end_jobs)
        if end_point == "after it":
            client.publish("step", steps[2])
            end_jobs()
        else:
            with pytest.raises(ro.NodeLostError):
                client.publish("step", steps[2])
        cluster.close()
    assert read_resumed_step(url) == (2 if end_point == "after it" else 1)


@pytest.mark.long
@pytest.mark.parametrize("killed_launcher_count", [0, 1])
def test_jobs_of_a_killed_program_outlast_its_last_checkpoint(scheduler, tmp_path, killed_launcher_count):
    """A killed launcher takes only its own coordinator along."""
    source = f"""
import os, reorder as ro
from tests.support import wait_until
cluster = ro.SlurmCluster(2, cores=1, memory="512MiB", interface="lo", checkpoint={str(tmp_path / "store")!r})
client = ro.connect(cluster)
steps = [ro.full(1 << 18, step, chunks=1 << 16).persist() for step in range(3)]
client.publish("step", steps[0])
if {killed_launcher_count}:
    os.kill(cluster._launcher.pid, 9)
    wait_until(lambda: not cluster.get_status(60).replicas[0].is_reachable)
for step in steps[1:]:
    client.publish("step", step)
os.kill(os.getpid(), 9)
"""
    assert subprocess.run([sys.executable, "-c", source], cwd=ROOT_DIRECTORY).returncode == -signal.SIGKILL
    wait_until(lambda: not scheduler.count_active_jobs(), timeout=120)
    assert scheduler.get_states() == ["CANCELLED"] * 2
    assert read_resumed_step(tmp_path / "store") == 2
