"""Makes the fusion of launches independent of the load of the host."""

from contextlib import ExitStack, contextmanager
from unittest.mock import patch

from reorder.driver.core import chains, fusion_policy
from reorder.driver.frontend import block_policy
from reorder.driver.runahead import repetition


def force_fusion(client, monkeypatch, source):
    """Let every function count as fast. source is "repetition", "fork" or "deferred"."""
    for name in ("FAST_SECONDS_PER_BLOCK", "MAX_CHAIN_SECONDS", "MIN_HOLD_SECONDS"):
        monkeypatch.setattr(fusion_policy, name, 1000)
    monkeypatch.setattr(chains, "RUNNING_TIMEOUT_SECONDS", 30)
    monkeypatch.setattr(chains, "IDLE_TIMEOUT_SECONDS", 1)
    monkeypatch.setattr(block_policy, "MAX_MEAN_BLOCK_SECONDS", 0)
    monkeypatch.setattr(repetition, "MAX_BLOCK_SECONDS", 1000 if source == "repetition" else 0)
    runahead, core = client.session.runahead, client.session.core
    if source != "fork":
        monkeypatch.setattr(runahead, "_can_fork", lambda *arguments: False)
        _hold_launches_until_wait(client.session, monkeypatch)
        return

    def is_held(entry, *arguments):
        """Dispatch the first prediction only once the fork has ended."""
        return entry.origin is None and runahead._attempt is not None and not runahead._attempt.is_drained

    def run_ahead(entry, is_done):
        is_first = not runahead._fork_count
        if is_first:
            runahead._start_fork(entry, entry.origin.call_site, 0)
        if is_first and not runahead.is_child:
            client.session.wait_until(lambda: runahead._attempt.is_drained and is_done())

    monkeypatch.setattr(
        core.window, "_is_held", lambda entry, now: is_held(entry) or bool(core.window.running)
    )
    monkeypatch.setattr(runahead, "run_ahead", run_ahead)


def _hold_launches_until_wait(session, monkeypatch):
    """A timer can wake the I/O thread between a launch and its predictions, which then form no chain."""
    queue, waiter, window, held_entries = session.queue, session.waiter, session.core.window, []
    submit_entry, wait_until, is_held = queue.submit_unconfirmed_entry, waiter.wait_until, window._is_held

    def hold_and_submit(entry):
        queue.channel.commands.append(lambda: held_entries.append(entry))
        submit_entry(entry)

    def release_and_wait(*arguments, **keywords):
        queue.channel.post(held_entries.clear)
        return wait_until(*arguments, **keywords)

    monkeypatch.setattr(queue, "submit_unconfirmed_entry", hold_and_submit)
    monkeypatch.setattr(waiter, "wait_until", release_and_wait)
    monkeypatch.setattr(window, "_is_held", lambda entry, now: bool(held_entries) or is_held(entry, now))


@contextmanager
def pause_dispatch(client):
    """Queue the deferred launches of the block, however fast the nodes are. The result ends the pause."""
    with ExitStack() as stack:
        stack.enter_context(patch.object(client.session.core.window, "_is_held", lambda entry, now: True))
        yield stack.close


def get_fusion_counts(client):
    statistics = client.get_stats()
    return statistics["launches_fused"], statistics["chains_undone"]
