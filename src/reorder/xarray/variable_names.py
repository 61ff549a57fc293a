"""Records a notebook's variable names after each cell, and returns their values to a later client.

A name is returned only if the committed value of each of its arrays has the recorded fingerprint. Recording
takes no lock, sends nothing to the cluster and keeps no array.
"""

import logging
import os
import uuid
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

import xarray as xr
from msgspec import msgpack

from reorder.array.core.array import Array
from reorder.confinement.interpreter import get_ipython_shell
from reorder.driver.frontend.inventory import OUTPUT_ALIAS
from reorder.driver.frontend.session import Session
from reorder.driver.frontend.views import decode_views
from reorder.driver.launch import Register
from reorder.notebook.variable_files import ArrayLabel, VariableDirectory, VariableLabel, compute_fingerprint
from reorder.primitives.expressions import Expression
from reorder.xarray.objects import is_distributed
from reorder.xarray.variable_pickles import BlobCollector, IndexDigests, dump_object, load_object

_RECORDED_TYPE_IDS = set(map(id, (Array, xr.DataArray, xr.Dataset, xr.DataTree)))
_logger = logging.getLogger(__name__)


class VariableNames:
    def __init__(self, session: Session, directory: VariableDirectory, is_recording: bool) -> None:
        self._session, self._directory = session, directory
        self._pid, self._id_prefix = os.getpid(), uuid.uuid4().hex
        self._fingerprints: dict[str, tuple[Expression, bytes]] = {}
        self._indexes: IndexDigests = {}
        self._has_warned = False
        self._orphan_views: list[Array] = []
        """They keep the recorded views of a register that has a name and also remains an orphan."""
        self._inherited = self._written = directory.read_labels()
        """Of earlier clients, until recover_variables."""
        self._carried = self._select_current(self._inherited, session.registers.orphans)
        """The inherited labels that are passed to the next client, until this notebook binds their names."""
        try:
            self._write_labels(self._carried, BlobCollector({}))
        except OSError:
            directory.remove_index()
        self._shell: Any = get_ipython_shell() if is_recording else None
        if self._shell is not None:
            self._shell.events.register("post_run_cell", self.record_names)

    def close(self) -> None:
        self.release_orphan_views()
        if self._shell is not None:
            self._shell.events.unregister("post_run_cell", self.record_names)

    def release_orphan_views(self) -> None:
        """Call this after recover_arrays. An array that shares a register with a lazy copy becomes one."""
        for register in {view.register for view in self._orphan_views}:
            references = list((register.view_references or {}).values())
            arrays = [array for reference in references if (array := reference()) is not None]
            if any(array.is_lazy_copy and array.is_opened_variable for array in arrays):
                for array in arrays:
                    array.is_lazy_copy = True
        self._orphan_views.clear()

    def _get_fingerprint(self, register: Register) -> bytes:
        expression, item = register.get_value().expression, self._fingerprints.get(register.key)
        if item is None or item[0] is not expression:
            item = self._fingerprints[register.key] = expression, compute_fingerprint(expression)
        return item[1]

    def _select_current(
        self, labels: Mapping[str, VariableLabel], registers: Mapping[str, Register]
    ) -> dict[str, VariableLabel]:
        def is_current(array: ArrayLabel) -> bool:
            register = registers.get(array.key)
            return register is not None and self._get_fingerprint(register) == array.fingerprint

        return {
            name: item for name, item in labels.items() if item.arrays and all(map(is_current, item.arrays))
        }

    def record_names(self, cell_result: object = None) -> None:
        if self._shell is None or os.getpid() != self._pid or self._session.is_closed:
            return
        if not self._session.is_usable and self._directory.read_labels() != self._written:
            return  # A later client has replaced this one, and records its own names.
        try:
            self._record_variables(dict(self._shell.user_ns))
        except (Exception, KeyboardInterrupt) as error:
            self._directory.remove_index()  # It describes an earlier cell.
            self._written = {}
            if isinstance(error, Exception) and not self._has_warned:
                self._has_warned = True
                _logger.warning("Variable names are not recorded for recover_variables(): %s", repr(error))

    def _record_variables(self, namespace: dict[str, Any]) -> None:
        registers = {register.key: register for register in self._session.get_registers()}
        self._fingerprints = {key: item for key, item in self._fingerprints.items() if key in registers}
        unbound = {name: label for name, label in self._carried.items() if name not in namespace}
        self._carried = self._select_current(unbound, registers)
        labels, blobs = dict(self._carried), BlobCollector(self._indexes)
        for name, value in namespace.items():
            if id(type(value)) not in _RECORDED_TYPE_IDS or type(name) is not str:
                continue
            if not OUTPUT_ALIAS.fullmatch(name) and (type(value) is Array or is_distributed(value)):
                labels[name] = self._describe_variable(value, blobs)
        self._indexes = blobs.indexes
        self._write_labels(labels, blobs)

    def _write_labels(self, labels: dict[str, VariableLabel], blobs: BlobCollector) -> None:
        if labels != self._written:
            inherited_digests = {digest for label in self._inherited.values() for digest in label.digests}
            self._directory.write_labels(labels, blobs.serializers, inherited_digests)
            self._written = labels

    def _get_object_id(self, value: object) -> str:
        return f"{self._id_prefix}/{id(value)}"

    def _describe_variable(self, value: Any, blobs: BlobCollector) -> VariableLabel:
        with suppress(Exception):  # recover_variables reports the name.
            digests, arrays = ([], [value]) if type(value) is Array else dump_object(value, blobs)
            if all(array.session is self._session for array in arrays):
                return VariableLabel(
                    self._get_object_id(value), list(map(self._describe_array, arrays)), digests
                )
        return VariableLabel("", [], [])

    def _describe_array(self, array: Array) -> ArrayLabel:
        return ArrayLabel(
            array.register.key,
            self._get_fingerprint(array.register),
            msgpack.encode([array.views], enc_hook=int),
            self._get_object_id(array),
            self._get_object_id(array.alias_group),
            array.writeable,
            array.is_opened_variable,
            array.is_lazy_copy,
        )

    def recover_variables(self) -> dict[str, Any]:
        session = self._session
        with session.lock:
            session.check_open()
            is_lost = session.detect_snapshot_loss("recover_variables")
            orphans = session.registers.orphans
            labels = self._select_current(self._inherited, orphans)
            keys = {array.key for label in labels.values() for array in label.arrays}
            recorded_views = {key: orphans[key].get_value().views for key in keys}
            roots = {key: session.create_arrays(orphans[key], recorded_views[key]) for key in keys}
            variables = self._create_variables(labels)
            named_chains: set[tuple[str, Any]] = set()
            omitted_keys: set[str] = set()
            for name, label in self._inherited.items():
                if name in variables:
                    named_chains.update((item.key, decode_views(item.views)[0]) for item in label.arrays)
                else:
                    omitted_keys.update(item.key for item in label.arrays)
            # The caller may drop the result at once, so this precedes any drop.
            named_keys = {key for key, _ in named_chains}
            session.queue.recovered_keys |= named_keys & session.channel.snapshot.inherited_names
            for key in keys:
                chains = {(key, chain) for chain in decode_views(recorded_views[key])}
                if key not in omitted_keys and ((key, ()) in named_chains or chains <= named_chains):
                    del orphans[key]
                else:
                    self._orphan_views += roots[key]
            omitted_names, self._inherited = sorted(self._inherited.keys() - variables.keys()), {}
        if is_lost:
            _logger.warning(
                "Arrays that were not durable are lost, and their use raises DataLostError. "
                "client.recover_arrays() returns the earlier values of the durable snapshot."
            )
        if omitted_names:
            _logger.warning(
                "These variables are omitted, because their values at the end of the last cell are not "
                "available: %s. client.recover_arrays() returns the remaining arrays.",
                ", ".join(omitted_names),
            )
        return variables

    def _create_variables(self, labels: Mapping[str, VariableLabel]) -> dict[str, Any]:
        arrays: dict[str, Array] = {}
        alias_groups: dict[str, object] = {}
        for item in (item for label in labels.values() for item in label.arrays):
            if item.array_id not in arrays:
                (array,) = self._session.create_arrays(self._session.registers.orphans[item.key], item.views)
                array.writeable, array.is_lazy_copy = item.is_writeable, item.is_lazy_copy
                array.is_opened_variable = item.is_opened_variable
                array.alias_group = alias_groups.setdefault(item.alias_group_id, object())
                arrays[item.array_id] = array
        objects: dict[str, Any] = dict(arrays)
        for name, label in labels.items():
            if label.object_id not in objects:
                parts = [arrays[item.array_id] for item in label.arrays]
                try:
                    objects[label.object_id] = load_object(label.digests[0], parts, self._directory.read_file)
                except Exception as error:
                    _logger.warning("The variable %s cannot be loaded: %s", name, repr(error))
        return {name: objects[item.object_id] for name, item in labels.items() if item.object_id in objects}
