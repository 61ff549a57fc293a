"""What differs between batch schedulers: the directives of a job, and how to submit, list and cancel."""

import os
import re
import shlex
import subprocess
from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import ClassVar, NamedTuple

from reorder.deploy.batch.state import Phase, format_duration
from reorder.errors import ClusterError

COMMAND_TIMEOUT_SECONDS = 120.0

_SLURM_FAILURES = ("BOOT_FAIL", "DEADLINE", "FAILED", "NODE_FAIL", "OUT_OF_MEMORY", "PREEMPTED", "TIMEOUT")
_SLURM_PHASES = {
    **dict.fromkeys(("PENDING", "CONFIGURING", "EXPEDITING", "RESV_DEL_HOLD"), Phase.QUEUED),
    **dict.fromkeys(("REQUEUED", "REQUEUE_FED", "REQUEUE_HOLD", "SPECIAL_EXIT"), Phase.QUEUED),
    **dict.fromkeys(("COMPLETING", "STAGE_OUT"), Phase.LEAVING),
    **dict.fromkeys((*_SLURM_FAILURES, "CANCELLED", "COMPLETED"), Phase.ENDED),
    "REVOKED": Phase.QUEUED,  # Another cluster of the federation has the job.
}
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
_PBS_STATES = {
    "E": (Phase.LEAVING, "exiting"),
    "F": (Phase.ENDED, "finished"),
    "H": (Phase.QUEUED, "held"),
    "M": (Phase.QUEUED, "moved"),
    "Q": (Phase.QUEUED, "queued"),
    "R": (Phase.STARTING, "running"),
    "S": (Phase.STARTING, "suspended"),
    "T": (Phase.QUEUED, "in transit"),
    "U": (Phase.STARTING, "suspended"),
    "W": (Phase.QUEUED, "waiting"),
}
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


@dataclass(frozen=True)
class JobRequest:
    job_name: str
    queue: str | None
    account: str | None
    cores: int
    memory_bytes: int
    walltime: float
    log_directory: Path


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


def run_command(arguments: Sequence[str], script: str = "") -> subprocess.CompletedProcess[str]:
    environment = {k: v for k, v in os.environ.items() if not k.startswith(_IGNORED_VARIABLES)}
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

    @abstractmethod
    def parse_walltime(self, text: str) -> float | None: ...

    @abstractmethod
    def make_directives(self, request: JobRequest) -> list[str]: ...

    def make_preamble(self, request: JobRequest) -> list[str]:
        """Return the first commands of the script."""
        return []

    @abstractmethod
    def submit_job(self, script: str) -> str:
        """Return the job's id."""

    @abstractmethod
    def list_jobs(self, job_ids: Sequence[str]) -> dict[str, JobReport]:
        """Return reports by get_job_key. A job that the scheduler has forgotten has none."""

    @abstractmethod
    def cancel_jobs(self, job_ids: Sequence[str]) -> None:
        """It is no error if a job has already ended."""


@dataclass
class SlurmScheduler(Scheduler):
    directive_prefix = "#SBATCH"
    job_id_variable = "SLURM_JOB_ID"
    job_cpu: int | None = None
    job_mem: str | None = None
    _cluster_options: tuple[str, ...] = ()
    """Selects the Slurm cluster that sbatch has named, after a directive such as --clusters.

    Later jobs go there too, because an id means another job in another cluster.
    """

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
        ]

    def submit_job(self, script: str) -> str:
        output = get_output(run_command(["sbatch", "--parsable", *self._cluster_options], script))
        if not (matches := re.findall(r"^(\d+)(?:;(\S+))?$", output, re.MULTILINE)):
            raise ClusterError(f"sbatch printed no job id: {output!r}")
        job_id, cluster_name = matches[-1]
        self._cluster_options = (f"--clusters={cluster_name}",) if cluster_name else ()
        return str(job_id)

    def list_jobs(self, job_ids: Sequence[str]) -> dict[str, JobReport]:
        reports = self._run_squeue(*self._cluster_options)
        if revoked_ids := {key for key in job_ids if key in reports and reports[key].state == "REVOKED"}:
            sibling_reports = self._run_squeue("--sibling")
            reports |= {key: sibling_reports[key] for key in revoked_ids & sibling_reports.keys()}
        return reports

    def _run_squeue(self, *cluster_options: str) -> dict[str, JobReport]:
        # With --jobs, squeue fails if it has forgotten the only job.
        options = ["--me", "--all", "--states=all", "--noheader", "--format=%i|%T|%M|%l|%r"]
        reports = {}
        for line in get_output(run_command(["squeue", *cluster_options, *options])).splitlines():
            if line.count("|") >= 4:
                job_id, state, elapsed, limit, reason = line.strip().split("|", 4)
                if state == "REVOKED" and job_id in reports:
                    continue
                reports[job_id] = JobReport(
                    _SLURM_PHASES.get(state, Phase.STARTING),
                    state,
                    "" if reason == "None" else reason,
                    parse_clock(elapsed),
                    parse_clock(limit),
                    state in _SLURM_FAILURES,
                )
        return reports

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
        ]

    def make_preamble(self, request: JobRequest) -> list[str]:
        """PBS delivers a job's output only at its end, when log_directory may have been removed."""
        directory = shlex.quote(str(request.log_directory))
        return [f'exec >>{directory}/"reorder-${{PBS_JOBID%%.*}}.out" 2>&1']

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
        reports = {}
        # A tab starts the continuation of a long value.
        for text in re.split(r"^Job Id: *", _get_pbs_output(result).replace("\n\t", ""), flags=re.M)[1:]:
            attributes = dict(re.findall(r"^ +(\S+) = (.*)$", text, re.MULTILINE))
            reports[get_job_key(text.split()[0])] = self._make_report(attributes)
        return reports

    def cancel_jobs(self, job_ids: Sequence[str]) -> None:
        _get_pbs_output(run_command(["qdel", *job_ids]))

    def _make_report(self, attributes: dict[str, str]) -> JobReport:
        state, comment = attributes.get("job_state", ""), attributes.get("comment", "")
        exit_status = int(attributes.get("Exit_status", 0))
        is_deleted = " and terminated" in comment or (
            exit_status in _PBS_DELETION_STATUSES and not re.search(" and (failed|exceeded)", comment)
        )
        is_preempted = "terminated by Scheduler@" in comment
        return JobReport(
            *_PBS_STATES.get(state, (Phase.QUEUED, state)),
            ", ".join(filter(None, [comment, f"Exit_status={exit_status}" if exit_status else ""])),
            parse_clock(attributes.get("resources_used.walltime", "0")),
            parse_clock(attributes.get("Resource_List.walltime", "")),
            state == "F" and ((exit_status != 0 and not is_deleted) or is_preempted),
        )


def _get_pbs_output(result: subprocess.CompletedProcess[str]) -> str:
    """qstat and qdel fail if any of their jobs has ended, but process the others."""
    errors = result.stderr.strip().splitlines()
    if errors and all(re.search("Unknown Job Id|Job has finished", line) for line in errors):
        return result.stdout
    return get_output(result)
