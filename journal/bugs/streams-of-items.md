# Generators in items and seed sequences gave wrong streams

**Found by.** client test; client leads.

**Symptom.** Items shared 996 of 1,000 numbers (`map_items_draw_overlapping_random_streams`). A `SeedSequence` gave all tiles
one child (`seed_sequence_gives_all_tiles_one_stream`), or lost its entropy (`seed_sequence_in_map_item_is_replaced`).

**Cause.** Pickling an item drew a seed that nothing applied. A sequence was replaced if the code pickled before it named
`spawn`.

**Fix.** A generator of one item keeps its stream, and the task returns its state. A shared one gets a stream per tile. A
sequence keeps its entropy and pool, and only its children depend on the tile.

**Failed attempts.** None.

**Cost.** The children of a captured sequence differ from those of 0.3.0.

**Test.** `tests/integration/test_random_streams.py`.
