"""A later client recovers the views that the program held, and not their base."""

import numpy as np

import reorder as ro


def test_recovery_returns_the_views_that_the_program_held(shared_cluster):
    client = ro.connect(shared_cluster.address)
    matrix = (ro.arange(6, chunks=2) + 0).reshape(2, 3)
    held = [matrix[::-1], matrix[0, 1:]]
    whole = ro.arange(3)
    held += [whole, whole[1:], np.broadcast_to(ro.arange(2), (2, 2))]
    del matrix
    client.sync()
    held[1] += 10
    client.session.close(keep_arrays=True)
    client.close()
    with ro.connect(shared_cluster.address) as client:
        flipped, row, base, broadcast = client.recover_arrays().values()
        assert flipped.tolist() == [[3, 4, 5], [0, 11, 12]]
        assert (row.tolist(), base.tolist(), broadcast.tolist()) == ([11, 12], [0, 1, 2], [[0, 1], [0, 1]])
        assert not broadcast.flags.writeable
        row[0] = 7
        assert flipped[1, 1].item() == 7
