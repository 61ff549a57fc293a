"""The whole-system simulation: production state machines, a random program and random faults, from one seed.

python -m tests.simulation.system --seeds 100000 --jobs 32
python -m tests.simulation.system --first 1234 --seeds 1 --trace
"""

import argparse
import gc
import io
import logging
import sys
import time
import traceback
from collections import Counter
from contextlib import ExitStack, redirect_stdout
from functools import partial
from multiprocessing import Pool
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

from reorder.driver.core import dispatch
from reorder.driver.core import machine as core
from reorder.driver.frontend import front_end
from reorder.node.scheduling import scheduler
from reorder.node.transfer import fetch, replication, supply
from reorder.primitives import stage
from reorder.protocol import fragments
from tests.simulation.checker import CheckedProgram
from tests.simulation.scenarios import MIXED_SCENARIOS, SCENARIOS


def _draw_constants(random):
    """Scale the size limits down, so that arrays of a few hundred bytes take every path."""
    inline_bytes, control_bytes, fragment_bytes = random.choice([(8, 8, 40), (32, 64, 64), (32, 999, 999)])
    return [
        (supply, "MAX_INLINE_BYTES", inline_bytes),
        (fetch, "MAX_INLINE_BYTES", inline_bytes),
        (supply, "MAX_CONTROL_BYTES", control_bytes),
        (fragments, "FRAGMENT_BYTES", fragment_bytes),
        (stage, "MAX_INLINE_BYTES", random.choice([100, 4096])),
        (dispatch, "MAX_PAYLOAD_BYTES", random.choice([500, 1 << 26])),
        (scheduler, "ADMITTED_TASKS_PER_EXECUTOR", random.choice([1, 3, 64, 64])),
        (replication, "MAX_REPAIR_TRANSFERS", random.choice([1, 64])),
        (core, "MAX_UNCOMMITTED_ENTRIES", random.choice([3, 16384, 16384])),
        (front_end, "MAX_BATCH_STAGES", random.choice([3, 128, 128])),
        (front_end, "secrets", SimpleNamespace(randbits=random.getrandbits)),
    ]


def run_seed(seed, scenario_name=None, trace=lambda *items: None):
    """Return counters of what the run covered, or raise an exception with a note that names the seed."""
    scenario = SCENARIOS[scenario_name] if scenario_name else MIXED_SCENARIOS[seed % len(MIXED_SCENARIOS)]
    with ExitStack() as resources:
        for replacement in _draw_constants(Random(-seed - 1)):
            resources.enter_context(patch.object(*replacement))
        stdout = resources.enter_context(redirect_stdout(io.StringIO()))
        # The time at which an array is dropped must not depend on what the process allocated earlier.
        gc.freeze()
        gc.disable()
        logging.disable(logging.WARNING)
        for cleanup in (gc.enable, gc.unfreeze, gc.collect, lambda: logging.disable(logging.NOTSET)):
            resources.callback(cleanup)
        try:
            program = CheckedProgram(seed, scenario, stdout, trace)
            program.run()
        except Exception as error:
            options = f"--first {seed} --seeds 1 --trace" + f" --scenario {scenario_name}" * bool(
                scenario_name
            )
            error.add_note(f"Reproduce with: python -m tests.simulation.system {options}")
            raise
        statistics = program.statistics + Counter(simulated_seconds=program.cluster.scheduler.now)
        del program
        return statistics


def _try_seed(scenario_name, seed):
    start = time.process_time()
    try:
        statistics = run_seed(seed, scenario_name)
    except BaseException as error:  # A program's KeyboardInterrupt must not end the worker.
        frame = traceback.extract_tb(error.__traceback__)[-1]
        print(f"seed={seed}: {frame.name}: {error!r:.300}", flush=True)
        statistics = Counter(failed_seeds=1)
    return statistics + Counter(seeds=1, cpu_seconds=time.process_time() - start)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--seeds", type=int, default=1000, help="the number of seeds")
    parser.add_argument("--jobs", type=int, default=1, help="the number of processes")
    parser.add_argument(
        "--trace", action="store_true", help="print each step and fault, and stop at a failure"
    )
    parser.add_argument("--scenario", choices=SCENARIOS, help="restrict the kinds of step and fault")
    options = parser.parse_args()
    seeds = range(options.first, options.first + options.seeds)
    totals = Counter()
    if options.trace:
        for seed in seeds:
            totals += run_seed(seed, options.scenario, lambda *items: print(*items, file=sys.stderr))
    else:
        with Pool(options.jobs) as pool:
            totals = sum(
                pool.imap_unordered(partial(_try_seed, options.scenario), seeds, chunksize=5), totals
            )
    print(*(f"{name}={totals[name]:.0f}" for name in sorted({*totals, "failed_seeds"})))
    sys.exit(totals["failed_seeds"] > 0)


if __name__ == "__main__":
    main()
