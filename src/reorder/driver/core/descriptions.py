"""The stored format of an array's description: the value of a Binding in the coordinators' catalog."""

from reorder.driver.call_site import get_source_name
from reorder.driver.launch import Origin, Value
from reorder.primitives.expressions import Expression, Stored, iterate_leaves
from reorder.primitives.stage import encode_inline, make_decoder
from reorder.protocol.cluster import Binding, Catalog
from reorder.protocol.grid import Grid

BINDING_FORMAT = 1
_decode_binding = make_decoder(tuple[int, Expression, Grid, Origin])


def encode_bindings(values: dict[str, Value | None], durable_keys: set[str]) -> dict[str, Binding | None]:
    """Return the catalog entries of one cut. None removes an entry."""
    return {
        key: _encode_binding(value, key in durable_keys) if value else None for key, value in values.items()
    }


def _encode_binding(value: Value, is_durable: bool) -> Binding:
    # A later driver cannot map the temporary file of a notebook cell to the cell's name.
    origin = value.origin._replace(filename=get_source_name(value.origin.filename))
    encoded = encode_inline((BINDING_FORMAT, value.expression, value.tiles, origin))
    return Binding(origin.label, encoded, is_durable)


def decode_bindings(catalog: Catalog) -> dict[str, Value]:
    """Return the arrays of catalog by key. Their expressions refer to the instances in catalog.versions."""
    values = {}
    for key, binding in catalog.bindings.items():
        _, expression, tiles, origin = _decode_binding(binding.value)
        for leaf in iterate_leaves(expression):
            if type(leaf) is Stored:
                leaf.version = catalog.versions[leaf.version.id]
        values[key] = Value(expression, tiles, origin)
    return values
