"""The table of subcommands. Each is imported only when it runs, which keeps --help fast."""

import pkgutil
from typing import Any

import click

from reorder.errors import ClusterError

_COMMANDS = {
    "up": ("up:start_cluster", "Start a cluster on this host."),
    "status": ("admin:show_status", "Show the state of a cluster."),
    "logs": ("logs:show_logs", "Print the logs of a cluster's servers."),
    "drain": ("admin:drain_members", "Move the data of some nodes to the others, and stop them."),
    "down": ("admin:stop_cluster", "Stop a cluster."),
    "restore": ("restore:restore_data_directory", "Restore a cluster's data directory from a backup."),
    "checkpoint": ("checkpoint:manage_checkpoints", "List, verify and prune checkpoints."),
    "demo": ("demo:demo", "Run a climate analysis that recovers from two task failures."),
    "init": ("multi_host:create_connection_file", "Create the connection file of a multi-host cluster."),
    "coordinator": ("multi_host:run_coordinator", "Start or replace one coordinator replica."),
    "node": ("multi_host:run_nodes", "Add this host's nodes to a cluster."),
    "slurm": ("multi_host:run_slurm_task", "Start a cluster on the hosts of a Slurm job step."),
    "metrics": ("admin:serve_metrics", "Serve a cluster's status to Prometheus."),
}


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(_COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in _COMMANDS:
            return None
        command: click.Command = pkgutil.resolve_name(f"reorder.cli.{_COMMANDS[cmd_name][0]}")
        return command

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl([(name, summary) for name, (_, summary) in _COMMANDS.items()])

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except BrokenPipeError:
            raise  # click exits quietly.
        except (ClusterError, ModuleNotFoundError, OSError, ValueError) as error:
            raise click.ClickException(str(error)) from error


@click.group(cls=_LazyGroup, context_settings={"show_default": True, "max_content_width": 110})
@click.version_option(package_name="reorder")
def main() -> None:
    """A distributed array runtime with precise exceptions."""
