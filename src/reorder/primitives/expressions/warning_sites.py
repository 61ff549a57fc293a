"""Reports the warnings of an unevaluated operation for the line that built it, and not for its consumer."""

import warnings
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
from msgspec import Struct

CONDITION_NAMES = ("divide by zero", "overflow", "underflow", "invalid value")
"""How NumPy's messages begin, in the order of its error state."""

OTHER_WARNINGS_BIT = len(CONDITION_NAMES)


class WarningSite(Struct, frozen=True, array_like=True, gc=False):
    """A line of the program, with the effect of its error state and its warning filters."""

    warning_mask: int
    """Bit k is set if condition k of CONDITION_NAMES is reported, and OTHER_WARNINGS_BIT for the rest."""
    filename: str
    lineno: int


class _LocatedWarning(RuntimeWarning):
    is_located = True
    """Tells an executor to report the location that comes with the warning, instead of the launch's."""


class ConditionLog:
    """Receives NumPy's messages in the error mode "log"."""

    def __init__(self) -> None:
        self.site = WarningSite(0, "", 0)
        self._reports: dict[tuple[str, str, int], None] = {}

    def write(self, message: str) -> None:
        text, site = message.removeprefix("Warning: ").strip(), self.site
        bits = (bit for bit, name in enumerate(CONDITION_NAMES) if text.startswith(name))
        if site.warning_mask >> next(bits, OTHER_WARNINGS_BIT) & 1:
            self._reports[text, site.filename, site.lineno] = None

    def show_warnings(self) -> None:
        """The filters of each site have been applied. Those of the consumer must not raise."""
        for text, filename, lineno in self._reports:
            warnings.showwarning(_LocatedWarning(text), RuntimeWarning, filename, lineno)


@contextmanager
def attribute_warnings(site: WarningSite | None) -> Iterator[None]:
    """Report the warnings of the block for site. Without a site they belong to the running launch."""
    if site is None:
        yield
        return
    log = ConditionLog()
    log.site = site
    with warnings.catch_warnings(record=True, action="always") as caught, np.errstate(all="log", call=log):
        yield
    for warning in caught:
        log.write(str(warning.message))
    log.show_warnings()
