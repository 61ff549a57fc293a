"""Stages and checks rioxarray's to_raster, so that a failure leaves the old files."""

import os
import re
import shutil
import sys
import tempfile
import warnings
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from contextvars import ContextVar
from functools import partial
from importlib import import_module
from pathlib import Path
from typing import Any

from reorder.durability import sync_path
from reorder.files.gdal_options import resolve_virtual_path
from reorder.files.locations import is_remote_url, resolve_path
from reorder.files.posix.staging import begin_attempt, publish_files
from reorder.files.sessions import WriteBarrier
from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.compat.writing.encoding import resolve_unsigned_encoding
from reorder.xarray.compat.writing.raster_checks import RasterCheck
from reorder.xarray.compat.writing.raster_uploads import remove_file, upload_file
from reorder.xarray.foreign_operands import is_foreign_array
from reorder.xarray.storing import PendingWrite

_SIDECAR_SUFFIXES = (".aux.xml", ".msk", ".ovr")
"""GDAL removes these files when it replaces their raster."""
_DATASET_DIMENSION_PATTERN = re.compile(r"band_[0-9a-f-]{36}")
"""rioxarray stacks the variables of a Dataset along this dimension."""

_current_check: ContextVar[RasterCheck | None] = ContextVar("reorder_raster_check", default=None)


def write_raster(original: Original, self: Any, raster_path: Any, **options: Any) -> Any:
    data = self._obj.copy(deep=False)
    vars(data.rio).update(
        vars(self), _obj=data
    )  # The accessor holds settings, such as the spatial dimensions.
    self = data.rio
    resolve_unsigned_encoding(data.variable)
    for band_key, key in (("scales", "scale_factor"), ("offsets", "add_offset")):
        if key not in data.encoding and _has_unpacked_bands(data):
            data.encoding.pop(band_key, None)
    is_written_by_dask = bool(options.get("lock") and data.chunks and is_foreign_array(data.data))
    if not options.get("compute", True) and is_written_by_dask:
        data.data = data.data.copy()
        raster_path = _find_local_path(raster_path) or raster_path
        return PendingWrite(
            partial(write_raster, original, self, raster_path, **{**options, "compute": True})
        )
    nodata = self.nodata if self.encoded_nodata is None else self.encoded_nodata
    check = RasterCheck(data.name, nodata, options, is_written_by_dask)
    with ExitStack() as stack:
        stack.callback(_current_check.reset, _current_check.set(check))
        write = partial(original, self, **options)
        if (path := _find_local_path(raster_path)) is not None:
            _stage_raster(write, path, check)
        elif _is_virtual_path(raster_path) and not options.get("opener"):
            stage = import_module("rasterio.env").ensure_env_with_credentials(_stage_virtual_raster)
            stage(os.fspath(raster_path), write, check)
        else:
            write(raster_path)
    # With Dask data this call would return a Delayed. An Array has been written already.
    is_deferred = not options.get("compute", True) and options.get("lock") and data.chunks
    return PendingWrite(lambda: None) if is_deferred else None


def _has_unpacked_bands(data: Any) -> bool:
    """For a Dataset, and with mask_and_scale, rioxarray records band scales beside unpacked values."""
    is_dataset = any(map(_DATASET_DIMENSION_PATTERN.fullmatch, map(str, data.dims)))
    # Without mask_and_scale, opening leaves the packing in attrs.
    return is_dataset or ("rasterio_dtype" in data.encoding and "scale_factor" not in data.attrs)


def _find_local_path(raster_path: Any) -> Path | None:
    """Return None for a file object, a virtual file system, and a path for which GDAL raises."""
    if not isinstance(raster_path, str | os.PathLike):
        return None
    if is_remote_url(name := os.fspath(raster_path)) or name.startswith("/vsi"):
        return None
    path = Path(name.removeprefix("file://"))
    return Path(resolve_path(path.parent), path.name) if path.parent.is_dir() and not path.is_dir() else None


def _is_virtual_path(raster_path: Any) -> bool:
    name = os.fspath(raster_path) if isinstance(raster_path, str | os.PathLike) else ""
    return is_remote_url(name) or (name.startswith("/vsi") and not name.startswith("/vsistdout"))


def _stage_virtual_raster(url: str, write: Original, check: RasterCheck) -> None:
    target, barrier = resolve_virtual_path(url), WriteBarrier()
    prefix, _, name = target.rpartition("/")
    old_sidecars = {target + suffix for suffix in _SIDECAR_SUFFIXES} | _list_sidecars(target, check)
    with tempfile.TemporaryDirectory(prefix="reorder-staging-") as directory:
        new_path, datasets = Path(directory, name), import_module("rasterio.shutil")
        if "append_subdataset" in map(str.lower, check.options) and datasets.exists(target):
            datasets.copyfiles(target, new_path)
        write(new_path)
        _replace_header_path(new_path, target)
        check.check_files(new_path, sys.modules["rasterio"].open)
        barrier.protect_readers([target, *old_sidecars])
        barrier.commit_launches()
        sources = filter(Path.is_file, Path(directory).rglob("*"))
        # The upload of the raster is the likeliest to fail, and must do so before a sidecar file has changed.
        for source in sorted(sources, key=lambda path: path != new_path):
            upload_file(source, f"{prefix}/{source.relative_to(directory)}")
        for sidecar in sorted(old_sidecars):
            if not os.path.exists(new_path.with_name(Path(sidecar).name)):
                remove_file(sidecar)


