"""Stand-ins for the commands of Slurm and PBS, which run each job's script as a local process group.

Run as a program, the first argument is the command's name. The state is one JSON file per job in the
directory $STUB_SCHEDULER_DIRECTORY. This file imports only the standard library, so that it starts quickly.
"""

import json
import os
import re
import shlex
import signal
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path

COMMAND_NAMES = ("sbatch", "squeue", "scancel", "qsub", "qstat", "qdel")
PBS_SUFFIX = ".server.example"
PBS_EXIT_STATUSES = {"CANCELLED": 271, "TIMEOUT": -29, "FAILED": 1, "COMPLETED": 0}


class StubScheduler:
    def __init__(self, directory):
        self.directory = Path(directory)

    def install_commands(self, monkeypatch):
        (self.directory / "bin").mkdir(parents=True)
        for name in COMMAND_NAMES:
            path = self.directory / "bin" / name
            path.write_text(f'#!/bin/sh\nexec {shlex.join([sys.executable, "-IS", __file__, name])} "$@"\n')
            path.chmod(0o755)
        monkeypatch.setenv("PATH", f"{self.directory / 'bin'}:{os.environ['PATH']}")
        monkeypatch.setenv("STUB_SCHEDULER_DIRECTORY", str(self.directory))
        self.configure()

    def configure(self, max_running_count=100, rejection="", overtime=0, reason="Resources"):
        """A job is killed overtime seconds after its wall time. Use that with check_run_times."""
        settings = {"max_running_count": max_running_count, "rejection": rejection, "overtime": overtime}
        self._write("settings", settings | {"reason": reason})

    def get_jobs(self):
        """Return the jobs by number, in order of submission."""
        numbers = sorted(int(path.stem) for path in self.directory.glob("[0-9]*.json"))
        return {number: self._read(number) for number in numbers}

    def get_states(self):
        return [job["state"] for job in self.get_jobs().values()]

    def get_run_times(self):
        """Return the seconds for which each job ran, or None if it has not run or not ended."""
        return [job.get("run_time") for job in self.get_jobs().values()]

    def count_active_jobs(self):
        return sum(state in ("PENDING", "RUNNING") for state in self.get_states())

    def end_jobs(self, numbers, state="CANCELLED", signal_number=signal.SIGTERM):
        for number in numbers:
            self._write(f"end-{number}", [state, signal_number])

    def report_walltime(self, numbers, seconds):
        """Change the limit that the listings show for running jobs. It is not enforced."""
        for number in numbers:
            self._write(number, self._read(number) | {"walltime": seconds})

    def signal_jobs(self, numbers, signal_number):
        for number in numbers:
            self._signal_job(self._read(number)["pid"], signal_number)

    def submit_job(self, script):
        if rejection := self._read("settings")["rejection"]:
            sys.exit(rejection)
        number = len(self.get_jobs()) + 1
        hours, minutes, seconds = map(int, re.search(r"(?:-t |walltime=)(\d+):(\d+):(\d+)", script).groups())
        (self.directory / f"{number}.sh").write_text(script)
        self._write(number, {"state": "PENDING", "walltime": 3600 * hours + 60 * minutes + seconds})
        streams = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.DEVNULL)
        subprocess.Popen(
            [sys.executable, "-IS", __file__, "run", str(number)], start_new_session=True, **streams
        )
        return number

    def run_job(self, number):
        job, path = self._read(number), self.directory / f"{number}.sh"
        end_path = self.directory / f"end-{number}.json"
        while not (end_path.exists() or self._can_start(number)):
            time.sleep(0.05)
        if not end_path.exists():
            match = re.search(r"^#SBATCH -o (.*)", path.read_text(), re.MULTILINE)
            pattern = shlex.split(match[1])[0] if match else os.devnull
            log_path = re.sub("%(.)", lambda field: str(number) if field[1] == "j" else field[1], pattern)
            variables = {"SLURM_JOB_ID": str(number), "PBS_JOBID": f"{number}{PBS_SUFFIX}"}
            with open(log_path, "w") as log:
                process = subprocess.Popen(["bash", path], stdout=log, stderr=log, env=os.environ | variables)
            self._write(
                number, job := job | {"state": "RUNNING", "start_time": time.time(), "pid": process.pid}
            )
            while process.poll() is None and not end_path.exists():
                time.sleep(0.05)
                if time.time() > job["start_time"] + job["walltime"] + self._read("settings")["overtime"]:
                    self.end_jobs([number], "TIMEOUT", signal.SIGKILL)
            if process.poll() is None:
                self._signal_job(process.pid, self._read(f"end-{number}")[1])
            state = "FAILED" if process.wait() else "COMPLETED"
            job["run_time"] = time.time() - job["start_time"]
        self._write(number, job | {"state": self._read(f"end-{number}")[0] if end_path.exists() else state})

    def _signal_job(self, script_pid, signal_number):
        """Signal the script and its descendants, as a scheduler does."""
        pids = [script_pid]
        for pid in pids:
            with suppress(OSError):
                pids += map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def _can_start(self, number):
        older_jobs = [job for other, job in self.get_jobs().items() if other < number]
        active_count = sum(job["state"] in ("PENDING", "RUNNING") for job in older_jobs)
        return active_count < self._read("settings")["max_running_count"]

    def _read(self, name):
        return json.loads((self.directory / f"{name}.json").read_text())

    def _write(self, name, value):
        path = self.directory / f"{name}.{os.getpid()}.new"
        path.write_text(json.dumps(value))
        path.replace(self.directory / f"{name}.json")


