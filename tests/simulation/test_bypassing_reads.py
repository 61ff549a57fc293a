"""Random blocks that do not wait, with reads beside them, while nodes restart."""

from contextlib import nullcontext
from random import Random

import numpy as np
import pytest

import reorder as ro
from tests.simulation import kernels
from tests.simulation.test_stale_effects import TILE_COUNT, EffectRun
from tests.support import mark_long_seeds

KEYS = [..., 3, slice(2, None, 3), [9, 1, 4]]


def launch_stall(array, **keywords):
    return ro.map_blocks(kernels.stall_tile, array, dtype=np.int64, **keywords)


def check_read(random, array, expected):
    key = random.choice(KEYS)
    np.testing.assert_array_equal(array[key].compute(), expected[key])


def connect_run(seed):
    run, random = EffectRun(seed), Random(seed)
    commit_interval = random.choice([0, 0.5, 1000])
    return (
        run,
        random,
        run.connect(mode=random.choice(["precise", "deferred"]), commit_interval=commit_interval),
    )


def schedule_restart(run, random):
    node_id = random.choice(sorted(run.cluster.nodes))
    run.cluster.scheduler.call_later(random.expovariate(2), run.restart_node, node_id, random.uniform(0, 8))


@pytest.mark.parametrize("seed", mark_long_seeds(range(60), 12))
def test_reads_beside_a_block_match_the_state_that_survives_it(seed):
    run, random, connection = connect_run(seed)
    ending, values = ["success", "error", "cancel"][seed % 3], np.arange(TILE_COUNT)
    with connection as session:
        unchanged, early, late = (ro.asarray(values, chunks=1) for _ in range(3))
        if random.random() < 0.5:
            session.sync()
        unchanged += 1
        schedule_restart(run, random)
        with ro.deferred(wait=False) as job:
            early[...] = launch_stall(early, seconds=0.1) + 2
            seconds = 1e6 if ending == "cancel" else random.choice([0.1, 1])
            _result = launch_stall(unchanged, seconds=seconds, failing=[(7,)] * (ending == "error"))
            late[...] = 5
        for _ in range(random.randrange(1, 12)):
            run.backend.sleep(random.expovariate(random.choice([1, 100])))
            check_read(random, *random.choice([(unchanged, values + 1), (early, 3 * values + 2)]))
        check_read(random, early, 3 * values + 2)
        assert not session.faults
        collect = random.choice([job.result, late.compute, lambda: late[3].compute(), session.sync])
        if ending == "cancel":
            assert job.cancel()
        elif ending == "error":
            for function in (collect, job.result):
                with pytest.raises(kernels.TileError):
                    function()
        else:
            check_read(random, late, np.full(TILE_COUNT, 5))
            job.result()
        session.sync()
        assert job.done()
        assert len(session.faults) == (ending != "success")
        check_read(random, unchanged, values + 1)
        check_read(random, early, 3 * values + 2)
        check_read(random, late, np.full(TILE_COUNT, 5) if ending == "success" else values)


@pytest.mark.parametrize("seed", mark_long_seeds(range(30), 6))
def test_launches_that_queue_beyond_the_window_are_dispatched_within_it(seed):
    run, random, values = EffectRun(seed), Random(seed), np.arange(TILE_COUNT)
    failing_step = random.randrange(10)
    settings = {"max_window_bytes": 2 * values.nbytes, "commit_interval": random.choice([0, 0.5, 1000])}
    with run.connect(**settings) as session:
        total = ro.asarray(values, chunks=1)
        session.sync()
        schedule_restart(run, random)
        start_time = run.backend.get_time()
        with ro.deferred(wait=False) as job:
            for step in range(6):
                total[...] = launch_stall(total, seconds=1, failing=[(7,)] * (step == failing_step))
                total += 1
        assert run.backend.get_time() < start_time + 0.5
        with pytest.raises(kernels.TileError) if failing_step < 6 else nullcontext():
            job.result()
        for _ in range(min(6, failing_step)):
            values = 3 * values + 1
        np.testing.assert_array_equal(total.compute(), values)
        assert session.channel.get_statistics()["window_peak_bytes"] <= settings["max_window_bytes"]


def test_rollback_to_the_last_commit_fails_a_handle_that_had_finished():
    run = EffectRun(0)
    with run.connect(commit_interval=1000, recovery_timeout=3) as session:
        with ro.deferred(wait=False) as job:
            _result = launch_stall(ro.asarray(np.arange(TILE_COUNT), chunks=1), seconds=0)
        job.result()
        for node_id in ("node-1", "node-2"):
            run.cluster.nodes[node_id].process.kill()
        for function in (session.sync, job.result):
            with pytest.raises(ro.NodeLostError):
                function()
        assert len(session.faults) == 1


@pytest.mark.parametrize("is_detectable", [False, True])
def test_value_that_a_bypassing_read_has_shown_never_changes_silently(is_detectable):
    run = EffectRun(0)
    with run.connect(commit_interval=1000) as session:
        values = ro.asarray(np.arange(TILE_COUNT), chunks=1)
        session.sync()
        with ro.deferred(wait=False) as job:
            keywords = {"slot": 0, "noisy_tile": (0,), "is_detectable": is_detectable}
            noisy = ro.map_blocks(kernels.add_noise, values, dtype=np.int64, **keywords)
            _endless = launch_stall(values, seconds=1e6)
        expected = noisy.compute()
        assert not job.done()
        run.restart_node(session.channel.view.get_block_primary(noisy.get_expression().version, 0).node_id, 1)
        run.backend.sleep(10)
        if is_detectable:
            np.testing.assert_array_equal(noisy.compute(), expected)
            assert not job.done()
        else:
            for function in (noisy.compute, job.result):
                with pytest.raises(ro.NodeLostError, match="not reproducible"):
                    function()
