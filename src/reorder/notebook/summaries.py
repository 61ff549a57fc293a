"""HTML representations of an array and of a session. They use metadata only, and are not sync points."""

from collections.abc import Callable
from html import escape

from reorder.array.core.array import Array
from reorder.array.core.dispatch import implements
from reorder.driver.frontend.session import Session
from reorder.notebook.markup import Markup, format_bytes, render_card, render_fields, render_table
from reorder.primitives.tiling import count_tiles, get_max_chunk
from reorder.protocol.grid import Chunks

_STRIP_WIDTH = 160
_MIN_TILE_PIXELS = 3
_STRIP_COLOR = "#3d8fd1"


@implements("Array._repr_html_")
def render_array(array: Array) -> str:
    fields: dict[str, object] = {
        "Shape": array.shape,
        "Data type": array.dtype,
        "Size": format_bytes(array.nbytes),
    }
    if (value := array.register.value) is None:
        fields["Discarded"] = array.register.discard_reason
        return render_card("reorder.Array", render_fields(fields))
    fields["Tiles"] = f"{count_tiles(array.tiles):,}"
    fields["View of" if array.views else "Created at"] = value.origin.label
    axes = [
        (axis, f"{length:,}", f"{count:,}", f"{get_max_chunk(chunks):,}", _render_strip(chunks, length))
        for axis, (length, count, chunks) in enumerate(
            zip(array.shape, array.numblocks, array.tiles, strict=True)
        )
    ]
    sections = [render_table(("Axis", "Length", "Tiles", "Largest", ""), axes)] if axes else []
    return render_card("reorder.Array", render_fields(fields), *sections)


def _render_strip(chunks: Chunks, length: int) -> Markup:
    """Draw the tile boundaries of one axis, leaving out those that are too close to tell apart."""
    scale = _STRIP_WIDTH / max(length, 1)
    positions, start = [0.0], 0
    for size, count in chunks:
        for index in range(0, count, max(1, count // _STRIP_WIDTH)):
            if (position := (start + index * size) * scale) >= positions[-1] + _MIN_TILE_PIXELS:
                positions.append(position)
        start += size * count
    path = "".join(f"M{position:.0f}.5 0v12" for position in (*positions, _STRIP_WIDTH))
    return Markup(
        f'<svg width="{_STRIP_WIDTH + 1}" height="12" style="display:block;max-width:none">'
        f'<rect width="{_STRIP_WIDTH}" height="12" fill="{_STRIP_COLOR}" opacity="0.3"/>'
        f'<path d="{path}" stroke="{_STRIP_COLOR}"/></svg>'
    )


def _render_dashboard_link(get_link: Callable[[], str]) -> str:
    try:
        link = escape(get_link())
    except OSError as error:
        return str(error)
    return Markup(f'<a href="{link}" target="_blank" rel="noreferrer">{link}</a>')


def render_session(session: Session, address: str, get_dashboard_link: Callable[[], str]) -> str:
    statistics, view = session.get_statistics(), session.channel.view
    cluster: dict[str, object] = {"Mode": session.mode, "Address": address}
    if session.is_closed or session.channel.fatal_error is not None or view is None:
        cluster["State"] = "closed" if session.is_closed else session.channel.fatal_error
    else:
        cluster |= {
            "Nodes": f"{len(view.members):,}",
            "Executors": f"{sum(member.executor_count for member in view.members):,}",
            "Memory for arrays": format_bytes(sum(member.memory_bytes for member in view.members)),
            "Copies": view.replica_count,
            "Dashboard": _render_dashboard_link(get_dashboard_link),
        }
    activity = {
        "Launches committed": f"{statistics['launches_committed']:,}",
        "Launches squashed": f"{statistics['launches_squashed']:,}",
        "Tasks committed": f"{statistics['tasks_committed']:,}",
        "Live data": format_bytes(statistics["bytes_stored"]),
        "Errors": f"{len(session.faults):,}",
        "Runahead": statistics["runahead_state"],
    }
    return render_card("reorder.Client", render_fields(cluster), render_fields(activity))
