"""Registers, and files that launches read or write."""

from tests.audit.functions import CHECKPOINT_VARIABLES, FILE_ROUTES
from tests.audit.statements.arrays import ArrayStatements

DATASET_SUFFIX = "-dataset.zarr/v"


class FileStatements(ArrayStatements):
    @property
    def has_file_expressions(self):
        """A known issue: the stored operand of a checkpointed expression is not refilled."""
        return bool(self.shared_directory) and "refill" not in self.profile

    def add_launches(self, count):
        adders = [self.add_safe_write, self.add_safe_binding, self.add_fallible, self.add_upload]
        adders += [self.add_file_expression]
        for add in self.random.choices(adders, [8, 4, 4, 1, self.has_file_expressions], k=count):
            add()

    def add_checkpoint(self, register):
        url = register.removeprefix("checkpoint:")
        values = "{" + ", ".join(f"{name!r}: {name}" for name in CHECKPOINT_VARIABLES) + "}"
        model = f"result = stores[{url!r}] = stack_checkpoint({values})"
        fields = {"target": register, "is_sync_point": True, "is_commit_point": True}
        self.add_statement("checkpoint", f"client.checkpoint({url!r}, {values})", model, **fields)

    def add_register_write(self, register, variable=None):
        variable = variable or self.choose_variable()
        kind, name = register.split(":", 1)
        if kind == "checkpoint":
            self.add_checkpoint(register)
            return
        if name.endswith(DATASET_SUFFIX):
            self.add_dataset_write(register, "replace")
            return
        source = {
            "publish": f"client.publish({name!r}, {variable})",
            "to_zarr": f"ro.to_zarr({variable}, {name!r}, overwrite=True)",
        }[kind]
        model = f"result = stores[{name!r}] = {variable}.copy()"
        self.add_statement(
            kind, source, model, target=register, is_sync_point=True, is_commit_point=kind == "publish"
        )

    def add_dataset_write(self, register, operation):
        """operation is "replace", "append", or "region" for a box of tiles."""
        x, name, tile_size = self.choose_variable(), register.removeprefix("to_zarr:"), self.size // 4
        options, box, model = "mode='w'", "...", f"stores[{name!r}] = {x}.copy()"
        if operation == "append":
            options, box = "append_dim='y'", f":{self.random.randint(1, 2 * tile_size)}"
            model = f"stores[{name!r}] = np.concatenate([stores[{name!r}], {x}[{box}]])"
        elif operation == "region":
            bounds = range(0, self.size + 1, tile_size)
            rows, columns = (slice(*sorted(self.random.sample(bounds, 2))) for _ in range(2))
            options, box = f"region={{'y': {rows}, 'x': {columns}}}", f"{rows}, {columns}"
            model = f"stores[{name!r}][{box}] = {x}[{box}]"
        source = f"write_dataset({x}.rechunk({tile_size})[{box}], {name.removesuffix('/v')!r}, {options})"
        model += f"; result = stores[{name!r}]"
        self.add_statement("to_zarr", source, model, target=register, is_sync_point=True)

    def add_register_read(self, register):
        kind, name = register.split(":", 1)
        array = {
            "publish": f"client.get_published({name!r})",
            "checkpoint": f"stack_checkpoint(ro.restore({name!r}))",
            "to_zarr": f"ro.from_zarr({name!r})",
        }[kind]
        source = f"result = describe_array({array})"
        self.add_statement("register_read", source, "pass", register=register, is_sync_point=True)

    def add_file_expression(self):
        """Later statements patch the result, and overwrite the store that it reads."""
        path, x = self.registers[-1].removeprefix("to_zarr:"), self.choose_variable()
        template = self.random.choice(["{} * 3 + 1", "{}.T - 5", "{}[::-1] * 2 + " + x])
        if path.endswith(DATASET_SUFFIX):  # Appends have added rows.
            template = template.format(f"{{}}[-{self.size}:]")
        self.add_binding(
            "file_expression",
            template.format(f"ro.from_zarr({path!r})"),
            template.format(f"stores[{path!r}]"),
        )

    def add_user_file_read(self):
        x, directory = self.choose_variable(), f"{self.shared_directory}/parameter-{self.lineno}"
        route, value, is_changed = (
            self.random.choice(FILE_ROUTES),
            self.random.randint(1, 3),
            self.random.random() < 0.6,
        )
        self.add_statement("file_write", f"write_parameter({directory!r}, {value})", "pass")
        source = f"ro.map_blocks(add_parameter, {x}, {directory!r}, {route!r}, 0.005, dtype='int64')"
        self.add_binding("user_file_read", source, f"{x} + {value}", is_irreproducible=True)
        target = self.statements[-1].target
        if is_changed:
            self.add_statement("file_write", f"write_parameter({directory!r}, {value + 1})", "pass")
        self.add_map_blocks(target, target, delay=0.05)
        self.add_read(target)

    def add_changing_source(self):
        path, seed = f"{self.shared_directory}/source-{self.lineno}.zarr", self.random.getrandbits(30)
        self.add_statement("file_write", f"write_source({path!r}, {seed}, {self.size})", "pass")
        source = f"ro.map_blocks(mix_tile, ro.from_zarr({path!r}) * 3, 1, dtype='int64')"
        model = f"mix_values(make_values({seed}, {self.size}) * 3, 1)"
        self.add_binding("source_read", source, model, "b0", is_unrepeatable=True, reads_changing_file=True)
        if self.random.random() < 0.7:
            self.add_read("b0")
        self.add_statement("file_write", f"write_source({path!r}, {seed + 1}, 2)", "pass")
        self.add_observed_launches()

    def add_observation(self):
        x, register = self.choose_variable(), self.random.choice(self.registers)
        kind = self.random.choices(["read", "sync", "durable", "write", "register"], [8, 2, 0.5, 1, 1])[0]
        if kind == "read":
            region = self.choose_regions()[0]
            self.add_read(self.random.choice([x, f"{x}[{region}]", f"{x}.sum(axis=1)", "v0", "constant"]))
        elif kind == "write":
            self.add_register_write(register)
        elif kind == "register":
            self.add_register_read(register)
        else:
            # A durable sync would have to store the values of large.
            self.add_sync(is_durable=kind == "durable" and not self.has_large_array)
