"""The page as one HTML document that makes no request, except for the live summary."""

import json
from base64 import b64encode
from hashlib import sha256
from importlib.resources import files
from string import Template
from typing import Any


def render_page(summary: dict[str, Any] | None = None) -> str:
    """Return a report of summary or, if that is None, the page that polls the relative URL summary.json."""
    template, style, script = (
        files(__package__).joinpath("static", name).read_text("utf-8")
        for name in ("page.html", "page.css", "page.js")
    )
    return Template(template).substitute(
        style=style,
        script=script,
        script_hash=b64encode(sha256(script.encode()).digest()).decode(),
        # Without "<", no string can end the element that holds the summary.
        summary=json.dumps(summary).replace("<", "\\u003c"),
    )
