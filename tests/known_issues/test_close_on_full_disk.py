"""Replacements and a later upload fit on disk, although not together with the first snapshot."""

from unittest.mock import patch

import numpy as np
import pytest

import reorder as ro
from tests.support import wait_until

VALUES = np.arange(float(1 << 17))


def upload_values(values):
    return ro.asarray(values, chunks=1 << 14)


def wait_for_background_commit(session):
    """Shorten commit_interval until one has ended. A sync point would also send the postponed drops."""
    wait_until(lambda: not session.queue.batch)
    wait_until(lambda: session.channel.retired_load >= session.queue.submitted_load)
    with patch.object(session.backend.core.committer.policy, "_interval", 0.05):
        wait_until(lambda: not session.inspect_core(lambda core: core.has_uncommitted_launches))


def check_replacements(data_directory, commits_temporary):
    def upload_temporary():
        temporary = upload_values(VALUES)
        if commits_temporary:
            wait_for_background_commit(client.session)
        return temporary

    options = {"executors_per_node": 1, "disk_limit": "6MiB", "data_directory": data_directory}
    with ro.LocalCluster(2, "256MiB", **options) as cluster:
        with ro.connect(cluster.address, commit_interval=3600) as client:
            first = upload_values(VALUES + 0.5)
            second = upload_values(VALUES * 2)
            _third = upload_values(VALUES * 5)
            client.sync(durable=True)
            second = upload_values(np.asarray(second) + 1)
            _third, second = upload_temporary() * 13.25 + 2, upload_values(VALUES + 3)
            wait_for_background_commit(client.session)
            _result = upload_values(np.asarray(first) + 35)
            wait_for_background_commit(client.session)
        with ro.connect(cluster.address) as client:
            assert {array[0].item() for array in client.recover_arrays().values()} >= {0.5, 2, 3}


@pytest.mark.long
def test_close_commits_replacements_that_fit_without_a_later_upload(tmp_path):
    check_replacements(tmp_path, commits_temporary=False)


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=ro.ClusterMemoryError, reason="the snapshot keeps a dead temporary")
def test_close_commits_replacements_after_a_background_commit_of_a_temporary(tmp_path):
    check_replacements(tmp_path, commits_temporary=True)
