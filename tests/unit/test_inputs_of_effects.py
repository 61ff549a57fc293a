"""Of the tasks with external effects, only those of built-in kernels read their node's blocks in place."""

import numpy as np
import pytest

from reorder.executor.messages import TaskStatus
from reorder.primitives.payload import pack_importable, pack_object
from tests.executor_support import ExecutorProcess


def report_copy(tile):
    owner = tile
    while isinstance(owner.base, np.ndarray):
        owner = owner.base
    return np.full_like(tile, owner.flags.owndata)


@pytest.mark.long
def test_only_a_function_of_the_user_gets_a_copy(tmp_path):
    with ExecutorProcess(tmp_path) as executor:
        for pack, is_copied in [(pack_importable, False), (pack_object, True)]:
            assert executor.run_task(report_copy, pack=pack, side_effects=True).status == TaskStatus.SUCCESS
            np.testing.assert_array_equal(executor.values, is_copied)
