"""What differs between batch schedulers: the directives of a job, and how to submit, list and cancel."""

import getpass
import os
import re
import shlex
import subprocess
from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import ClassVar, NamedTuple

from reorder.deploy.batch.job_states import PBS_STATES, SLURM_STATES, UNKNOWN_STATE
from reorder.deploy.batch.state import Phase, format_duration
from reorder.errors import ClusterError

COMMAND_TIMEOUT_SECONDS = 120.0
PRIVATE_UMASK = "0077"

_SBATCH_VARIABLES = {
    "SBATCH_ACCOUNT": "-A|--account",
    "SBATCH_CLUSTERS": "-M|--clusters",
    "SBATCH_CONSTRAINT": "-C|--constraint",
    "SBATCH_ERROR": "-o|--output",
    "SBATCH_JOB_NAME": "-J|--job-name",
    "SBATCH_MEM_PER_CPU": "--mem",
    "SBATCH_MEM_PER_NODE": "--mem",
    "SBATCH_OUTPUT": "-o|--output",
    "SBATCH_PARTITION": "-p|--partition",
    "SBATCH_QOS": "-q|--qos",
    "SBATCH_REQUEUE": "--no-requeue",
    "SBATCH_RESERVATION": "--reservation",
    "SBATCH_TIMELIMIT": "-t|--time",
    "SLURM_CLUSTERS": "-M|--clusters",
}
"""Variables that sbatch prefers to a script's directive, and the pattern of that directive."""
_IGNORED_VARIABLES = ("SQUEUE_", "SCANCEL_", "SBATCH_ARRAY_INX", "SBATCH_WAIT")
"""Prefixes. SQUEUE_PARTITION would hide jobs, and SCANCEL_INTERACTIVE or SBATCH_WAIT would block."""
_PBS_FINISHED_SUBSTATE = "92"
_PBS_TOKEN_VARIABLE = "REORDER_CLUSTER"
_PBS_DELETION_STATUSES = (128 + 15, 256 + 9, 256 + 15)
"""Exit statuses after the signals of qdel. They decide if the comment does not say how the job ended."""


class JobReport(NamedTuple):
    phase: Phase
    """QUEUED, STARTING for any job that runs or is suspended, LEAVING for one that is ending, or ENDED."""
    state: str
    reason: str = ""
    elapsed_seconds: float | None = None
    walltime: float | None = None
    has_failed: bool = False
    """The job has ended, and not because a user cancelled it or its nodes stopped on request."""
    is_suspended: bool = False


@dataclass(frozen=True)
class JobRequest:
    job_name: str
    queue: str | None
    account: str | None
    cores: int
    memory_bytes: int
    walltime: float
    log_directory: Path
    token: str = ""
    """Marks the jobs of one cluster. Their name is the user's choice, and other jobs may have it too."""


def get_job_key(job_id: str) -> str:
    """PBS appends the server's name, whose form differs between commands."""
    return job_id.partition(".")[0]


def parse_clock(text: str) -> float | None:
    """Convert [days-][[hours:]minutes:]seconds to seconds. Return None for a word such as UNLIMITED."""
    if (match := re.fullmatch(r"(?:(\d+)-)?(?:(?:(\d+):)?(\d+):)?(\d+)", text.strip())) is None:
        return None
    return sum(int(part or 0) * unit for part, unit in zip(match.groups(), (86400, 3600, 60, 1), strict=True))


def quote_value(value: object, parameter: str) -> str:
    """The parsers of directives know quotes as a shell does, but treat a backslash differently."""
    if not str(value).isprintable() or "\\" in str(value):
        raise ValueError(f"{parameter}={str(value)!r} must not contain a control character or a backslash")
    return shlex.quote(str(value))


def read_umask() -> str:
    """os.umask would change it for the other threads."""
    return Path("/proc/self/status").read_text().partition("Umask:")[2].split()[0]


