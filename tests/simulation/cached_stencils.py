"""The programs of tests.random_stencil_programs in the simulator, with faults between and in statements.

python -m tests.simulation.cached_stencils FIRST_SEED SEED_COUNT
"""

import logging
import sys
from collections import Counter
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from random import Random
from unittest.mock import patch

import numpy as np

from reorder.driver.settings import Settings
from tests.capacity_support import limit_capacity
from tests.random_stencil_programs import StencilProgram, assert_close
from tests.simulation import driver_adapter, files_adapter, front_end_adapter, node_adapter
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.cluster_faults import FaultInjector, Profile

FAULT_NAMES = ("restart_node", "restart_node", "replace_node", "pause_node", "stagger_epoch", "drain_nodes")


@dataclass(frozen=True)
class RandomSource:
    seed: int
    shape: tuple

    def __getitem__(self, slices):
        return np.random.default_rng(self.seed).random(self.shape)[slices]


class SimulatedStencilProgram(StencilProgram):
    def open_archive(self, directory, seed, shape):
        source = RandomSource(seed, shape)
        return files_adapter.open_maps(source), source[...]


@contextmanager
def open_cluster(seed, capacity_bytes, **settings):
    """Yield a cluster of four nodes with one executor each, and the session of its driver."""
    with limit_capacity(capacity_bytes):
        cluster = SimulatedCluster(seed, 4, memory_bytes=1 << 28, executor_counts=[1])
        cluster.on_task = lambda state: None
        settings = Settings(runahead=False, min_block_elements=1, max_block_elements=1 << 13, **settings)
        session = front_end_adapter.open_session(cluster.start_driver(settings))
        try:
            yield cluster, session
        finally:
            front_end_adapter.abandon_session(session)


def run_seed(seed):
    """Return the statistics of the driver. A wrong value, an error or a hang raises."""
    random = Random(seed)
    shape = (6, random.randrange(100, 170), random.randrange(100, 170))
    capacity_bytes = int(random.choice((0.7, 0.8, 0.9, 0.9, 1, 1.2, 1.5)) * 8 * np.prod(shape))
    mode, interval = random.choice(["precise", "deferred", "deferred"]), random.choice([0.003, 0.5, 1000])
    with ExitStack() as resources:
        for adapter in (node_adapter, driver_adapter) if seed % 2 else ():
            for replacement in adapter.draw_constants(random):
                resources.enter_context(patch.object(*replacement))
        cluster, session = resources.enter_context(
            open_cluster(seed, capacity_bytes, mode=mode, commit_interval=interval)
        )
        injector, backend = (
            FaultInjector(cluster, Profile.SINGLE, FAULT_NAMES, lambda *_: None),
            session.backend,
        )
        program = SimulatedStencilProgram(session, None, random, shape, (16, 20, 32, 48))
        try:
            for _ in range(5):
                while not injector.is_idle and random.random() < 0.9:
                    backend.sleep(0.5)
                if random.random() < 0.7:
                    delay = random.choice([0, 0.1, 0.5, 2]) * random.random()
                    cluster.scheduler.call_later(delay, injector.schedule_fault)
                cluster.record_progress()
                program.run_statement()
                backend.sleep(random.choice([0, 0, 0.1, 1]) * random.random())
            while program.pairs:
                cluster.record_progress()
                assert_close(*program.pairs.pop())
        except Exception as error:
            error.add_note(f"{seed=} {mode=} statements={program.log}")
            raise
        return driver_adapter.get_statistics(backend.core)


def main():
    first_seed, seed_count = map(int, sys.argv[1:])
    logging.disable(logging.WARNING)
    totals = Counter()
    for seed in range(first_seed, first_seed + seed_count):
        try:
            totals += run_seed(seed)
        except Exception as error:
            totals["failed_seeds"] += 1
            print(f"{seed=}: {error!r:.300}", flush=True)
    names = ("cache_hits", "cache_blocks_repaired", "recoveries", "replays_full", "failed_seeds")
    print({name: totals[name] for name in names})
    sys.exit(totals["failed_seeds"] > 0)


if __name__ == "__main__":
    main()
