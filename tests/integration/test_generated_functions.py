"""Seeded programs that combine language features, module locations, modes and preceding failures."""

import random

import numpy as np
import pytest

import reorder as ro
from tests.integration.language_features import FEATURES
from tests.integration.test_object_graph import LOCATIONS
from tests.integration.test_object_graph import define_program as define_program
from tests.integration.test_user_modules import write_module as write_module
from tests.support import connect_to_empty_cluster, mark_long_seeds

MODES = {"blocking": {"runahead": False}, "runahead": {}, "deferred": {"mode": "deferred"}}
STEP_SOURCE = """
        import os, zlib
        STEP, HISTORY = 0, []
        class Defaults:
            weight = 1
        class Settings(Defaults):
            pass
        def advance_tile(tile):
            state = list(map(function, ITEMS)), STEP, HISTORY, Settings.weight, os.getenv("OWN_FAILED")
            return tile + zlib.crc32(repr(state).encode()) % 1000
        def fail_tile(tile):
            global STEP
            STEP = Settings.weight = os.environ["OWN_FAILED"] = "failed"
            HISTORY.append(tile.fill(-1))
            raise ZeroDivisionError
"""


@pytest.mark.parametrize("mode", MODES)
@pytest.mark.parametrize("seed", mark_long_seeds(range(8), 1))
def test_generated_program_equals_its_run_in_the_client(shared_cluster, define_program, seed, mode):
    generator = random.Random(f"{seed} {mode}")
    with connect_to_empty_cluster(shared_cluster, min_block_elements=1, **MODES[mode]) as client:
        for feature in generator.sample(sorted(FEATURES), 3):
            module = define_program(FEATURES[feature] + STEP_SOURCE, location := generator.choice(LOCATIONS))
            array = ro.asarray(expected := np.arange(6), chunks=1)
            for module.STEP in range(6):
                if generator.random() < 0.25:
                    with pytest.raises(ZeroDivisionError):
                        ro.map_blocks(module.fail_tile, array, dtype=int)
                        client.sync()
                if "weight" in vars(module.Settings):
                    del module.Settings.weight
                elif generator.random() < 0.5:
                    module.Settings.weight = 2
                array = ro.map_blocks(module.advance_tile, array, dtype=int)
                expected = module.advance_tile(expected)
            np.testing.assert_array_equal(array, expected, f"feature={feature}, location={location}")
