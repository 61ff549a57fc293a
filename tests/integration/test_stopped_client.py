"""A client that its cluster has stopped or rejected gives no answer from its former catalog."""

from contextlib import closing

import pytest

import reorder as ro


@pytest.mark.long
def test_published_names_raise_after_the_client_has_stopped():
    with (
        ro.LocalCluster(1, "128MiB", executors_per_node=1) as cluster,
        closing(ro.connect(cluster)) as client,
    ):
        client.publish("result", ro.arange(10))
        client.sync()
        cluster.close()
        with pytest.raises(ro.ClusterError, match="shut down"):
            client.get_published_names()
