"""What each job state in the manuals of Slurm and PBS means to the controller."""

from typing import NamedTuple

from reorder.deploy.batch.state import Phase


class StateMeaning(NamedTuple):
    phase: Phase
    """As in JobReport."""
    name: str = ""
    """For a state whose code is a letter."""
    has_failed: bool = False
    is_suspended: bool = False


_QUEUED = StateMeaning(Phase.QUEUED)
_RUNNING = StateMeaning(Phase.STARTING)
_EXITING = StateMeaning(Phase.LEAVING)
_ENDED = StateMeaning(Phase.ENDED)
_FAILED = StateMeaning(Phase.ENDED, has_failed=True)
_SUSPENDED = StateMeaning(Phase.STARTING, is_suspended=True)

UNKNOWN_STATE = _RUNNING
"""The job may hold blocks and use its wall time."""

SLURM_STATES = {
    "BOOT_FAIL": _FAILED,
    "CANCELLED": _ENDED,
    "COMPLETED": _ENDED,
    "COMPLETING": _EXITING,
    "CONFIGURING": _QUEUED,
    "DEADLINE": _FAILED,
    "EXPEDITING": _QUEUED,
    "FAILED": _FAILED,
    "LAUNCH_FAILED": _QUEUED,  # Slurm then requeues the job, or reports a final state.
    "NODE_FAIL": _FAILED,
    "OUT_OF_MEMORY": _FAILED,
    "PENDING": _QUEUED,
    "POWER_UP_NODE": _QUEUED,
    "PREEMPTED": _FAILED,
    "RECONFIG_FAIL": _QUEUED,  # Like LAUNCH_FAILED.
    "REQUEUED": _QUEUED,
    "REQUEUE_FED": _QUEUED,
    "REQUEUE_HOLD": _QUEUED,
    "RESIZING": _RUNNING,
    "RESV_DEL_HOLD": _QUEUED,
    "REVOKED": _QUEUED,  # Another cluster of the federation has the job.
    "RUNNING": _RUNNING,
    "SIGNALING": _RUNNING,
    "SPECIAL_EXIT": _QUEUED,
    "STAGE_OUT": _EXITING,
    "STOPPED": _SUSPENDED,  # Its elapsed time continues.
    "SUSPENDED": _SUSPENDED,
    "TIMEOUT": _FAILED,
    "UPDATE_DB": _RUNNING,
}

PBS_STATES = {
    "B": StateMeaning(Phase.STARTING, "begun"),
    "E": StateMeaning(Phase.LEAVING, "exiting"),
    "F": StateMeaning(Phase.ENDED, "finished"),
    "H": StateMeaning(Phase.QUEUED, "held"),
    "M": StateMeaning(Phase.QUEUED, "moved"),
    "Q": StateMeaning(Phase.QUEUED, "queued"),
    "R": StateMeaning(Phase.STARTING, "running"),
    "S": StateMeaning(Phase.STARTING, "suspended", is_suspended=True),
    "T": StateMeaning(Phase.QUEUED, "in transit"),
    "U": StateMeaning(Phase.STARTING, "suspended", is_suspended=True),
    "W": StateMeaning(Phase.QUEUED, "waiting"),
    "X": StateMeaning(Phase.ENDED, "finished"),
}
"""Whether a finished job has failed follows from its exit status and its comment."""
