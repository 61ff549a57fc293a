"""Decides whether a cluster has resumed what its predecessor had acknowledged."""

from dataclasses import dataclass, field


@dataclass
class Generation:
    """What the users of one cluster have seen. A state has the step of each published name."""

    states: list[dict[str, int]]
    """The resumed one, and then one after each publish or unpublish."""
    acknowledged_index: int = 0
    """Of the last state whose call has returned."""
    saved_index: int = 0
    """Of the last state after which the program has idled for longer than the bound, with a working store."""
    is_orderly: bool = True
    has_store_failed: bool = False
    errors: list[str] = field(default_factory=list)
    """The exceptions and nonzero exit statuses."""
    has_final_error: bool = False


def find_violation(generation, resumed_state):
    if generation.errors and not generation.has_store_failed:
        return f"errors with a working store: {generation.errors}"
    may_lose_values = generation.has_final_error or not generation.is_orderly
    first_index = generation.saved_index if may_lose_values else generation.acknowledged_index
    if resumed_state not in (expected_states := generation.states[first_index:]):
        return f"resumed {resumed_state}, expected one of {expected_states}"
    return None
