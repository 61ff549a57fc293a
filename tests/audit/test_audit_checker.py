"""The checker must reject a real history once any one promise is broken in it."""

import copy

import pytest

import reorder as ro
from tests.audit.checker import Tolerance, check_history
from tests.audit.driver_process import DriverProcess
from tests.audit.history import read_history


def record_history(directory, mode):
    """Two sessions. The first driver is killed after it has printed task output and caught a tile error."""
    path = directory / "history.jsonl"
    path.touch()
    with ro.LocalCluster(nodes=2, executors_per_node=1, memory_limit="256MiB") as cluster:
        driver = DriverProcess(path, ["--address", cluster.address, "--mode", mode, "--size", 100])
        driver.start()
        try:
            driver.wait_for_event(lambda event: event["type"] == "output" and "task" in event["line"])
            driver.wait_for_event(lambda event: " tile (" in event.get("error", {}).get("message", ""))
            driver.wait_for_batch("mixed")
            driver.kill()
            driver.start("--duration", "0")
            driver.wait_for_exit()
        finally:
            driver.kill()
    return read_history(path)


def find_events(events, event_type):
    return [event for event in events if event["type"] == event_type]


def find_statements(events):
    return [statement for event in find_events(events, "send") for statement in event["statements"]]


def find_return(events, kind):
    linenos = {statement["lineno"] for statement in find_statements(events) if statement["kind"] == kind}
    return next(e for e in find_events(events, "return") if e["lineno"] in linenos and "error" not in e)


def find_tile_error(events):
    return next(event for event in events if " tile (" in event.get("error", {}).get("message", ""))


def find_task_output(events):
    return next(event for event in find_events(events, "output") if "task" in event["line"])


def find_recovered_values(events):
    return find_events(events, "snapshot")[1]["values"]


def corrupt_read(events):
    find_return(events, "read")["result"]["digest"] += "0"


def corrupt_published_array(events):
    find_return(events, "register_read")["result"]["digest"] += "0"


def change_noise_after_first_read(events):
    find_return(events, "noise_read")["result"]["samples"][0][0] += 1


def leak_write_of_failing_launch(events):
    """Equivalent to a read that shows a write: the model now has one that the cluster lacks."""
    lineno = find_tile_error(events)["lineno"]
    returned = {event["lineno"] for event in find_events(events, "return")}
    statement = next(s for s in find_statements(events) if s["lineno"] > lineno and s["lineno"] in returned)
    statement["model"] += "; a0 += 1; a1 += 1; b0 += 1; b1 += 1"


def report_wrong_line(events):
    find_tile_error(events)["error"]["lineno"] += 1


def report_wrong_tile(events):
    find_tile_error(events)["error"]["tile_index"] = [9, 9]


def report_wrong_type(events):
    find_tile_error(events)["error"]["type"] = "RuntimeError"


def suppress_error(events):
    event = find_tile_error(events)
    del event["error"]
    event["result"] = find_return(events, "noise_read")["result"]


def report_extra_error(events):
    find_return(events, "upload")["error"] = find_tile_error(events)["error"]


def report_cluster_error(events):
    find_tile_error(events)["error"].update(type="NodeLostError", is_cluster_error=True)


def repeat_output(events):
    event = find_task_output(events)
    events.insert(events.index(event), event)


def drop_output(events):
    events.remove(find_task_output(events))


def release_squashed_output(events):
    events.insert(events.index(find_tile_error(events)), {"type": "output", "line": "output 0 squashed"})


def forget_committed_array(events):
    values = find_recovered_values(events)
    values[:] = [value for value in values if value[0] != 1]


def lose_durable_array(events):
    next(value for value in find_recovered_values(events) if value[0] == 1)[1] = {"lost": "DataLostError"}


def corrupt_recovered_array(events):
    next(value for value in find_recovered_values(events) if value[0] == 2)[1]["digest"] += "0"


def recover_state_older_than_synced(events):
    """Pretend that the dead driver also wrote a0 and synced."""
    index = events.index(find_events(events, "session")[1])
    statement = {"lineno": 999_999, "kind": "sync", "source": "", "model": "a0 += 1", "target": "a0"}
    events[index:index] = [
        {
            "type": "send",
            "is_deferred": False,
            "statements": [{**statement, "is_sync_point": True, "is_commit_point": True}],
        },
        {"type": "return", "lineno": 999_999, "time": 0, "start_time": 0, "result": None},
    ]


def exceed_window(events):
    find_events(events, "statistics")[0]["values"]["window_peak_tasks"] = 2_000_000


def stall_statement(events):
    find_return(events, "read")["start_time"] -= 61


def omit_end_of_session(events):
    events.remove(find_events(events, "closing")[0])


MUTATIONS = {
    corrupt_read: "P2/P9",
    corrupt_published_array: "P2/P9",
    change_noise_after_first_read: "P2/P9",
    leak_write_of_failing_launch: "P2/P9",
    report_wrong_line: "P3",
    report_wrong_tile: "P3",
    report_wrong_type: "P1",
    suppress_error: ("P1", "P8"),
    report_extra_error: "P3/P5/P6",
    report_cluster_error: "P4",
    repeat_output: "output",
    drop_output: "output",
    release_squashed_output: "output",
    forget_committed_array: "P4",
    lose_durable_array: "P4",
    corrupt_recovered_array: "P4",
    recover_state_older_than_synced: ("P4", "P8"),
    exceed_window: "P7",
    stall_statement: "stall",
    omit_end_of_session: "hang",
}


@pytest.mark.long
@pytest.mark.parametrize("mode", ["precise", "deferred"])
def test_checker_rejects_each_broken_promise(tmp_path, mode):
    history = record_history(tmp_path, mode)
    assert check_history(history).violations == []
    for mutate, expected_prefix in MUTATIONS.items():
        events = copy.deepcopy(history)
        mutate(events)
        violations = check_history(events).violations
        assert violations and violations[0].startswith(expected_prefix), (mutate.__name__, violations)

    lose_durable_array(history)
    assert check_history(history, Tolerance.VOLATILE_LOSS).violations
    assert check_history(history, Tolerance.LOSS).violations == []
