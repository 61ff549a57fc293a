"""The commands that list, verify and prune the checkpoints at a URL. They need no cluster."""

import click

from reorder.cli.options import POSITIVE_INTEGER
from reorder.errors import CorruptSourceError
from reorder.files.checkpoints.catalog import (
    describe_checkpoint,
    list_holds,
    read_catalog,
    read_manifest,
    select_number,
)
from reorder.files.checkpoints.maintenance import prune_checkpoints, verify_checkpoint
from reorder.files.object_store.block_store import open_block_store


@click.group("checkpoint")
def manage_checkpoints() -> None:
    """List, verify and prune checkpoints.

    URL is a directory, or an object store with its usual credentials, such as the AWS_* variables.
    """


@manage_checkpoints.command("list")
@click.argument("url")
def print_checkpoints(url: str) -> None:
    """Print the checkpoints at URL, oldest first."""
    catalog = read_catalog(store := open_block_store(url))
    select_number(store, catalog, None)
    held_numbers = list(list_holds(store).values())
    click.echo(f"{'NUMBER':>6}  {'TIME (UTC)':19}  {'BYTES':>19}  {'WRITTEN BYTES':>19}  HOLDS  NAMES")
    for number in catalog.checkpoint_numbers:
        try:
            record = describe_checkpoint(read_manifest(store, number))
        except CorruptSourceError as error:
            click.echo(f"{number:6}  {error}")
            continue
        click.echo(
            f"{number:6}  {record.time:%Y-%m-%d %H:%M:%S}  {record.nbytes:19,}  {record.written_bytes:19,}  "
            f"{held_numbers.count(number):5}  {', '.join(map(repr, record.names))}"
        )


@manage_checkpoints.command("verify")
@click.argument("url")
@click.option("--number", type=POSITIVE_INTEGER, help="The checkpoint to verify.  [default: all]")
def verify_checkpoints(url: str, number: int | None) -> None:
    """Read checkpoints whole and compare their hashes. Name each damaged object, and then exit with 1."""
    catalog = read_catalog(store := open_block_store(url))
    select_number(store, catalog, number)
    damaged_numbers, verified_ids = [], set[bytes]()
    for item in catalog.checkpoint_numbers if number is None else [number]:
        messages = list(dict.fromkeys(verify_checkpoint(store, item, verified_ids)))
        if messages and item not in read_catalog(store).checkpoint_numbers:
            click.echo(f"Checkpoint {item}: pruned meanwhile")
            continue
        for message in messages or ["intact"]:
            click.echo(f"Checkpoint {item}: {message}")
        damaged_numbers += [item] if messages else []
    if damaged_numbers:
        raise click.ClickException(f"damaged checkpoints: {', '.join(map(str, damaged_numbers))}")


@manage_checkpoints.command("prune")
@click.argument("url")
@click.option(
    "--keep", type=POSITIVE_INTEGER, required=True, help="How many of the latest checkpoints remain."
)
@click.option(
    "--release",
    "released_numbers",
    type=POSITIVE_INTEGER,
    multiple=True,
    metavar="NUMBER",
    help="End the holds of this checkpoint, or stop keeping it as the latest automatic one. Arrays that "
    "were restored from it may then raise.",
)
def delete_old_checkpoints(url: str, keep: int, released_numbers: tuple[int, ...]) -> None:
    """Delete old checkpoints that no restored array holds, and the objects of unfinished writes."""
    result = prune_checkpoints(open_block_store(url), keep, released_numbers)
    click.echo(
        f"Deleted {len(result.dropped_numbers)} checkpoints and {result.freed_bytes:,} bytes. "
        f"Kept: {', '.join(map(str, result.kept_numbers)) or 'none'}"
    )
    for number in result.held_numbers:
        click.echo(f"Restored arrays hold checkpoint {number}. If none is in use, pass --release {number}")
