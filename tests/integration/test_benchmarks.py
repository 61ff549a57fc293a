"""Each benchmark runs at a small size on a cluster given by address, verifies itself and writes JSON."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
ONE_RUN = "--rounds 1 --warmups 0"
SMALL_JOB = f"--shape 24 25 31 --tile-shape 6 7 {ONE_RUN}"


@pytest.mark.long
@pytest.mark.parametrize(
    ("command", "key"),
    [
        (f"main_job T1 {SMALL_JOB} --cores 1", "seconds"),
        (f"main_job T1 {SMALL_JOB} --no-files", "seconds"),
        (f"checkpoints {SMALL_JOB}", "time_ratio"),
        (f"task_throughput --tiles 32 --steps 3 {ONE_RUN}", "tasks_per_second"),
        (f"small_launches --launches 3 --safe-launches 50 {ONE_RUN}", "latency_seconds"),
        (f"fault_latency --tiles 100 --faults 3 {ONE_RUN}", "latency_seconds"),
        (f"task_granularity --durations 8,64 --tiles-per-core 2 {ONE_RUN}", "curves"),
        ("sustained_throughput --tiles 32 --duration 0.2", "runs"),
        ("retire_tree --fan-outs 2 --duration 0.1 --rounds 1", "speedups"),
        ("node_loss --tiles 32 --duration 0.2", "gap_seconds"),
    ],
)
def test_benchmark_writes_a_report(shared_cluster, command, key):
    arguments = ["-m", *f"benchmarks.{command}".split(), "--address", shared_cluster.address]
    process = subprocess.run([sys.executable, *arguments], cwd=REPOSITORY, capture_output=True, text=True)
    assert process.returncode == 0, process.stderr
    report = json.loads(process.stdout)
    assert report["benchmark"].split()[0] == command.split()[0]
    assert report[key]


@pytest.mark.long
def test_recovery_benchmark_kills_a_node_of_its_own_cluster():
    command = "-m benchmarks.job_recovery M2 --shape 24 70 120 --nodes 3 --runs 1"
    process = subprocess.run(
        [sys.executable, *command.split()], cwd=REPOSITORY, capture_output=True, text=True
    )
    assert process.returncode == 0, process.stderr
    assert json.loads(process.stdout)["disturbed"][0]["errors"]


@pytest.mark.long
def test_small_cluster_benchmark_verifies_both_versions():
    command = "-m benchmarks.small_cluster --shape 24 25 31 --tile-shape 6 7 --capacity 8000"
    command += f" --systems reorder {ONE_RUN}"
    process = subprocess.run(
        [sys.executable, *command.split()], cwd=REPOSITORY, capture_output=True, text=True
    )
    assert process.returncode == 0, process.stderr
    runs = json.loads(process.stdout)["runs"]
    assert runs["reorder 8000 array"][0]["errors"] and runs["reorder 8000 xarray"][0]["errors"]


@pytest.mark.long
def test_map_counts_benchmark_verifies_its_repairs():
    command = "-m benchmarks.map_counts --maps 200 --nodes 2 --analysis repair_with_neighbors"
    process = subprocess.run(
        [sys.executable, *command.split()], cwd=REPOSITORY, capture_output=True, text=True
    )
    assert process.returncode == 0, process.stderr
    assert json.loads(process.stdout)["analyses"]["repair_with_neighbors"]["runs"][0]["node_bytes"]
