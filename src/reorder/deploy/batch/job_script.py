"""The script of a worker job. Only the prologue and the epilogue are shell code; all else is quoted."""

import shlex
from dataclasses import dataclass

from reorder.deploy.batch.schedulers import JobRequest, Scheduler
from reorder.deploy.resources import MEMORY_FRACTION


@dataclass(frozen=True)
class JobTemplate:
    scheduler: Scheduler
    request: JobRequest
    node_count: int
    """Per job."""
    shebang: str
    skipped_directives: list[str]
    extra_directives: list[str]
    prologue: list[str]
    epilogue: list[str]
    python_command: list[str]
    node_arguments: list[str]
    """Of `reorder node`. They override the resources that render_script computes."""

    def __post_init__(self) -> None:
        for line in [self.shebang, *self.extra_directives]:
            if not line.isprintable():
                raise ValueError(f"{line!r} in shebang or job_extra_directives must be one printable line")

    def render_script(self, node_count: int) -> str:
        scheduler, request = self.scheduler, self.request
        directives = [f"{scheduler.directive_prefix} {text}" for text in scheduler.make_directives(request)]
        directives = [
            line for line in directives if not any(text in line for text in self.skipped_directives)
        ]
        directives += [f"{scheduler.directive_prefix} {text}" for text in self.extra_directives]
        arguments = [
            *(*self.python_command, "-P", "-m", "reorder", "node"),
            f"--count={node_count}",
            f"--executors-per-node={max(1, request.cores // node_count)}",
            f"--memory-limit={int(request.memory_bytes * MEMORY_FRACTION) // node_count}",
            f"--walltime={request.walltime:.0f}",
            *self.node_arguments,
        ]
        command = f'{shlex.join(arguments)} --job-id="${scheduler.job_id_variable}"'
        # The scheduler's SIGTERM must not end the job before the nodes have drained, and their exit status
        # decides whether the job is replaced.
        commands = (
            ["trap : TERM", command, "reorder_status=$?", *self.epilogue, 'exit "$reorder_status"']
            if self.epilogue
            else [f"exec {command}"]
        )
        lines = [self.shebang, *directives, "", *scheduler.make_preamble(request), *self.prologue]
        return "\n".join([*lines, *commands, ""])
