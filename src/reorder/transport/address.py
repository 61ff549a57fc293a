"""The host:port form of a listener's address."""

from ipaddress import IPv6Address, ip_address


def parse_address(address: str) -> tuple[str, int]:
    """Split host:port or [IPv6]:port."""
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 65536:
        raise ValueError(f"address={address!r} is not of the form host:port, with a port from 1 to 65535")
    return host.removeprefix("[").removesuffix("]"), int(port)


def is_listener(peer: str) -> bool:
    """Return whether peer is an address. An endpoint that does not listen, such as a driver, has a name."""
    return ":" in peer


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def is_loopback_address(address: str) -> bool:
    """Return whether address is known to be local without a name lookup."""
    host = parse_address(address)[0]
    try:
        return is_loopback(host)
    except ValueError:
        return host == "localhost"


def is_loopback(numeric_host: str) -> bool:
    address = ip_address(numeric_host)
    if isinstance(address, IPv6Address) and address.ipv4_mapped:
        return address.ipv4_mapped.is_loopback
    return address.is_loopback
