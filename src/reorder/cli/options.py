"""Options that several commands share."""

from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import click

from reorder.coordinator.config import ClusterSettings
from reorder.deploy.checkpointing import DEFAULT_INTERVAL

CommandFunction = TypeVar("CommandFunction", bound=Callable[..., Any])

POSITIVE_INTEGER = click.IntRange(min=1)

_DEFAULT_SETTINGS = ClusterSettings()


def _combine_options(*options: Callable[[Any], Any]) -> Callable[[CommandFunction], CommandFunction]:
    def apply_options(function: CommandFunction) -> CommandFunction:
        for option in reversed(options):
            function = option(function)
        return function

    return apply_options


connection_file_option = click.option(
    "--connection-file",
    "-c",
    type=click.Path(dir_okay=False, path_type=Path),
    default="~/.reorder/connection.json",
    callback=lambda context, parameter, path: path.expanduser(),
    envvar="REORDER_CONNECTION_FILE",
    show_envvar=True,
    help="The cluster's addresses and credentials.",
)

timeout_option = click.option(
    "--timeout",
    type=click.FloatRange(min=0, min_open=True),
    default=10.0,
    help="Seconds to wait for a reply.",
)

data_directory_option = click.option(
    "--data-directory",
    type=click.Path(file_okay=False, path_type=Path),
    callback=lambda context, parameter, path: path and path.expanduser(),
    help="Keeps data and logs across restarts.  [default: a temporary directory]",
)

resource_options = _combine_options(
    click.option(
        "--executors-per-node", type=POSITIVE_INTEGER, help="[default: an equal share of the host's cores]"
    ),
    click.option(
        "--memory-limit", metavar="SIZE", help="Per node, such as 4GiB.  [default: a share of half the RAM]"
    ),
    click.option("--disk-limit", metavar="SIZE", help="Per node.  [default: 20 times the memory limit]"),
    click.option(
        "--preload", metavar="MODULE", multiple=True, help="Import once for all executors. Repeatable."
    ),
)

checkpoint_options = _combine_options(
    click.option(
        "--checkpoint", metavar="URL", help="Resume the published names from here, and write them here."
    ),
    click.option(
        "--checkpoint-interval",
        type=click.FloatRange(min=0),
        default=DEFAULT_INTERVAL,
        help="Seconds between checkpoints, while the names change.",
    ),
)


def make_policy_options(is_inherited: bool = False) -> Callable[[CommandFunction], CommandFunction]:
    """With is_inherited, an omitted option is None, which stands for the value that the cluster has."""

    def make_option(name: str, value_type: Any, default: float, text: str) -> Callable[[Any], Any]:
        if is_inherited:
            return click.option(name, type=value_type, help=f"{text}  [default: the cluster's, or {default}]")
        return click.option(name, type=value_type, default=default, help=text)

    return _combine_options(
        make_option(
            "--replicas", POSITIVE_INTEGER, _DEFAULT_SETTINGS.replica_count, "Copies of each committed block."
        ),
        make_option(
            "--failure-timeout",
            float,
            _DEFAULT_SETTINGS.failure_timeout,
            "Seconds of silence after which a node is evicted.",
        ),
    )


failure_domain_option = click.option(
    "--failure-domain",
    metavar="LABEL",
    help="Hosts that may fail together, such as a rack.  [default: Slurm's topology, or ranges of names]",
)

node_network_options = _combine_options(
    click.option("--host-label", help="Copies of a block are on different hosts.  [default: the host name]"),
    failure_domain_option,
    click.option(
        "--advertised-host",
        help="Address at which peers reach the nodes.  [default: that of the route to the coordinators]",
    ),
    click.option("--bind-host", help="Address to listen on.  [default: the advertised address]"),
    click.option(
        "--first-port",
        type=click.IntRange(0, 65535),
        default=0,
        help="The nodes listen on consecutive ports from this one; 0 picks free ports.",
    ),
)
