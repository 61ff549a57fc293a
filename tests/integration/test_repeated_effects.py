import reorder as ro


def test_a_function_with_an_effect_is_stopped_only_for_its_first_two_arguments(client, tmp_path):
    def touch_file(tile, path):
        path.touch()
        return tile

    for index in range(4):
        ro.map_blocks(touch_file, ro.zeros(1), path=tmp_path / str(index), dtype=float)
    assert len(list(tmp_path.iterdir())) == 4
    assert client.get_stats()["effect_reissues"] == 2
