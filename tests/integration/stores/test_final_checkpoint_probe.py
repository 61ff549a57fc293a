"""`reorder down` asks the nodes whether they reach its store, if that has no record of the cluster."""

import pytest
from click.testing import CliRunner

import reorder as ro
from reorder.cli.admin import stop_cluster
from reorder.files.checkpoints.catalog import read_catalog, read_manifest
from reorder.files.object_store.block_store import open_block_store
from tests.integration.test_automatic_checkpoints import start_cluster


@pytest.mark.long
def test_down_writes_to_a_shared_object_store_without_a_record(url, options):
    store = open_block_store(url, options)
    with start_cluster(url, nodes=1, checkpoint_options=options) as cluster:
        with ro.connect(cluster) as client:
            client.publish("x", ro.arange(4))
        store.delete_objects(list(store.list_objects()))
        result = CliRunner().invoke(stop_cluster, ["-c", cluster.address], catch_exceptions=False)
    assert result.exit_code == 0
    assert list(read_manifest(store, read_catalog(store).checkpoint_numbers[-1]).values) == ["x"]
