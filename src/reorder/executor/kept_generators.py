"""Rejects a function whose random stream continues from one call to the next, and restarts in each task."""

from collections.abc import Callable
from typing import Any

from reorder.executor.capture import OutputCapture
from reorder.primitives.digests import compute_digest
from reorder.primitives.execution import BlockRun, sent_results
from reorder.user_code.classification import CodeManifest
from reorder.user_code.code_loading import isolate_modules
from reorder.user_code.random_streams import set_generator_state


def has_generator(function_pickle: bytes) -> bool:
    return set_generator_state.__name__.encode() in function_pickle


def reject_kept_generator(
    run: BlockRun, load_copy: Callable[[], Any], manifest: CodeManifest, capture: OutputCapture
) -> None:
    """Raise if two calls on the first tile differ, although two results of load_copy agree."""

    def digest_calls(call_count: int) -> list[Any]:
        digests = []
        with isolate_modules(manifest.sources), capture.discard_output():
            function = load_copy()
            for _ in range(call_count):
                start = len(sent_results)
                digests.append((compute_digest(run.rerun_first_tile(function)[1], 0), sent_results[start:]))
                del sent_results[start:]
        return digests

    try:
        first, second = digest_calls(2)
        is_repeated = first != second and digest_calls(1) == [first]
    except Exception:  # The function cannot run twice on one tile, so nothing is known.
        return
    if is_repeated:
        raise RuntimeError(
            "the function keeps a seeded generator, a seed or a quasi-random sequence for its next call. "
            "Each task starts from the state of the launching line, so all blocks would draw the same "
            "numbers. Draw from a NumPy generator that is created outside the function, or seed one per tile"
        )
