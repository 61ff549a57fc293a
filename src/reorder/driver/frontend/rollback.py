"""Returns the user's arrays to the state of a Failure, and reports it as an exception."""

from reorder.driver.call_site import find_user_line
from reorder.driver.entry import Failure
from reorder.driver.frontend.atomic import apply_steps
from reorder.driver.frontend.error_delivery import ErrorDelivery
from reorder.driver.frontend.fault_errors import build_error
from reorder.driver.frontend.faults import FaultHistory, describe_launch
from reorder.driver.frontend.registers import Retention
from reorder.driver.frontend.submission import LaunchQueue
from reorder.driver.launch import Origin
from reorder.errors import LaunchCancelledError, ScratchConflictError
from reorder.primitives.kernel_results import DtypeMismatchError


def roll_back(
    queue: LaunchQueue, history: FaultHistory, delivery: ErrorDelivery, failure: Failure
) -> BaseException:
    """Return the exception to raise. If this is interrupted early, failure stays pending."""
    queue.stop_runahead("fault")
    entry = failure.entry
    origin = entry.origin if entry else next((record.origin for record in queue.batch if record.origin), None)
    next_origin = origin or Origin(queue.launch_count + 1, "sync", *find_user_line())
    undoes_returned_launch = next_origin.launch_index <= queue.launch_count
    if undoes_returned_launch and not isinstance(failure.cause, LaunchCancelledError):
        queue.channel.wait_for_stale_effects()  # An interrupt of this long wait leaves failure pending.
    error, fault = build_error(failure, next_origin, queue.channel.view)
    reason = (
        f"it was rolled back by {fault.error_type} in {describe_launch(origin)}" if origin else fault.message
    )
    is_array_discarded = any(
        item.key not in failure.table and item.get_value().origin.operation != "read"
        for item in queue.registers.get_registers()
    )
    steps, registers, restored_registers = queue.registers.plan_rollback(failure.table, reason)
    steps += queue.plan_rollback(failure, next_origin.launch_index - 1)
    if undoes_returned_launch:
        steps += queue.thread_rollbacks.plan_rollback(
            error,
            next_origin.launch_index,
            queue.registers.get_registers(),
            failure.table,
            restored_registers,
        )
        # The body of a block can catch the error and continue.
        steps += [
            (setattr, request, "rollback_error", error)
            for request in queue.block_requests
            if request.rollback_error is None and not request.is_in_body() and request.is_affected_by(failure)
        ]
        steps += [
            (setattr, request, "launch_indices", range(next_origin.launch_index, request.launch_indices.stop))
            for request in queue.block_requests
            if request.is_in_body() and next_origin.launch_index < request.launch_indices.start
        ]
        if queue.last_block_request and queue.last_block_request.is_affected_by(failure):
            steps.append((setattr, queue, "last_block_request", None))  # The error keeps arrays alive.
    # The array layer makes the launch again after these errors, unless it has already returned.
    if not isinstance(error, DtypeMismatchError | ScratchConflictError) or (entry and entry.is_deferred):
        queue.views.record_deaths(queue.launch_count)
        inherited = [
            item for item in history.find_inherited_pins(fault.launch_index) if item.key in registers
        ]
        steps += [(setattr, register, "release_index", 0) for register in inherited]
        pinned = restored_registers + inherited
        # A discarded array may have taken the name of one that some other object holds only for the moment.
        watched_keys = registers.keys() - history.get_unheld_keys() if is_array_discarded else set()
        watched_keys -= {*queue.registers.published, *(item.key for item in pinned)}
        retention = Retention(pinned, {key: failure.table[key] for key in watched_keys})
        fault._views = {key: value.views for key, value in failure.table.items()}
        steps += history.plan_append(fault, registers.values(), retention)
        steps.append((setattr, queue.registers, "retention", retention))
    if undoes_returned_launch and not isinstance(failure.cause, LaunchCancelledError):
        steps.append((setattr, delivery, "unraised_error", error))
    queue.views.mark_changed(registers.values())
    queue.output_release.discard_outputs(next_origin.launch_index)
    try:
        apply_steps(steps)
        queue.channel.wake()
        queue.channel.wait_for_stale_effects()
        queue.output_release.release_outputs()
        if undoes_returned_launch:
            delivery.track_error(error)
    except KeyboardInterrupt as interrupt:
        delivery.untrack_error(error)
        raise interrupt from error
    return error
