"""Searches for the bugs that the simulator must detect.

python -m tests.simulation.planted_bugs SEED_COUNT [NAME ...] prints how many seeds detect each.
"""

import sys

from tests.simulation import driver_bugs, node_bugs, replay_bugs
from tests.simulation.block_stores import Violation
from tests.simulation.system import run_seed

PLANTED_BUGS = driver_bugs.PLANTED_BUGS | node_bugs.PLANTED_BUGS | replay_bugs.PLANTED_BUGS


def iterate_detections(plant_bug, seeds):
    """Yield (seed, exception) for each seed in which a check of the simulator rejects the bug.

    Another exception shows only that the bug crashes the code, or that its patch no longer fits.
    """
    for seed in seeds:
        try:
            with plant_bug():
                run_seed(seed, PLANTED_BUGS[plant_bug])
        except Violation as error:
            yield seed, error
        except Exception:
            continue


def main():
    seeds = range(int(sys.argv[1]))
    for plant_bug in PLANTED_BUGS:
        if plant_bug.__name__ in sys.argv[2:] or len(sys.argv) == 2:
            detections = [(seed, f"{error!r:.40}") for seed, error in iterate_detections(plant_bug, seeds)]
            print(f"{plant_bug.__name__}: {len(detections)} of {len(seeds)} seeds, first {detections[:4]}")


if __name__ == "__main__":
    main()
