"""Stages an update of an Icechunk session in forks of it, which publication merges into the session.

A chunk that a task writes is referenced only by that task's fork, so a late or repeated task changes nothing.
The session must have no uncommitted changes: a merge refuses or ignores new metadata of the nodes in those.
"""

import base64
import pickle
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import Any

from reorder.files.chunk_files import FileWrite
from reorder.files.object_store.client_staging import ApplyingClient, ClientStagingArea
from reorder.files.object_store.clients import IcechunkClient
from reorder.files.object_store.event_loop import wait_for
from reorder.files.object_store.writers import write_objects
from reorder.primitives.execution import send_result


class ForkWriter:
    """See chunk_files.FileWriter. It sends its changes to the client as the result of the task."""

    def __init__(self, prefix: str) -> None:
        self._prefix = prefix
        self.pickled_fork = b""

    def write_files(self, writes: Iterable[FileWrite]) -> None:
        fork = pickle.loads(self.pickled_fork)
        write_objects(ApplyingClient(fork.store), self._prefix, writes)
        send_result(base64.b64encode(pickle.dumps(fork)).decode())


class IcechunkStagingArea(ClientStagingArea):
    def __init__(self, client: IcechunkClient, directory: str, fork: Any) -> None:
        super().__init__(client, directory)
        self._session = client.get_session()
        self._fork = fork
        self._writers: list[ForkWriter] = []

    def create_writer(self, prefix: str) -> ForkWriter:
        self._writers.append(ForkWriter(prefix))
        return self._writers[-1]

    def prepare_tasks(self, replaced: Collection[str], staged_keys: Collection[str]) -> None:
        wait_for(self.copy_files(self._fork.store, replaced))
        # Icechunk 2 merges no forks that share a deletion, and Icechunk 1 forks no changed session.
        pickled_fork = pickle.dumps(IcechunkClient(self._fork.store).fork_session() or self._fork)
        for writer in self._writers:
            writer.pickled_fork = pickled_fork

    def publish(
        self, replaced: Collection[str], validate: Callable[[], None], task_results: Sequence[str]
    ) -> None:
        self._fork.merge(*[pickle.loads(base64.b64decode(text)) for text in task_results])
        validate()
        self._check_replaced()
        self._session.merge(self._fork)
