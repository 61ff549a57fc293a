"""Uploads and results of ro.map that are large enough for data connections."""

from tests.audit.statements.builder import REBOUND_VARIABLES, StatementBuilder

ITEM_COUNT = 6


class TransferStatements(StatementBuilder):
    def add_overwritten_upload(self):
        """The NumPy array changes right after the call, while the nodes may still read the upload."""
        target = self.random.choice(REBOUND_VARIABLES)
        values = f"make_values({self.random.getrandbits(30)}, {self.size})"
        source = f"values = {values}; {target} = ro.asarray(values, chunks={self.choose_chunks()})"
        self.add_statement(
            "large_upload",
            f"{source}; values.fill(0)",
            f"{target} = {values}",
            target=target,
            is_binding=True,
        )
        return target

    def add_item_map(self):
        """Each item and each result is an array of half the rows."""
        values = f"np.tile(make_values({self.lineno}, {self.size}), ({ITEM_COUNT // 2}, 1))"
        items = f"np.split({values}, {ITEM_COUNT})"
        failing_index = self.random.choice([None] * 5 + [self.random.randrange(ITEM_COUNT)])
        function = f"functools.partial(mix_item, {self.lineno}, {failing_index})"
        source = f"np.stack(ro.map({function}, enumerate({items})))"
        self.add_read(source, "large_map", source.replace("ro.map(", "list(map(") + ")")
        if failing_index is not None:
            message = f"line {self.lineno - 1} item {failing_index}"
            self.statements[-1].error = {
                "type": "ValueError",
                "message": message,
                "tile_index": [failing_index],
            }

    def add_transfers(self):
        target = self.add_overwritten_upload()
        self.add_statement("in_place", f"a0 += {target}", target="a0")
        self.add_overwritten_upload()
        self.add_item_map()
        self.add_read(self.random.choice(["a0", *REBOUND_VARIABLES]))
