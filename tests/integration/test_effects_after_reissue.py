"""A launch that is issued again because a task attempted an effect has each effect once."""

import os
import time

import reorder as ro


def test_finished_item_whose_result_varies_does_not_repeat_the_effects(client, tmp_path):
    def process_item(index):
        is_confined = os.mkdir.__name__ != "mkdir"
        time.sleep([0.2, 1][index] if is_confined else [1, 0][index])
        if index:
            with open(tmp_path / "calls", "a") as file:
                file.write("called\n")
        return is_confined

    ro.map(process_item, range(2))
    assert (tmp_path / "calls").read_text() == "called\n"
    statistics = client.get_stats()
    assert (statistics["effect_reissues"], statistics["stale_reissues"]) == (1, 0)
