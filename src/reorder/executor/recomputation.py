"""Runs the function of a result that keeps only digests again, inside the task of a consumer."""

from msgspec.structs import replace

from reorder.executor.capture import OutputCapture
from reorder.executor.messages import TaskRequest
from reorder.executor.user_tasks import UserTaskMonitor
from reorder.primitives.execution import BlockRun, get_user_manifest
from reorder.primitives.recomputation import (
    RecordedCall,
    RestartRequired,
    run_in_process,
)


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
