"""recover_variables compares an array with the fingerprint that an earlier release may have saved."""

from reorder.notebook.variable_files import compute_fingerprint
from reorder.primitives.expressions import Reference, Take
from reorder.primitives.payload import IndexPayload


def test_selection_in_a_graph_keeps_its_released_fingerprint():
    expression = Take(Reference((4,), "<f8", -1), (1,), 0, IndexPayload(bytes(8)))
    assert compute_fingerprint(expression).hex() == "6f7c003be78a203e21184534f0b62d67"
