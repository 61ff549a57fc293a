"""Makes the modules that stored pickles name importable after they have moved."""

import sys
from importlib import import_module

_MOVED_MODULES = {
    "reorder.primitives.code_loading": "reorder.user_code.code_loading",
    "reorder.primitives.module_state": "reorder.user_code.module_state",
    "reorder.primitives.user_modules": "reorder.user_code.user_modules",
}
"""The present name, by the name in the pickles of an earlier release."""


def register_stored_names() -> None:
    sys.modules.update({stored: import_module(present) for stored, present in _MOVED_MODULES.items()})