def _stage_raster(write: Original, path: Path, check: RasterCheck) -> None:
    barrier, target = WriteBarrier(), Path(resolve_path(path))
    old_sidecars = {
        Path(name) for item in {path, target} if item.is_file() for name in _list_sidecars(str(item), check)
    }
    with ExitStack() as stack:
        attempts = {target: (attempt := stack.enter_context(begin_attempt(str(target))))}
        # The name selects the driver, and the names of the sidecar files.
        new_path = Path(attempt.temporary_directory, path.name)
        if ".kmz" in target.name.lower():
            # GDAL would take the staging directory, whose name contains that of target, for the archive.
            link = Path(stack.enter_context(tempfile.TemporaryDirectory()), "staging")
            link.symlink_to(attempt.temporary_directory)
            new_path = link / path.name
        if "append_subdataset" in map(str.lower, check.options):
            for suffix in ("", *_SIDECAR_SUFFIXES):
                with suppress(FileNotFoundError):
                    shutil.copyfile(f"{path}{suffix}", f"{new_path}{suffix}")
        write(new_path)
        _replace_header_path(new_path, path)
        check.check_files(new_path, sys.modules["rasterio"].open)
        sync_path(new_path.rename(attempt.staged_path))
        sidecars = dict.fromkeys(old_sidecars) | _plan_sidecars(new_path, {path, target})
        for destination, source in sidecars.items():
            if destination not in attempts:
                attempts[destination] = stack.enter_context(begin_attempt(str(destination)))
                if source is not None:
                    _copy_sidecar(source, Path(attempts[destination].staged_path))
        barrier.protect_readers(list(map(str, attempts)))
        barrier.commit_launches()
        publish_files(attempts.values())


def _replace_header_path(new_path: Path, final_path: str | Path) -> None:
    """The description in an ENVI header, which becomes an attribute, is the path that GDAL wrote."""
    for header_path in set(new_path.parent.glob("*.hdr")) - {new_path}:
        if (header := header_path.read_bytes()).startswith(b"ENVI"):
            header_path.write_bytes(header.replace(os.fsencode(new_path), os.fsencode(final_path)))


def _list_sidecars(path: str, check: RasterCheck) -> set[str]:
    """Return the files of the raster at path that GDAL would remove with it, such as .prj and world files."""
    if "append_subdataset" in map(str.lower, check.options):
        return set()
    with (
        warnings.catch_warnings(action="ignore"),
        suppress(OSError),
        sys.modules["rasterio"].open(path) as dataset,
    ):
        # The other files of a VRT are its sources.
        names, stem = dataset.files if dataset.driver != "VRT" else (), os.path.splitext(path)[0]
        return {name for name in names if name != path and name.startswith(f"{stem}.")}
    return set()


def _plan_sidecars(new_path: Path, paths: set[Path]) -> dict[Path, Path | None]:
    """Return the source of each sidecar file, or None to remove it. A symbolic link has its own."""
    old_files = [Path(f"{path}{suffix}") for path in paths for suffix in _SIDECAR_SUFFIXES]
    sources: dict[Path, Path | None] = dict.fromkeys(filter(Path.exists, old_files))
    for source in new_path.parent.iterdir():
        for path in paths:
            has_full_name = source.name.startswith(new_path.name + ".")
            old, new = (new_path.name, path.name) if has_full_name else (new_path.stem, path.stem)
            sources.update(_iterate_destinations(source, path.with_name(source.name.replace(old, new, 1))))
    return sources


def _iterate_destinations(source: Path, destination: Path) -> Iterator[tuple[Path, Path]]:
    """Yield (destination, source) pairs. An existing directory, as of KML tiles, keeps its other entries."""
    if destination.exists() and destination.is_dir() != source.is_dir():
        kind = "directory" if source.is_dir() else "file"
        raise FileExistsError(f"the raster needs a {kind} at {destination}, which exists and is not one")
    if destination.is_dir():
        for child in source.iterdir():
            yield from _iterate_destinations(child, destination.resolve() / child.name)
    else:
        yield destination, source


def _copy_sidecar(source: Path, destination: Path) -> None:
    """Copy a file or a directory durably."""
    if source.is_dir():
        destination.mkdir()
        for child in source.iterdir():
            _copy_sidecar(child, destination / child.name)
    else:
        shutil.copyfile(source, destination)
    sync_path(destination)


def encode_window(original: Original, variable: Any, /, *args: Any, **options: Any) -> Any:
    check = _current_check.get()
    return original(variable, *args, **options) if check is None else check.encode_window(variable)


def list_patches() -> list[Patch]:
    if (module := sys.modules.get("rioxarray.raster_array")) is None:
        return []
    return [
        Patch(module.RasterArray, "to_raster", write_raster),
        Patch(sys.modules["rioxarray"].raster_writer, "encode_cf_variable", encode_window),
    ]
