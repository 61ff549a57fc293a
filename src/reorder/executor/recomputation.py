"""The executor's part in results that keep only digests: running a function again, and refusing one."""

from msgspec.structs import replace

from reorder.errors import UnrepeatableResultError
from reorder.executor.capture import OutputCapture
from reorder.executor.messages import TaskRequest
from reorder.executor.user_tasks import UserTaskMonitor
from reorder.primitives.execution import BlockRun, get_user_manifest
from reorder.primitives.recomputation import (
    UNREPEATABLE_ADVICE,
    RecordedCall,
    RestartRequired,
    run_in_process,
)
from reorder.primitives.stage import Stage


def run_call_again(
    monitor: UserTaskMonitor, capture: OutputCapture, request: TaskRequest, call: RecordedCall, run: BlockRun
) -> None:
    """Run call inside the task of request, as its own launch did, but without output."""
    with capture.replace_environment(call.environment):
        if (manifest := get_user_manifest(call.stage)) is None:
            run_in_process(call, run)
            return
        request = replace(request, environment=call.environment, return_time=0.0)
        if monitor.is_executor_stale(request, call.stage, manifest):
            raise RestartRequired
        monitor.run_function(request, call.stage, manifest, run, None)


def check_repeatable(stage: Stage, has_effects: bool, is_irreproducible: bool) -> None:
    """Raise if stage keeps only the digests of a function that cannot be run again."""
    if stage.digested and (has_effects or is_irreproducible):
        cause = (
            "has external effects, such as writing a file"
            if has_effects
            else "is irreproducible: it draws unseeded random numbers, or keeps state between calls"
        )
        nbytes = sum(output.version.nbytes for output in stage.digested)
        raise UnrepeatableResultError(
            f"the result of {nbytes:,} bytes does not fit in the cluster. The function {cause}, so "
            f"{UNREPEATABLE_ADVICE}"
        )
