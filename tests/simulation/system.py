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
from itertools import product
from multiprocessing import Pool
from random import Random
from unittest.mock import patch

from tests.simulation import driver_adapter, front_end_adapter, node_adapter
from tests.simulation.checker import CheckedProgram
from tests.simulation.scenarios import MIXED_SCENARIOS, SCENARIOS


def run_seed(seed, scenario_name=None, trace=lambda *items: None, replay_kind=None):
    """Return counters of what the run covered, or raise an exception with a note that names the seed."""
    scenario = SCENARIOS[scenario_name] if scenario_name else MIXED_SCENARIOS[seed % len(MIXED_SCENARIOS)]
    with ExitStack() as resources:
        random = Random(-seed - 1)
        for adapter in (node_adapter, driver_adapter, front_end_adapter):
            for replacement in adapter.draw_constants(random):
                resources.enter_context(patch.object(*replacement))
        for replacement in driver_adapter.get_replay_constants(replay_kind) if replay_kind else ():
            resources.enter_context(patch.object(*replacement))
        for replacement in scenario.constants:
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
            options += f" --replay {replay_kind}" * bool(replay_kind)
            error.add_note(f"Reproduce with: python -m tests.simulation.system {options}")
            raise
        statistics = program.statistics + Counter(simulated_seconds=program.cluster.scheduler.now)
        del program
        return statistics


def _try_seed(run):
    scenario_name, seed, replay_kind = run
    start = time.process_time()
    try:
        statistics = run_seed(seed, scenario_name, replay_kind=replay_kind)
    except BaseException as error:  # A program's KeyboardInterrupt must not end the worker.
        frame = traceback.extract_tb(error.__traceback__)[-1]
        print(f"scenario={scenario_name} seed={seed}: {frame.name}: {error!r:.300}", flush=True)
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
    parser.add_argument("--all-scenarios", action="store_true", help="run the seeds in each named scenario")
    parser.add_argument("--replay", choices=["restricted", "full"], help="by default each seed chooses")
    options = parser.parse_args()
    seeds = range(options.first, options.first + options.seeds)
    runs = list(product(SCENARIOS if options.all_scenarios else [options.scenario], seeds, [options.replay]))
    totals = Counter()
    if options.trace:
        for scenario_name, seed, replay_kind in runs:
            totals += run_seed(
                seed, scenario_name, lambda *items: print(*items, file=sys.stderr), replay_kind
            )
    else:
        with Pool(options.jobs) as pool:
            totals = sum(pool.imap_unordered(_try_seed, runs, chunksize=5), totals)
    print(*(f"{name}={totals[name]:.0f}" for name in sorted({*totals, "failed_seeds"})))
    sys.exit(totals["failed_seeds"] > 0)


if __name__ == "__main__":
    main()
