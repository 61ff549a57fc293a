"""Stages an update of a store that only this process can write. See zarr_transaction.StagingArea."""

import os
from collections.abc import Callable, Collection, Hashable, Sequence
from itertools import groupby
from pathlib import Path

from zarr.abc.store import Store
from zarr.storage import LocalStore, StorePath

from reorder.files.chunk_files import FileWriter, check_versions
from reorder.files.locations import join_key
from reorder.files.object_store.clients import IcechunkClient
from reorder.files.object_store.event_loop import run_concurrently, wait_for
from reorder.files.object_store.fsspec_clients import FsspecClient
from reorder.files.object_store.icechunk_view import allow_missing_nodes
from reorder.files.object_store.store_client import StoreClient
from reorder.files.zarr_keys import get_publication_rank, is_metadata_key


class ApplyingClient(StoreClient):
    """Writes to the target itself, where an empty file is a removal."""

    async def write_object(self, key: str, data: bytes) -> None:
        await (super().write_object(key, data) if data else self.store.delete(key))


class ClientStagingArea:
    """The values pass through a temporary directory."""

    is_empty: bool | None = None
    node_paths: Collection[str] = ()

    def __init__(self, client: StoreClient, directory: str) -> None:
        self._client = client
        self._directory = directory
        self._initial_versions: dict[str, dict[str, Hashable]] = {}
        self.target: Store = client.store
        wait_for(self.target._ensure_open())
        self.staged = StorePath(LocalStore(directory))

    def get_path(self, key: str) -> str:
        return self._client.get_url(key)

    async def record_versions(self, prefix: str) -> None:
        self._initial_versions[prefix] = await self._list_versions(prefix)

    async def _list_versions(self, prefix: str) -> dict[str, Hashable]:
        """Most of these stores have no versions, so the metadata is compared by its contents."""
        client = self._client
        if not isinstance(client, FsspecClient):
            client = StoreClient(allow_missing_nodes(self.target))
        keys = {join_key(prefix, name): info for name, info in (await client.list_objects(prefix)).items()}
        return {
            key: await client.read_object(key) if is_metadata_key(key) else info.version
            for key, info in keys.items()
        }

    def _check_replaced(self) -> None:
        for prefix, versions in self._initial_versions.items():
            check_versions(versions, wait_for(self._list_versions(prefix)), self.get_path)

    def create_writer(self, prefix: str) -> FileWriter | None:
        return None

    def prepare_tasks(self, replaced: Collection[str], staged_keys: Collection[str]) -> None:
        pass

    def publish(
        self, replaced: Collection[str], validate: Callable[[], None], task_results: Sequence[str]
    ) -> None:
        validate()
        self._check_replaced()
        try:
            try:
                wait_for(self.copy_files(self.target, replaced))
            except KeyboardInterrupt:
                wait_for(self.copy_files(self.target, replaced))
                raise
        except Exception as error:
            os.rename(self._directory, kept_directory := f"{self._directory}-kept")
            os.mkdir(self._directory)
            error.add_note(
                f"{self._client.get_url()} may be partly written. The new files are in {kept_directory}, "
                "where an empty file stands for a removal."
            )
            raise

    async def copy_files(self, store: Store, replaced: Collection[str]) -> None:
        """Apply the staged files to store."""
        client = ApplyingClient(store)

        async def copy_file(key: str) -> None:
            await client.write_object(key, Path(self._directory, key).read_bytes())

        for prefix in replaced:
            if await StoreClient(allow_missing_nodes(store)).list_objects(prefix):
                await store.delete_dir(prefix)
        paths = (path for path in Path(self._directory).rglob("*") if path.is_file())
        keys = [os.path.relpath(path, self._directory) for path in paths]
        # Icechunk accepts no chunk before its metadata.
        keys.sort(key=get_publication_rank, reverse=isinstance(self._client, IcechunkClient))
        for _, group in groupby(keys, get_publication_rank):
            await run_concurrently(copy_file, group, limit=4)
