"""Scripted events for the window, the committer and their policies: no socket, thread or clock."""

import pytest

from reorder.driver.core import cut_policy
from reorder.driver.core.machine import DriverCore
from reorder.driver.core.requests import SyncLevel, SyncRequest
from reorder.driver.entry import Entry, EntryState, Load, StageRecord
from reorder.driver.launch import Origin, Value
from reorder.driver.settings import Settings
from reorder.errors import ClusterMemoryError, NodeLostError
from reorder.primitives.expressions import Stored
from reorder.primitives.stage import Environment, Loop, Output, Stage, make_identity_axes
from reorder.protocol import messages
from reorder.protocol.cluster import Catalog, CutCommitted, Member, Shard, View
from reorder.protocol.grid import make_regular_chunks
from reorder.protocol.link import DriverIdentity
from reorder.protocol.messages import FaultKind, LaunchSummary, Report, TaskFault, TaskOutput, TaskProperties
from reorder.protocol.version import Placement, Version

NODES = ("a:1", "b:1")
LARGE_BYTES = 1 << 30


class Script:
    """Plays the nodes and the coordinators of one DriverCore."""

    def __init__(self, node_bytes=(1 << 40, 0), **settings):
        self.node_bytes = node_bytes
        self.sent, self.cuts, self.now, self.epoch, self.launch_count = [], [], 1.0, 0, 0
        self.catalog = Catalog()
        self.core = DriverCore(DriverIdentity("driver", ()), ["c:1"], self, self, Settings(**settings))
        self.core.link.request_commit = lambda epoch, cut: self.cuts.append(cut)
        self.begin_epoch()

    def set_peers(self, members, coordinators):
        """The script has no relays."""

    def send(self, peer, message):
        if peer == NODES[0]:
            self.sent.append(message)

    def get_sent(self, message_type):
        return [message for message in self.sent if type(message) is message_type]

    def advance(self, seconds=0.0):
        self.now += seconds
        self.core.advance(self.now)

    def begin_epoch(self):
        self.epoch += 1
        self.launch_watermark = self.replica_watermark = 0
        members = tuple(Member(name, 1, name, name, name, 1, *self.node_bytes, ()) for name in NODES)
        self.core._handle_notice(
            View(self.epoch, members, (Shard((0, 1)), Shard((1, 0))), 2, "driver", self.catalog)
        )
        self.advance()

    def launch(self, key="x", nbytes=16, **fields):
        self.launch_count += 1
        origin, placement = Origin(self.launch_count, "test", "job.py", self.launch_count), Placement(2, 2, 0)
        tiles = (make_regular_chunks(nbytes, nbytes // 2),)
        version = Version(self.launch_count, "|u1", tiles, placement)
        loop = Loop(tiles, (make_regular_chunks(2, 1),), placement)
        stage = Stage(loop, (), (Output(version, make_identity_axes(1)),))
        record = StageRecord(stage, origin, Environment(), None, [])
        return self.submit(
            [record], {key: Value(Stored(version), tiles, origin)}, Load(1, 2, nbytes), origin, **fields
        )

    def submit(self, *arguments, **fields):
        entry = Entry(*arguments, **fields)
        self.core.submit_entry(entry)
        self.advance()
        return entry

    def report(self, fault=None, replica_fault=None, outputs=(), summaries=None):
        watermarks = self.epoch, self.launch_watermark, self.replica_watermark
        first = Report(*watermarks, fault, replica_fault, list(outputs), summaries or {})
        self.core.handle_message(NODES[0], first, self.now)
        self.core.handle_message(NODES[1], Report(*watermarks, None, None, []), self.now)
        self.advance()

    def complete(self, entry, digest=1, properties=TaskProperties.NONE, text=None, channel="stdout"):
        self.launch_watermark = entry.sequence
        outputs = [TaskOutput((entry.sequence, 0, 0), channel, text)] if text else []
        self.report(outputs=outputs, summaries={entry.sequence: LaunchSummary(digest, properties, 2)})

    def fail(self, entry, tile=0, is_final=True):
        if is_final:
            self.launch_watermark = entry.sequence
        self.report(TaskFault((entry.sequence, 0, tile), FaultKind.EXCEPTION, b""))

    def finish_copies(self, fault_kind=None):
        self.replica_watermark = self.get_sent(messages.Replicate)[-1].sequence
        self.report(
            replica_fault=fault_kind and TaskFault((self.replica_watermark, 0, 0), fault_kind, b"full")
        )

    def commit(self):
        self.finish_copies()
        self.catalog.apply_cut(self.cuts[-1])
        self.core._handle_notice(CutCommitted(self.epoch, self.cuts[-1].number))
        self.advance()

    def request(self, level):
        request = SyncRequest(level)
        self.core.add_request(request)
        self.advance()
        return request


@pytest.fixture
def script():
    return Script()


def test_younger_fault_waits_for_older_launch_and_loses_to_its_fault(script):
    older, younger = script.launch("x"), script.launch("y")
    script.fail(younger, is_final=False)
    assert script.core.failure is None
    script.fail(older, tile=1)
    assert script.core.failure.entry is older
    assert script.core.failure.table == {}


def test_error_is_raised_from_retired_state_without_a_copy(script):
    first, second = script.launch("x"), script.launch("y")
    script.complete(first)
    script.fail(second)
    assert list(script.core.failure.table) == ["x"]
    assert not script.get_sent(messages.Replicate)


def test_replay_dispatches_only_what_fits_in_the_window():
    script = Script(max_window_launches=1)
    entries = []
    for key in "xyz":
        entries.append(script.launch(key))
        script.complete(entries[-1])
    script.begin_epoch()
    assert [entry.state for entry in entries] == [EntryState.DISPATCHED, EntryState.QUEUED, EntryState.QUEUED]
    assert [entry.position for entry in entries] == [1, 2, 3]


def test_commit_needs_the_copies_and_then_the_coordinators(script):
    entry = script.launch()
    request = script.request(SyncLevel.COMMITTED)
    assert not script.get_sent(messages.Replicate)
    script.complete(entry)
    assert script.get_sent(messages.Replicate) and not script.cuts
    script.finish_copies()
    assert len(script.cuts) == 1 and not request.is_done
    script.commit()
    assert request.is_done and entry.state == EntryState.COMMITTED


@pytest.mark.parametrize("has_early_fault", [False, True])
def test_awaited_commit_copies_surviving_versions_while_launches_run(script, has_early_fault):
    surviving, replaced = script.launch("x", LARGE_BYTES), script.launch("y", LARGE_BYTES)
    script.complete(surviving)
    script.complete(replaced)
    running = script.launch("y")
    assert not script.get_sent(messages.Replicate)
    request = script.request(SyncLevel.COMMITTED)
    script.advance()
    assert [item.versions for item in script.get_sent(messages.Replicate)] == [
        surviving.get_output_versions()
    ]
    script.finish_copies(FaultKind.STORAGE_FULL if has_early_fault else None)
    script.complete(running)
    assert not script.cuts and script.core.failure is None
    expected_versions = {*surviving.get_output_versions(), *running.get_output_versions()}
    assert set(script.get_sent(messages.Replicate)[-1].versions) == expected_versions
    script.commit()
    assert request.is_done


def test_early_copies_leave_scarce_memory_to_the_running_launches():
    script = Script(node_bytes=(LARGE_BYTES, 1 << 40))
    script.complete(script.launch("x", LARGE_BYTES))
    script.launch("y")
    script.request(SyncLevel.COMMITTED)
    assert not script.get_sent(messages.Replicate)


def test_dead_version_is_freed_at_once_and_never_copied(script):
    first, second = script.launch(), script.launch()
    first_id = first.get_output_versions()[0].id
    script.complete(second)
    assert script.get_sent(messages.Free)[0].version_ids == [first_id]
    script.request(SyncLevel.COMMITTED)
    assert script.get_sent(messages.Replicate)[0].versions == second.get_output_versions()


@pytest.mark.parametrize(
    ("memory_ratio", "disk_ratio", "size_ratio", "is_cut_expected"),
    [
        (1, 20, 0.5, True),
        (1, 20, 1, False),
        (0.25, 20, 1, False),
        (0.125, 20, 0.5, False),
        (0.25, 3, 1, True),
        (1, 1.5, 1, True),
    ],
)
def test_dead_committed_version_forces_a_cut_only_if_that_frees_scarce_storage(
    memory_ratio, disk_ratio, size_ratio, is_cut_expected
):
    script = Script((int(memory_ratio * LARGE_BYTES), disk_ratio * LARGE_BYTES))
    script.complete(script.launch(nbytes=LARGE_BYTES))
    script.request(SyncLevel.COMMITTED)
    script.commit()
    script.complete(script.launch(nbytes=int(size_ratio * LARGE_BYTES)))
    assert len(script.get_sent(messages.Replicate)) == 1 + is_cut_expected


@pytest.mark.parametrize(
    ("nbytes", "seconds", "summary", "is_cut_expected"),
    [
        (LARGE_BYTES, 100, LaunchSummary(executor_seconds=200), True),
        (LARGE_BYTES, 1, LaunchSummary(executor_seconds=200), False),
        (LARGE_BYTES, 100, LaunchSummary(executor_seconds=2), False),
        (LARGE_BYTES, 100, LaunchSummary(stage_times={0: messages.PhaseTimes(transfer=200)}), False),
        (LARGE_BYTES, 100, LaunchSummary(properties=TaskProperties.IRREPRODUCIBLE), True),
        (LARGE_BYTES, 301, LaunchSummary(), True),
        (16, 1, LaunchSummary(), True),
    ],
    ids=["busy", "reused", "slow_node", "slow_sender", "irreproducible", "max_interval", "small"],
)
def test_timed_cut_depends_on_the_cost_of_a_replay(script, nbytes, seconds, summary, is_cut_expected):
    entry = script.launch(nbytes=nbytes)
    script.advance(seconds)
    script.launch_watermark = entry.sequence
    script.report(summaries={entry.sequence: summary})
    assert entry.state == EntryState.RETIRED
    assert bool(script.get_sent(messages.Replicate)) == is_cut_expected


@pytest.mark.parametrize("has_new_epoch", [False, True])
def test_new_name_of_a_committed_version_is_confirmed_once_per_epoch(script, has_new_epoch):
    entry = script.launch()
    script.complete(entry)
    script.request(SyncLevel.COMMITTED)
    script.commit()
    if has_new_epoch:
        script.begin_epoch()
    script.submit([], {"copy": entry.writes["x"]}, Load(1, 0, 0), entry.origin)
    script.request(SyncLevel.COMMITTED)
    assert len(script.get_sent(messages.Replicate)) == 1 + has_new_epoch


@pytest.mark.parametrize(
    ("is_observed", "replay_digest", "is_error"), [(True, 1, False), (True, 2, True), (False, 2, False)]
)
def test_replay_must_reproduce_only_what_was_observed(script, is_observed, replay_digest, is_error):
    entry = script.launch()
    script.complete(entry, digest=1)
    if is_observed:
        assert script.request(SyncLevel.OBSERVABLE).is_done
    script.begin_epoch()
    script.complete(entry, digest=replay_digest)
    if is_error:
        assert isinstance(script.core.failure.cause, NodeLostError)
    else:
        assert entry.state == EntryState.RETIRED


def test_failed_replay_commits_the_launches_before_it(script):
    first, second = script.launch("x"), script.launch("y")
    script.complete(first)
    script.complete(second)
    script.request(SyncLevel.OBSERVABLE)
    script.begin_epoch()
    script.complete(first)
    script.complete(second, digest=2)
    assert script.core.failure is None
    script.commit()
    assert script.core.failure.entry is second
    assert list(script.catalog.bindings) == list(script.core.failure.table) == ["x"]


def test_irreproducible_launch_commits_before_its_value_is_seen(script):
    script.complete(script.launch(), properties=TaskProperties.IRREPRODUCIBLE)
    assert not script.get_sent(messages.Replicate)
    request = script.request(SyncLevel.OBSERVABLE)
    assert not request.is_done
    script.commit()
    assert request.is_done


@pytest.mark.parametrize("properties", [TaskProperties.NONE, TaskProperties.IRREPRODUCIBLE])
def test_launch_commits_unasked_before_its_text_is_seen(script, properties):
    script.complete(script.launch(), properties=properties, text="hello")
    assert script.get_sent(messages.Replicate)
    request = script.request(SyncLevel.OBSERVABLE)
    assert not request.is_done and not script.core.observations.released_outputs
    script.commit()
    assert request.is_done and len(script.core.observations.released_outputs) == 1


def test_warning_is_released_at_retirement_and_not_again_by_a_replay(script):
    entry = script.launch()
    script.complete(entry, text="hello", channel="builtins:UserWarning")
    assert len(script.core.observations.released_outputs) == 1
    script.begin_epoch()
    script.complete(entry, text="hello", channel="builtins:UserWarning")
    assert len(script.core.observations.released_outputs) == 1


def test_launch_that_read_a_file_commits_unasked(script):
    script.complete(script.launch(), properties=TaskProperties.READS_FILES)
    assert script.get_sent(messages.Replicate)


def test_background_cut_is_abandoned_when_its_version_dies(script):
    script.complete(script.launch(nbytes=LARGE_BYTES))
    script.advance(0.5)
    assert script.get_sent(messages.Replicate)[0].is_background
    script.complete(script.launch())
    assert script.get_sent(messages.CancelReplication)
    assert script.core.tables.stored_bytes == 16
    script.request(SyncLevel.COMMITTED)
    script.commit()
    assert [version.nbytes for version in script.catalog.versions.values()] == [16]


def test_only_a_required_cut_that_fails_rolls_back(script):
    entry = script.launch(nbytes=LARGE_BYTES)
    script.complete(entry)
    script.advance(0.5)
    script.finish_copies(FaultKind.STORAGE_FULL)
    assert script.core.failure is None and entry.state == EntryState.RETIRED
    script.request(SyncLevel.COMMITTED)
    script.finish_copies(FaultKind.STORAGE_FULL)
    assert isinstance(script.core.failure.cause, ClusterMemoryError) and script.core.failure.entry is entry


def test_busy_loop_cannot_starve_the_commit(script):
    entry = script.launch(nbytes=100 * LARGE_BYTES)
    while not script.get_sent(messages.Replicate):
        assert script.now <= 3 + cut_policy.MAX_INTERVAL_FACTOR * 0.5
        previous, entry = entry, script.launch(nbytes=100 * LARGE_BYTES)
        script.complete(previous)
        script.advance(1.0)
    assert script.now > 100
    script.complete(entry)
    assert not script.get_sent(messages.CancelReplication)
    script.commit()
    assert script.catalog.cut_number == 1


@pytest.mark.parametrize("has_progress", [False, True])
def test_long_launch_outlasts_any_number_of_failures_while_it_advances(has_progress):
    script = Script(recovery_timeout=0.1)
    entry = script.launch()
    for failure_count in range(1, 20):
        tile_count = failure_count if has_progress else 1
        script.report(summaries={entry.sequence: LaunchSummary(tile_count=tile_count, reused_tile_count=1)})
        script.now += 0.5
        script.core.handle_tick(script.now)
        script.begin_epoch()
    assert (script.core.failure is None) == has_progress


def test_bursts_of_failures_do_not_add_up_while_a_launch_advances():
    script = Script(recovery_timeout=1.0)
    entry = script.launch()
    for burst_index in range(10):
        summary = LaunchSummary(tile_count=burst_index + 2, reused_tile_count=1)
        script.report(summaries={entry.sequence: summary})
        for _ in range(4):
            script.begin_epoch()
            script.advance(0.4)
            script.core.handle_tick(script.now)
    assert script.core.failure is None
