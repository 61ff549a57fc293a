"""Per-cluster secrets, and the connection file that distributes them."""

import os
import secrets
import tempfile
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Struct

from reorder.durability import sync_ancestors
from reorder.transport.address import parse_address

FORMAT_VERSION = 1
SECRET_BYTES = 32


class Credentials(Struct, frozen=True):
    """Whoever holds these can run code on every node of the cluster."""

    secret: bytes
    """HMAC key of the challenge that opens every connection."""
    certificate: str
    """Self-signed, in PEM. Both ends of a TLS connection present it and trust nothing else."""
    private_key: str

    def __post_init__(self) -> None:
        if len(self.secret) != SECRET_BYTES:
            raise ValueError(f"secret has {len(self.secret)} bytes, expected {SECRET_BYTES}")

    def __repr__(self) -> str:
        return "Credentials(<redacted>)"

    @classmethod
    def generate(cls) -> "Credentials":
        key = Ed25519PrivateKey.generate()
        name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, f"reorder-{secrets.token_hex(8)}")])
        # The validity period is unbounded so that neither clock skew nor uptime can partition a cluster.
        certificate = x509.CertificateBuilder(
            issuer_name=name,
            subject_name=name,
            public_key=key.public_key(),
            serial_number=x509.random_serial_number(),
            not_valid_before=datetime(1970, 1, 1, tzinfo=UTC),
            not_valid_after=datetime(9999, 12, 31, tzinfo=UTC),
        ).sign(key, None)
        private_key = key.private_bytes(
            serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )
        return cls(
            secrets.token_bytes(SECRET_BYTES),
            certificate.public_bytes(serialization.Encoding.PEM).decode(),
            private_key.decode(),
        )


class ScratchDefaults(Struct, frozen=True):
    """What the clients of a cluster use unless they pass their own scratch."""

    location: str | None = None
    options: dict[str, Any] = {}
    """They may hold credentials."""
    owner: str = ""
    """Names the process with which a temporary cluster ends."""

    def __repr__(self) -> str:
        return "ScratchDefaults(<redacted>)"


class CheckpointSettings(Struct, frozen=True):
    """Where and how often the published names of a cluster are written."""

    url: str
    interval: float
    options: dict[str, Any] = {}
    """They may hold credentials."""

    def __repr__(self) -> str:
        return "CheckpointSettings(<redacted>)"


class ConnectionInfo(Struct):
    """Everything that a process needs to join a cluster."""

    coordinators: list[str]
    """host:port of each replica."""
    credentials: Credentials
    scratch: ScratchDefaults = ScratchDefaults()
    checkpoint: CheckpointSettings | None = None

    def __post_init__(self) -> None:
        if not self.coordinators or len(set(self.coordinators)) != len(self.coordinators):
            raise ValueError(f"coordinators={self.coordinators} must be one or more distinct addresses")
        for address in self.coordinators:
            parse_address(address)


class _FileHeader(Struct):
    format_version: int


def write_connection_file(
    path: str | os.PathLike[str], info: ConnectionInfo, check_lease: Callable[[], None] = lambda: None
) -> None:
    """Replace path atomically with a file that only its owner can read, unless check_lease raises."""
    path = Path(path)
    content = msgspec.json.encode({"format_version": FORMAT_VERSION, **msgspec.structs.asdict(info)})
    descriptor, temporary_path = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")  # Mode 0600.
    try:
        with open(descriptor, "wb") as file:
            file.write(msgspec.json.format(content) + b"\n")
            file.flush()
            os.fsync(descriptor)
        check_lease()
        os.replace(temporary_path, path)
        sync_ancestors(path)
    finally:
        Path(temporary_path).unlink(missing_ok=True)


def read_connection_file(path: str | os.PathLike[str]) -> ConnectionInfo:
    """Raise FileNotFoundError, PermissionError if other users have access, or ValueError if malformed."""
    path = Path(path).expanduser()
    try:
        content = path.read_bytes()
    except FileNotFoundError:
        raise FileNotFoundError(
            f"connection file {path} does not exist; an address is the path of the file that "
            "`reorder up` or LocalCluster writes"
        ) from None
    try:
        format_version = msgspec.json.decode(content, type=_FileHeader).format_version
        if format_version != FORMAT_VERSION:
            raise ValueError(f"format_version={format_version}, expected {FORMAT_VERSION}")
        info = msgspec.json.decode(content, type=ConnectionInfo)
    except (ValueError, msgspec.DecodeError) as error:
        raise ValueError(f"{path} is not a valid connection file: {error}") from None
    mode = os.stat(path).st_mode & 0o777
    if mode & 0o077:
        raise PermissionError(
            f"connection file {path} has mode {mode:04o}, which gives other users the cluster's credentials; "
            f"run `chmod 600 {path}`"
        )
    return info