@contextmanager
def install_stub_scheduler(directory, monkeypatch):
    """directory also becomes the home and temporary directory. The end of the block kills every job."""
    scheduler = StubScheduler(directory / "scheduler")
    scheduler.install_commands(monkeypatch)
    monkeypatch.setenv("HOME", str(directory))
    monkeypatch.setenv("TMPDIR", str(directory))
    yield scheduler
    scheduler.end_jobs(scheduler.get_jobs(), signal_number=signal.SIGKILL)
    deadline = time.monotonic() + 60
    while scheduler.count_active_jobs():
        assert time.monotonic() < deadline, scheduler.get_states()
        time.sleep(0.05)


def get_max_startup_time(cluster):
    """Return the most seconds that a job has run before its nodes joined."""
    return max(job.join_time - job.start_time for job in cluster.get_jobs() if job.join_time)


def check_run_times(run_times, walltime, startup_time):
    """Jobs must end within walltime, plus the part of startup_time that exceeds half of the drain margin.

    The margin of a wall time in a test is a few seconds, which a node's startup on a loaded host can exceed.
    """
    assert max(run_times) <= walltime + max(0, startup_time - walltime / 12), (run_times, startup_time)


def format_clock(seconds):
    return time.strftime("%H:%M:%S", time.gmtime(seconds))


def print_pbs_job(number, job):
    state = {"PENDING": "Q", "RUNNING": "R"}.get(job["state"], "F")
    print(f"Job Id: {number}.server\n    Job_Name = reorder\n    job_state = {state}")
    print(f"    Resource_List.walltime = {format_clock(job['walltime'])}")
    if state == "Q":
        print("    comment = Not Running: Insufficient amount of reso\n\turce: ncpus")
    elif state == "F":
        print(f"    Exit_status = {PBS_EXIT_STATUSES[job['state']]}")
    print()


def run_command(name, *arguments):
    scheduler = StubScheduler(os.environ["STUB_SCHEDULER_DIRECTORY"])
    numbers = [int(argument.partition(".")[0]) for argument in arguments if not argument.startswith("-")]
    if name == "run":
        scheduler.run_job(*numbers)
    elif name in ("sbatch", "qsub"):
        print(f"{scheduler.submit_job(sys.stdin.read())}{PBS_SUFFIX * (name == 'qsub')}")
    elif name in ("scancel", "qdel"):
        scheduler.end_jobs(numbers)
    elif name == "qstat":
        for number in numbers:
            print_pbs_job(number, scheduler.get_jobs()[number])
    else:
        for number, job in scheduler.get_jobs().items():
            elapsed = format_clock(time.time() - job.get("start_time", time.time()))
            reason = scheduler._read("settings")["reason"] if job["state"] == "PENDING" else "None"
            print(f"{number}|{job['state']}|{elapsed}|{format_clock(job['walltime'])}|{reason}")


if __name__ == "__main__":
    run_command(*sys.argv[1:])
