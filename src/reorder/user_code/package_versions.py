"""Keeps a function from running with another release of a package than the client has installed."""

import os
import socket
import sys
from contextlib import suppress
from functools import lru_cache
from importlib import metadata

from reorder.user_code.user_modules import is_third_party_path

PackageVersions = tuple[tuple[str, str], ...]
"""The name and the major.minor version of distributions."""


def find_package_versions(package_names: frozenset[str]) -> PackageVersions:
    """In the client. A package that no installer has recorded is left out."""
    return _find_versions(package_names, _read_directory_times()) if package_names else ()


def check_package_versions(expected: PackageVersions) -> None:
    """In an executor. A distribution that the node lacks is left to the import, which may never run."""
    times = _read_directory_times() if expected else ()
    for name, client_version in expected:
        if (version := _read_version(name, times)) not in (None, client_version):
            raise RuntimeError(
                f"the function uses {name}, of which the client has version {client_version} and the host "
                f"{socket.gethostname()} has {version}. Install the same minor version everywhere"
            )


def _read_directory_times() -> tuple[tuple[str, int], ...]:
    """An installer changes the result. A directory of the user's own changes too often to count."""
    times = []
    for path in filter(os.path.isabs, sys.path):
        with suppress(OSError):
            times.append((path, os.stat(path).st_mtime_ns if is_third_party_path(path + os.sep) else 0))
    return tuple(times)


@lru_cache(maxsize=256)
def _find_versions(package_names: frozenset[str], times: object) -> PackageVersions:
    names = set[str]()
    for name in package_names:
        # Few distributions have another name than their package, and finding one reads the metadata of all.
        names.update([name] if _read_version(name, times) else _map_packages(times).get(name, ()))
    return tuple([(name, version) for name in sorted(names) if (version := _read_version(name, times))])


@lru_cache(maxsize=1)
def _map_packages(_times: object) -> dict[str, list[str]]:
    """Like metadata.packages_distributions, which raises if any distribution lacks its metadata file."""
    distribution_names: dict[str, list[str]] = {}
    for distribution in filter(_has_metadata, metadata.distributions()):
        # Distribution.files would create a path object for each of the tens of thousands of installed files.
        lines = (distribution.read_text("top_level.txt") or distribution.read_text("RECORD") or "").split()
        distribution_name = distribution.name
        for name in {line.partition("/")[0].partition(".")[0] for line in lines}:
            distribution_names.setdefault(name, []).append(distribution_name)
    return distribution_names


def _has_metadata(distribution: metadata.Distribution) -> bool:
    """An interrupted installer can leave a directory without it. The empty name reads an egg-info file."""
    return any(map(distribution.read_text, ("METADATA", "PKG-INFO", "")))


@lru_cache(maxsize=1024)
def _read_version(distribution_name: str, _times: object) -> str | None:
    distribution = next(filter(_has_metadata, metadata.distributions(name=distribution_name)), None)
    return None if distribution is None else ".".join(str(distribution.version).split(".")[:2])
