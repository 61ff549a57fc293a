"""A stop and a restart of the whole cluster change no value, or the command fails."""

import pickle

import numpy as np
import pytest
import xarray as xr

import reorder as ro

pytestmark = pytest.mark.long


def start_cluster(directory, nodes=2, **options):
    return ro.LocalCluster(nodes, "128MiB", executors_per_node=1, data_directory=directory, **options)


def test_restart_does_not_migrate_descriptions_again(tmp_path):
    dataset = xr.Dataset({"t": ("x", np.arange(100.0))})
    dataset.encoding["source"] = dataset.attrs["source"] = "https://example.org/era5?tab=overview"
    expected = np.bytes_(pickle.dumps(dataset))
    with start_cluster(tmp_path) as cluster, ro.connect(cluster) as client:
        client.publish("records", ro.full(3, expected))
    with start_cluster(tmp_path) as cluster, ro.connect(cluster) as client:
        assert client.get_published("records").compute()[0] == expected
