"""An exception between a rollback and the raise of its error does not discard that error."""

import time

import pytest

import reorder as ro


def raise_after_rollback(client, monkeypatch, error_type):
    """Make the release of task output raise error_type once, as soon as a fault has been recorded."""

    def release_outputs():
        if client.session.faults:
            monkeypatch.setattr(output_release, "release_outputs", original_function)
            raise error_type

    output_release = client.session.queue.output_release
    original_function = output_release.release_outputs
    monkeypatch.setattr(output_release, "release_outputs", release_outputs)


@pytest.mark.parametrize("error_type", [KeyboardInterrupt, BrokenPipeError])
def test_next_sync_raises_the_error_of_an_interrupted_rollback(client, monkeypatch, error_type):
    array = ro.zeros(8, chunks=4)
    client.session.default_mode = "deferred"
    array.map_blocks(lambda tile: 1 // 0, dtype=float)
    array += 1
    raise_after_rollback(client, monkeypatch, error_type)
    with pytest.raises(error_type):
        client.sync()
    with pytest.raises(ZeroDivisionError):
        client.sync()
    client.sync()
    assert not array.any()


def test_cancel_that_is_interrupted_after_its_rollback_has_finished(client, monkeypatch):
    array = ro.zeros(8, chunks=4).persist()
    client.session.default_mode = "deferred"
    array.map_blocks(lambda tile: time.sleep(600) or tile, dtype=float)
    array += 1
    raise_after_rollback(client, monkeypatch, KeyboardInterrupt)
    with pytest.raises(KeyboardInterrupt) as caught:
        client.cancel()
    assert not hasattr(caught.value, "__notes__")
    assert not array.any()