def run_command(arguments: Sequence[str], script: str = "") -> subprocess.CompletedProcess[str]:
    environment = {k: v for k, v in os.environ.items() if not k.startswith(_IGNORED_VARIABLES)}
    environment["SLURM_UMASK"] = PRIVATE_UMASK  # Slurm creates the job's log with it.
    for name, pattern in _SBATCH_VARIABLES.items():
        if re.search(rf"^#SBATCH\s(.*\s)?({pattern})", script, re.MULTILINE):
            environment.pop(name, None)
    try:
        return subprocess.run(
            arguments,
            input=script,
            capture_output=True,
            text=True,
            errors="replace",
            env=environment,
            timeout=COMMAND_TIMEOUT_SECONDS,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise ClusterError(f"cannot run {arguments[0]}: {error}") from None


def get_output(result: subprocess.CompletedProcess[str]) -> str:
    if result.returncode:
        message = (result.stderr or result.stdout).strip()
        raise ClusterError(f"{result.args[0]} exited with status {result.returncode}: {message}")
    return result.stdout


class Scheduler(ABC):
    """Each command raises ClusterError with the scheduler's own message."""

    directive_prefix: ClassVar[str]
    job_id_variable: ClassVar[str]
    cluster_name: str = ""
    """The Slurm cluster that sbatch has named, after a directive such as --clusters.

    Later jobs go there too, because an id means another job in another cluster.
    """

    @abstractmethod
    def parse_walltime(self, text: str) -> float | None: ...

    @abstractmethod
    def make_directives(self, request: JobRequest) -> list[str]: ...

    @abstractmethod
    def make_preamble(self, request: JobRequest) -> list[str]:
        """Return the first commands of the script."""

    @abstractmethod
    def submit_job(self, script: str) -> str:
        """Return the job's id."""

    @abstractmethod
    def list_jobs(self, job_ids: Sequence[str]) -> dict[str, JobReport]:
        """Return reports by get_job_key. A job that the scheduler has forgotten has none."""

    @abstractmethod
    def find_jobs(self, token: str) -> list[str]:
        """Return the ids of the queued, running and suspended jobs whose JobRequest had token."""

    @abstractmethod
    def cancel_jobs(self, job_ids: Sequence[str]) -> None:
        """It is no error if a job has already ended."""


@dataclass
class SlurmScheduler(Scheduler):
    directive_prefix = "#SBATCH"
    job_id_variable = "SLURM_JOB_ID"
    job_cpu: int | None = None
    job_mem: str | None = None

    @property
    def _cluster_options(self) -> list[str]:
        return [f"--clusters={self.cluster_name}"] if self.cluster_name else []

    def parse_walltime(self, text: str) -> float | None:
        """A single number is minutes, and the fields after days start with hours."""
        missing_fields = max(0, (2 if "-" in text else 1) - text.count(":"))
        return parse_clock(text + ":00" * missing_fields)

    def make_directives(self, request: JobRequest) -> list[str]:
        log_pattern = f"{str(request.log_directory).replace('%', '%%')}/reorder-%j.out"
        memory = f"{-(-request.memory_bytes >> 20)}M" if self.job_mem is None else self.job_mem
        # These spellings are those of dask-jobqueue, which job_directives_skip has to match.
        return [
            f"-J {quote_value(request.job_name, 'job_name')}",
            f"-o {quote_value(log_pattern, 'log_directory')}",
            *([f"-p {quote_value(request.queue, 'queue')}"] if request.queue else []),
            *([f"-A {quote_value(request.account, 'account')}"] if request.account else []),
            "-n 1",
            "-N 1",
            f"--cpus-per-task={quote_value(self.job_cpu or request.cores, 'job_cpu')}",
            f"--mem={quote_value(memory, 'job_mem')}",
            f"-t {format_duration(request.walltime)}",
            "--no-requeue",
            f"--comment={request.token}",
        ]

    def make_preamble(self, request: JobRequest) -> list[str]:
        """Only the log is private. The files that tasks write get the user's umask."""
        return [f"export SLURM_UMASK={read_umask()}", 'umask "$SLURM_UMASK"']

    def submit_job(self, script: str) -> str:
        output = get_output(run_command(["sbatch", "--parsable", *self._cluster_options], script))
        if not (matches := re.findall(r"^(\d+)(?:;(\S+))?$", output, re.MULTILINE)):
            raise ClusterError(f"sbatch printed no job id: {output!r}")
        job_id, self.cluster_name = matches[-1]
        return str(job_id)

    def list_jobs(self, job_ids: Sequence[str]) -> dict[str, JobReport]:
        reports = self._run_squeue(*self._cluster_options)
        if revoked_ids := {key for key in job_ids if key in reports and reports[key].state == "REVOKED"}:
            sibling_reports = self._run_squeue("--sibling")
            reports |= {key: sibling_reports[key] for key in revoked_ids & sibling_reports.keys()}
        if completed_ids := {key for key in job_ids if key in reports and reports[key].state == "COMPLETED"}:
            for key in completed_ids & self._find_preempted_jobs():
                reports[key] = reports[key]._replace(reason="Preempted", has_failed=True)
        return reports

    def _find_preempted_jobs(self) -> set[str]:
        """A job whose nodes drain at the signal of its preemption exits with 0, and is COMPLETED."""
        options = ["--me", "--all", "--states=completed", "--noheader", "--Format=JobID,PreemptTime"]
        output = get_output(run_command(["squeue", *self._cluster_options, *options]))
        return set(re.findall(r"^(\d+) +.*\d", output, re.MULTILINE))

    def _run_squeue(self, *cluster_options: str) -> dict[str, JobReport]:
        # With --jobs, squeue fails if it has forgotten the only job.
        options = ["--me", "--all", "--states=all", "--noheader", "--format=%i|%T|%M|%l|%r"]
        reports = {}
        for line in get_output(run_command(["squeue", *cluster_options, *options])).splitlines():
            if line.count("|") >= 4:
                job_id, state, elapsed, limit, reason = line.strip().split("|", 4)
                if state == "REVOKED" and job_id in reports:
                    continue
                meaning = SLURM_STATES.get(state, UNKNOWN_STATE)
                reports[job_id] = JobReport(
                    meaning.phase,
                    state,
                    "" if reason == "None" else reason,
                    parse_clock(elapsed),
                    parse_clock(limit),
                    meaning.has_failed,
                    meaning.is_suspended,
                )
        return reports

    def find_jobs(self, token: str) -> list[str]:
        options = ["--me", "--all", "--states=pending,running,suspended", "--noheader", "--format=%i|%k"]
        output = get_output(run_command(["squeue", *self._cluster_options, *options]))
        return re.findall(rf"^(\d+)\|{re.escape(token)}$", output, re.MULTILINE)

    def cancel_jobs(self, job_ids: Sequence[str]) -> None:
        get_output(run_command(["scancel", "--quiet", *self._cluster_options, *job_ids]))


@dataclass
class PBSScheduler(Scheduler):
    """For PBS Professional and OpenPBS."""

    directive_prefix = "#PBS"
    job_id_variable = "PBS_JOBID"

    resource_spec: str | None = None
    _has_history: bool = True

    def parse_walltime(self, text: str) -> float | None:
        return parse_clock(text)

    def make_directives(self, request: JobRequest) -> list[str]:
        resources = self.resource_spec or (
            f"select=1:ncpus={request.cores}:mem={-(-request.memory_bytes >> 20)}mb"
        )
        return [
            f"-N {quote_value(request.job_name, 'job_name')}",
            *([f"-q {quote_value(request.queue, 'queue')}"] if request.queue else []),
            *([f"-A {quote_value(request.account, 'account')}"] if request.account else []),
            f"-l {quote_value(resources, 'resource_spec')}",
            f"-l walltime={format_duration(request.walltime)}",
            "-r n",
            "-j oe",
            "-o /dev/null",
            f"-v {_PBS_TOKEN_VARIABLE}={request.token}",
        ]

    def make_preamble(self, request: JobRequest) -> list[str]:
        """PBS delivers a job's output only at its end, when log_directory may have been removed."""
        path = f'{shlex.quote(str(request.log_directory))}/"reorder-${{PBS_JOBID%%.*}}.out"'
        return [f"(umask {PRIVATE_UMASK}; : >>{path})", f"exec >>{path} 2>&1"]

    def submit_job(self, script: str) -> str:
        output = get_output(run_command(["qsub"], script))
        if not (matches := re.findall(r"^\d+(?:\.\S+)?$", output, re.MULTILINE)):
            raise ClusterError(f"qsub printed no job id: {output!r}")
        return str(matches[-1])

    def list_jobs(self, job_ids: Sequence[str]) -> dict[str, JobReport]:
        result = run_command(["qstat", "-f", *["-x"] * self._has_history, *job_ids])
        if self._has_history and "not configured to maintain job history" in result.stderr:
            self._has_history = False
            return self.list_jobs(job_ids)
        reports = self._parse_reports(result)
        moved_keys = {key for key, report in reports.items() if report.state == "moved"}
        if moved_ids := [job_id for job_id in job_ids if get_job_key(job_id) in moved_keys]:
            # The history keeps that state for good. Only without -x does qstat ask the job's new server.
            reports = {key: report for key, report in reports.items() if key not in moved_keys}
            reports |= self._parse_reports(run_command(["qstat", "-f", *moved_ids]))
        return reports

    def _parse_reports(self, result: subprocess.CompletedProcess[str]) -> dict[str, JobReport]:
        jobs = _parse_pbs_attributes(result)
        return {get_job_key(job_id): self._make_report(attributes) for job_id, attributes in jobs.items()}

    def find_jobs(self, token: str) -> list[str]:
        job_ids = get_output(run_command(["qselect", "-u", getpass.getuser(), "-s", "HQRSTUW"])).split()
        jobs = _parse_pbs_attributes(run_command(["qstat", "-f", *job_ids])) if job_ids else {}
        return [
            job_id
            for job_id, attributes in jobs.items()
            if f"{_PBS_TOKEN_VARIABLE}={token}" in attributes.get("Variable_List", "").split(",")
        ]

    def cancel_jobs(self, job_ids: Sequence[str]) -> None:
        _get_pbs_output(run_command(["qdel", *job_ids]))

    def _make_report(self, attributes: dict[str, str]) -> JobReport:
        state, comment = attributes.get("job_state", ""), attributes.get("comment", "")
        meaning = PBS_STATES.get(state, UNKNOWN_STATE)
        # The first server keeps a moved job in state M. It learns of the end, but not of the exit status.
        if state == "M" and attributes.get("substate") == _PBS_FINISHED_SUBSTATE:
            return JobReport(Phase.ENDED, "finished", comment, has_failed=True)
        exit_status = int(attributes.get("Exit_status", 0))
        is_deleted = " and terminated" in comment or (
            exit_status in _PBS_DELETION_STATUSES and not re.search(" and (failed|exceeded)", comment)
        )
        is_preempted = "terminated by Scheduler@" in comment
        return JobReport(
            meaning.phase,
            meaning.name or state,
            ", ".join(filter(None, [comment, f"Exit_status={exit_status}" if exit_status else ""])),
            parse_clock(attributes.get("resources_used.walltime", "0")),
            parse_clock(attributes.get("Resource_List.walltime", "")),
            meaning.phase == Phase.ENDED and ((exit_status != 0 and not is_deleted) or is_preempted),
            meaning.is_suspended,
        )


def _parse_pbs_attributes(result: subprocess.CompletedProcess[str]) -> dict[str, dict[str, str]]:
    """Return the attributes by job id. A tab starts the continuation of a long value."""
    texts = re.split(r"^Job Id: *", _get_pbs_output(result).replace("\n\t", ""), flags=re.MULTILINE)[1:]
    return {text.split()[0]: dict(re.findall(r"^ +(\S+) = (.*)$", text, re.MULTILINE)) for text in texts}


def _get_pbs_output(result: subprocess.CompletedProcess[str]) -> str:
    """qstat and qdel fail if any of their jobs has ended, but process the others."""
    errors = result.stderr.strip().splitlines()
    if errors and all(re.search("Unknown Job Id|Job has finished", line) for line in errors):
        return result.stdout
    return get_output(result)
