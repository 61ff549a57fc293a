"""Updates of a saved array whose old value is still referenced."""

import pytest

import reorder as ro
from tests.integration.test_notebook_kernel import connect_kernel as connect_kernel
from tests.integration.test_notebook_kernel import running_kernel as running_kernel
from tests.simulation.test_durable_updates import VALUES, DurableRun, read_available_values

pytestmark = pytest.mark.long


@pytest.fixture
def shared_cluster():
    """Give connect_kernel its own cluster, which the test restarts."""
    with ro.LocalCluster(2, "128MiB", executors_per_node=1) as cluster:
        yield cluster


def test_exit_keeps_the_last_update_although_a_later_local_holds_the_old_value():
    def run_program():
        array = run.save_array()
        previous = array
        array = previous + 1

    run = DurableRun(0)
    with run.connect() as session:
        run_program()
        session.postpone_drops()
        session.close()
    with run.connect() as session:
        assert (VALUES + 1).tolist() in read_available_values(session.recover_arrays().values())


@pytest.mark.parametrize(
    "cell",
    [
        "saved = saved + 10; saved.compute(); time.sleep(3)",
        "saved = saved + 1; client.sync(); rejected = saved; saved = _; saved = saved + 10; client.sync()",
    ],
    ids=["background_commit", "undo"],
)
def test_successor_of_a_displayed_array_is_saved(connect_kernel, shared_cluster, cell):
    kernel = connect_kernel()
    kernel.run_valid_cell("saved = ro.arange(4).persist(); client.sync(durable=True); saved")
    kernel.run_valid_cell(cell)
    # The restart alone depends on timing, because nodes write any block after WRITE_BEHIND_AGE_SECONDS.
    kernel.run_valid_cell("assert saved.register.key in client.session.channel.snapshot.keys")
    shared_cluster.restart()
    assert kernel.run_valid_cell("print(saved.compute().tolist())").text == "[10, 11, 12, 13]\n"
