"""A run that fails is a result of its benchmark."""

import signal
from contextlib import contextmanager
from types import SimpleNamespace
from unittest.mock import Mock

import reorder as ro
from benchmarks import beyond_memory


def test_cluster_that_fails_to_close_after_a_timeout_does_not_end_the_comparison(tmp_path, monkeypatch):
    @contextmanager
    def start_cluster():
        yield Mock()
        raise ro.ClusterError("blocks were not saved")

    monkeypatch.setattr(beyond_memory, "signal", Mock(spec=signal))
    options = SimpleNamespace(directory=tmp_path, minio_path=None, timeout_seconds=1, data_bytes=1)
    with beyond_memory.serve_runs(options, start_cluster, beyond_memory.raise_timeout) as run_variant:
        for variant in ("array", "xarray"):
            assert "--timeout; closing the cluster raised ClusterError" in run_variant(variant)["failure"]
