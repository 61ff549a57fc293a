"""The code of docs/guide/hpc.md in a Jupyter kernel, on real Slurm, with a wall time of one minute."""

import re
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from jupyter_client.manager import start_new_kernel

from reorder.deploy.batch.schedulers import parse_clock
from tests.slurm_support import ROOT_DIRECTORY, run_with_slurm, start_slurm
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
published_years, publish = [], client.publish
client.publish = lambda name, value: (publish(name, value), published_years.append(value.attrs["year"]))
"""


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


def enforce_wall_time():
    """Slurm does that up to 30 s late."""

    def kill_expired_jobs():
        command = ["squeue", "--noheader", "--states=running", "--format=%i %L"]
        jobs = [line.split() for line in subprocess.check_output(command, text=True).splitlines()]
        if job_ids := [job_id for job_id, clock in jobs if not parse_clock(clock)]:
            subprocess.run(["scancel", "--signal=KILL", *job_ids], check=False)
        return not jobs

    wait_until(kill_expired_jobs, timeout=120)


def run_notebook(directory):
    start_slurm(directory)
    expected = write_inputs()
    guide = (ROOT_DIRECTORY / "docs/guide/hpc.md").read_text().replace("08:00:00", "00:01:00")
    submit, open_files, catch_error, run, resume, finish = re.findall(r"```py\n(.*?)```", guide, re.DOTALL)
    _, client = start_new_kernel()

    def run_cell(cell, expected_status="ok"):
        reply = client.execute_interactive(cell, timeout=150, stop_on_error=False)["content"]
        assert reply["status"] == expected_status, reply
        return reply

    run_cell(submit)
    subprocess.run(["scontrol", "update", "PartitionName=all", "State=DOWN"], check=True)
    (thread := threading.Thread(target=enforce_wall_time, daemon=True)).start()
    for cell in (open_files, catch_error, "assert len(client.get_faults()) == 1", RECORD_YEARS):
        run_cell(cell)
    Path("slow").touch()
    reply = run_cell(run, "error")
    if "wall time is near" in reply["evalue"]:  # A loaded machine can delay one step by that long.
        thread.join()
        reply = run_cell("float(soil.sum())", "error")
    assert "The latest checkpoint is number" in "".join(reply["traceback"]), reply
    thread.join()
    Path("slow").unlink()
    subprocess.run(["scontrol", "update", "PartitionName=all", "State=UP"], check=True)
    run_cell(resume)
    run_cell("assert 2000 < published_years[-1] <= soil.attrs['year'] < 2029, published_years")
    run_cell("assert client.get_stats()['bytes_read'] == 0")
    run_cell(finish)
    with xr.open_dataarray("soil_2029.nc") as result:
        np.testing.assert_array_equal(result, expected)
    print("\nThe result is correct.")


@pytest.mark.long
def test_run_resumes_on_fewer_nodes_after_the_wall_time(tmp_path):
    assert "The result is correct." in run_with_slurm(
        "tests.integration.test_hpc_guide", tmp_path, directory=tmp_path
    )


if __name__ == "__main__":
    run_notebook(sys.argv[1])
