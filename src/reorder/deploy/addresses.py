"""The addresses on which the servers of this host listen."""

import errno
import socket
import time
from collections.abc import Iterator
from ipaddress import ip_address

import psutil

from reorder.errors import ClusterError
from reorder.transport.address import is_loopback, parse_address

_RESERVABLE_PORTS = range(20000, 32768)
"""Below Linux's ephemeral range, so that no outgoing connection takes the port while a cluster is stopped."""

_SECONDS_PER_PORT = 0.02


def reserve_port(host: str, port: int) -> socket.socket:
    """Bind port, or an unused one if it is 0, in such a way that a server can still listen on it."""
    reservation = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, port != 0)
    for candidate in [port] if port else _generate_candidate_ports():
        try:
            reservation.bind((host, candidate))
        except OSError as error:
            reason = error.strerror
            if error.errno != errno.EADDRINUSE:
                break
        else:
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            return reservation
    reservation.close()
    raise ClusterError(f"cannot listen on host={host}, port={candidate}: {reason}")


def _generate_candidate_ports() -> Iterator[int]:
    """The clock selects each port once in 255 s, so a new cluster avoids those of one that is restarting."""
    for _ in range(1000):
        # The prime stride leaves a block of occupied ports after one attempt.
        yield _RESERVABLE_PORTS[int(time.time() / _SECONDS_PER_PORT) * 7919 % len(_RESERVABLE_PORTS)]
        time.sleep(_SECONDS_PER_PORT)


def get_bind_host(advertised_host: str) -> str:
    """Return an IP address unchanged, and every interface for a name, which may resolve to loopback here."""
    if advertised_host == "localhost":
        return "127.0.0.1"
    try:
        address = ip_address(advertised_host)
    except ValueError:
        return "0.0.0.0"
    if address.is_unspecified:
        raise ValueError(f"advertised_host={advertised_host} is not an address that other processes can dial")
    return advertised_host


def find_advertised_host(coordinators: list[str]) -> str:
    """Return the address of this host on its route to the coordinators."""
    local_hosts, errors = [], []
    for host, port in map(parse_address, coordinators):
        try:
            with socket.socket(
                socket.AF_INET6 if ":" in host else socket.AF_INET, socket.SOCK_DGRAM
            ) as probe:
                probe.connect((host, port))  # Selects a route and sends nothing.
                source_host: str = probe.getsockname()[0]
        except OSError as error:
            errors.append(f"{host}: {error.strerror}")
            continue
        if not is_loopback(source_host):
            return source_host
        local_hosts.append(host)
    if not local_hosts:
        raise ClusterError(f"there is no route to any coordinator ({'; '.join(errors)})")
    return local_hosts[0]


def get_interface_address(interface: str) -> str:
    addresses = {
        name: entry.address
        for name, entries in psutil.net_if_addrs().items()
        for entry in entries
        if entry.family == socket.AF_INET
    }
    if interface not in addresses:
        raise ValueError(
            f"interface={interface!r} is not one of those with an IPv4 address: {list(addresses)}"
        )
    return addresses[interface]
