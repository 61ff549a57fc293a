"""Runs the function of a result that keeps only digests inside the task of a consumer."""

from msgspec.structs import replace

from reorder.executor.capture import OutputCapture
from reorder.executor.messages import TaskRequest
from reorder.executor.setup_runner import SetupRunner
from reorder.executor.user_tasks import UserTaskMonitor
from reorder.primitives.execution import BlockRun, get_user_manifest
from reorder.primitives.recomputation import (
    FirstRun,
    Outputs,
    RecordedCall,
    RestartRequired,
    run_in_process,
)
from reorder.protocol.messages import TaskProperties


def run_recorded_call(
    monitor: UserTaskMonitor,
    setups: SetupRunner,
    capture: OutputCapture,
    request: TaskRequest,
    call: RecordedCall,
    run: BlockRun,
    first_run: FirstRun | None,
) -> Outputs:
    """Run call inside the task of request as its own launch would, and return its output."""
    if call.environment.setups is None:  # A release without setups has recorded the call.
        call = replace(call, environment=replace(call.environment, setups=()))
    if not setups.can_reach(call.environment.setups):
        raise RestartRequired(call.environment)
    setups.run_setups(call.environment.setups, request.epoch)
    with capture.separate_output(call.environment) as outputs:
        if (manifest := get_user_manifest(call.stage)) is None:
            run_in_process(call, run)
            return outputs
        if first_run and not (monitor.is_confined or manifest.is_stateless):
            raise RuntimeError("an unconfined executor would not detect an external effect of the function")
        request = replace(
            request,
            environment=call.environment,
            has_returned=bool(first_run and first_run.has_returned),
        )
        if monitor.is_executor_stale(request, call.stage, manifest):
            raise RestartRequired(call.environment)
        setups.stop_if_unprotected(manifest)
        monitor.run_function(request, call.stage, manifest, run, None)
        if first_run and first_run.is_predicted and TaskProperties.READS_FILES in monitor.properties:
            raise RuntimeError("a predicted function has read a file, which may change before its line")
    return outputs
