"""Rechunks of a file that do not fit as stored arrays. They are cached, or else written to scratch."""

from tests.audit.functions import LAYER_COUNT, SCRATCH_LAYER_COUNT
from tests.audit.statements.large_results import LargeResultStatements


class ArchiveStatements(LargeResultStatements):
    def add_archive_binding(self):
        has_scratch = "scratch" in self.profile
        seed, layer_count = self.random.randrange(3), SCRATCH_LAYER_COUNT if has_scratch else LAYER_COUNT
        path = f"{self.shared_directory}/archive-{seed}.zarr"
        arguments = f"{seed}, {self.size}, {layer_count}"
        self.add_statement("file_write", f"write_archive({path!r}, {arguments})", "pass")
        source = f"ro.from_zarr({path!r}).rechunk((-1, {self.size // 4}, {self.size // 5}))"
        self.add_binding(
            "archive_rechunk", source, f"make_archive({arguments})", "large", is_in_scratch=has_scratch
        )

    def add_archive_function(self):
        if self.random.random() < 0.5:
            source = f"ro.map_blocks(mix_tile, large, {self.lineno}, dtype='int64')"
            self.add_binding("archive_function", source, f"mix_values(large, {self.lineno})", "large")
        else:
            source = "ro.map_overlap(add_layer_neighbors, large, depth=(0, 1, 1), boundary='periodic', "
            self.add_binding(
                "archive_stencil", source + "dtype='int64')", "add_layer_neighbors(large)", "large"
            )

    def add_archive_failure(self):
        source = f"ro.map_blocks(step_tile, large, {self.lineno}, 'fail', (0, 2, 1), dtype='int64')"
        error = {"type": "ValueError", "message": f"line {self.lineno} tile", "tile_index": [0, 2, 1]}
        self.add_binding("tile_failure", source, target="large", error=error)

    def add_archive_launches(self):
        self.add_archive_binding()
        if "scratch" in self.profile and self.random.random() < 0.5:
            self.add_sync()  # The next read then depends on no block of a node.
            source = f"ro.map_blocks(mix_tile, large[3], {self.lineno}, 1.0, dtype='int64')"
            self.add_read(source, "refillable_read", f"mix_values(large[3], {self.lineno})")
        adders = [self.add_archive_function, self.add_unfit_consumer, self.add_archive_failure]
        adders += [self.add_safe_write, lambda: self.add_consumer_read("large")]
        for add in self.random.choices(adders, [4, 2, 0.7, 1, 2], k=4):
            add()
        if "scratch" in self.profile and self.random.random() < 0.5:
            self.add_register_write(self.registers[0], "large")
            self.statements[-1].is_in_scratch = True
        self.add_read(self.random.choice(["large.sum(axis=(0, 1))", "large[:, 5]"]))
