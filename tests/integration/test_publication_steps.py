"""After a fault at any step of a publication in a directory, the store is the old or the new one."""

import errno
import os
import shutil
import signal
from functools import partial
from itertools import product

import pytest

from reorder.files.posix import publication, renames
from tests.publication_faults import OLD_VALUES, WRITES, StepCounter, check_each_step, write_values
from tests.unit.test_staging import reject_exchange, run_in_fork

pytestmark = [pytest.mark.usefixtures("client"), pytest.mark.filterwarnings("ignore::UserWarning")]


@pytest.fixture
def create_target(tmp_path, monkeypatch):
    """As on NFS, directories cannot be exchanged. The renames end with their client, as with its host."""
    monkeypatch.setattr(renames, "exchange_paths", reject_exchange)
    monkeypatch.setattr(publication, "_apply_in_subprocess", renames.apply_renames)
    write_values({"store": tmp_path / "old"}, OLD_VALUES)

    def create_target(index, has_old_store):
        if has_old_store:
            shutil.copytree(tmp_path / "old", tmp_path / str(index))
        return {"store": tmp_path / str(index)}

    return create_target


def intercept_steps(monkeypatch, run_step):
    """No power fails here, so the time of a real fsync is saved."""
    monkeypatch.setattr(os, "rename", partial(run_step, os.rename))
    monkeypatch.setattr(os, "fsync", partial(run_step, lambda descriptor: None))


@pytest.mark.long_except("replace-after")
@pytest.mark.parametrize(
    ("kind", "fault"),
    [*product(["replace", "append"], ["before", "after"]), *product(WRITES, ["persistent"])],
)
def test_failed_step(create_target, monkeypatch, kind, fault):
    counter = StepCounter(monkeypatch)

    def run_step(call, *args):
        is_fault = counter.count_step() or (fault == "persistent" and counter.has_faulted)
        if not is_fault or fault == "after":
            call(*args)
        if is_fault:
            raise OSError(errno.EDQUOT, os.strerror(errno.EDQUOT))

    intercept_steps(monkeypatch, run_step)
    assert set(check_each_step(create_target, kind, counter)) == {"old", "new"}


@pytest.mark.long
@pytest.mark.parametrize("kind", WRITES)
def test_killed_writer(create_target, monkeypatch, kind):
    counter = StepCounter(monkeypatch)

    def run_step(call, *args):
        if counter.count_step():
            os.kill(os.getpid(), signal.SIGKILL)
        call(*args)

    def run_write(counter, write):
        exit_code = run_in_fork(write)
        assert exit_code in (0, -signal.SIGKILL)
        return ({"old", "new"}, True) if exit_code else ({"new"}, False)

    intercept_steps(monkeypatch, run_step)
    states = check_each_step(create_target, kind, counter, run_write, is_chunked=False)
    assert set(states) == {"old", "new"} and states == sorted(states, reverse=True)
