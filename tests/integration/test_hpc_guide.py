"""The code of docs/guide/hpc.md in a Jupyter kernel, on real Slurm, whose wall time ends the model's loop."""

import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from math import ceil
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from jupyter_client.manager import start_new_kernel

from reorder.deploy.batch.schedulers import parse_clock
from tests.slurm_support import ROOT_DIRECTORY, run_cell, run_with_slurm, start_slurm
from tests.support import wait_until

MODEL = """
import os, time

def simulate_year(soil, rain):
    if (rain < 0).any():
        raise ValueError("negative rain")
    time.sleep(3 * os.path.exists({marker!r}))
    return soil + rain
"""
RECORD_YEARS = """
import os, time
published_years, publish = [], client.publish

def publish_and_record(name, value):
    publish(name, value)
    published_years.append(year := value.attrs["year"])
    open(f"published-{year}", "w").close()
    while year == 2028 and not os.path.exists("jobs-ended"):
        time.sleep(0.1)

client.publish = publish_and_record
"""
MIN_REMAINING_SECONDS = 25


def write_inputs():
    """Return the expected result."""
    times = np.arange("2000", "2030", dtype="datetime64[Y]").astype("datetime64[ns]")
    values = np.random.default_rng(0).integers(0, 9, (30, 8, 3)).astype(float)
    values[0, 5, 1] = -999
    dataset = xr.Dataset({"pr": (("time", "lat", "lon"), values)}, {"time": times})
    Path("data").mkdir()
    for start in (0, 15):
        dataset.isel(time=slice(start, start + 15)).to_netcdf(f"data/pr_{2000 + start}.nc")
    Path("soil_model.py").write_text(MODEL.format(marker=str(Path("slow").absolute())))
    return values.clip(0).sum(0)


def list_running_jobs(time_format):
    """Return the seconds of a field of squeue, by job id."""
    command = ["squeue", "--noheader", "--states=running", f"--format=%i {time_format}"]
    rows = map(str.split, subprocess.check_output(command, text=True).splitlines())
    return {job_id: parse_clock(clock) for job_id, clock in rows}


def enforce_wall_time():
    """Lower the limit once the loop runs, so that the set-up may take any time. Kill the jobs at it."""
    wait_until(Path("published-2001").exists, timeout=200)
    elapsed_seconds = list_running_jobs("%M")
    # The controller lists the jobs after at most a quarter of their age.
    minutes = ceil((1.25 * max(elapsed_seconds.values()) + MIN_REMAINING_SECONDS) / 60)
    for job_id in elapsed_seconds:
        subprocess.run(["scontrol", "update", f"JobId={job_id}", f"TimeLimit={minutes}"], check=True)
    while remaining_seconds := list_running_jobs("%L"):  # Slurm would end them up to 30 s late.
        if job_ids := [job_id for job_id, seconds in remaining_seconds.items() if not seconds]:
            subprocess.run(["scancel", "--signal=KILL", *job_ids], check=False)
        time.sleep(0.2)
    Path("jobs-ended").touch()


def run_notebook(directory):
    start_slurm(directory)
    expected = write_inputs()
    guide = (ROOT_DIRECTORY / "docs/guide/hpc.md").read_text()
    submit, open_files, catch_error, run, resume, finish = re.findall(r"```py\n(.*?)```", guide, re.DOTALL)
    _, client = start_new_kernel()
    run_cell(client, submit)
    subprocess.run(["scontrol", "update", "PartitionName=all", "State=DOWN"], check=True)
    for cell in (open_files, catch_error, "assert len(client.get_faults()) == 1", RECORD_YEARS):
        run_cell(client, cell)
    Path("slow").touch()
    enforcement = ThreadPoolExecutor().submit(enforce_wall_time)
    reply = run_cell(client, run, "error")
    assert Path("published-2001").exists(), reply["evalue"]
    enforcement.result()
    if "wall time is near" in reply["evalue"]:  # A loaded machine can delay one step by that long.
        reply = run_cell(client, "float(soil.sum())", "error")
    assert "The latest checkpoint is number" in "".join(reply["traceback"]), reply["evalue"]
    Path("slow").unlink()
    subprocess.run(["scontrol", "update", "PartitionName=all", "State=UP"], check=True)
    run_cell(client, resume)
    run_cell(client, "assert 2000 < published_years[-1] <= soil.attrs['year'] < 2029, published_years")
    run_cell(client, "assert client.get_stats()['bytes_read'] == 0")
    run_cell(client, finish)
    with xr.open_dataarray("soil_2029.nc") as result:
        np.testing.assert_array_equal(result, expected)
    print("\nThe result is correct.")


@pytest.mark.long
@pytest.mark.timeout(600)
def test_run_resumes_on_fewer_nodes_after_the_wall_time(tmp_path):
    output = run_with_slurm("tests.integration.test_hpc_guide", tmp_path, directory=tmp_path, timeout=580)
    assert "The result is correct." in output


if __name__ == "__main__":
    run_notebook(sys.argv[1])
