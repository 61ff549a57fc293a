"""The logs command."""

import asyncio
import re
from pathlib import Path

import click

from reorder.cli import options
from reorder.coordinator.admin import get_status, request_from_each
from reorder.deploy.directories import CONNECTION_FILE_NAME
from reorder.errors import ClusterError
from reorder.transport.credentials import read_connection_file
from reorder.transport.process_log import LOG_FILE_NAME, LogRequest, LogTail, read_log_tail

_TIMESTAMP = re.compile(r"\d{4}-\d\d-\d\d \d\d:\d\d:\d\d,\d{3}")


@click.command("logs")
@click.argument("names", metavar="[NAME]...", nargs=-1)
@options.connection_file_option
@click.option("--lines", "-n", "line_count", type=options.POSITIVE_INTEGER, default=100, help="Per server.")
@options.timeout_option
def show_logs(names: tuple[str, ...], connection_file: Path, line_count: int, timeout: float) -> None:
    """Print the logs of the servers, merged by time. NAME is a node id, or coordinator-0 to coordinator-2.

    The logs of stopped servers are included if they are beside the connection file, as with `reorder up`.
    """
    try:
        connection = read_connection_file(connection_file)
    except FileNotFoundError as error:
        raise FileNotFoundError(
            f"{error}. For a stopped cluster, pass --connection-file DATA_DIRECTORY/{CONNECTION_FILE_NAME}"
        ) from None
    addresses = {f"coordinator-{index}": address for index, address in enumerate(connection.coordinators)}
    try:
        addresses |= {
            entry.member.node_id: entry.member.address for entry in get_status(connection, timeout).members
        }
    except ClusterError as error:
        click.echo(f"Cannot list the nodes: {error}", err=True)
    directories = {
        path.parent.name: path.parent for path in connection_file.resolve().parent.glob(f"*/{LOG_FILE_NAME}")
    }
    if unknown_names := [name for name in names if name not in addresses and name not in directories]:
        raise click.UsageError(f"names={unknown_names} are neither members nor coordinators")
    addresses = {name: address for name, address in addresses.items() if not names or name in names}
    replies = asyncio.run(
        request_from_each(
            connection.credentials, set(addresses.values()), LogRequest(line_count), LogTail, timeout
        )
    )
    tails = {name: replies[address] for name, address in addresses.items() if address in replies}
    paths = {tail.path for tail in replies.values()}
    for name, directory in directories.items():
        if (not names or name in names) and (tail := read_log_tail(directory, line_count)).path not in paths:
            tails.setdefault(name, tail)
    for name in sorted(addresses.keys() - tails.keys()):
        click.echo(f"{name} at {addresses[name]} did not answer; its log is on its host.", err=True)
    for line in merge_logs({name: tail.lines for name, tail in tails.items()}):
        click.echo(line)


def merge_logs(lines_by_name: dict[str, list[str]]) -> list[str]:
    """A line without a timestamp, as in a traceback, stays after its predecessor."""
    width = max(map(len, lines_by_name), default=0)
    entries = []
    for name, lines in lines_by_name.items():
        timestamp = ""
        for line in lines:
            timestamp = match[0] if (match := _TIMESTAMP.match(line)) else timestamp
            entries.append((timestamp, f"{name:<{width}} | {line}"))
    return [line for _, line in sorted(entries, key=lambda entry: entry[0])]
