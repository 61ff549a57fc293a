"""Planted bugs of the driver core. Each is a context manager that patches the production code."""

from unittest.mock import patch

from reorder.driver.core import chains, cut_policy, durability, observation, tables, window
from reorder.driver.core import machine as core
from reorder.protocol import network, tree
from tests.simulation.node_bugs import accept_old_epochs


def omit_epoch_check_in_driver():
    return accept_old_epochs(core.DriverCore)


def report_first_error_to_arrive():
    def keep_first_fault(watermark, fault):
        if watermark.fault is None:
            record_fault(watermark, fault)

    record_fault = tree.Watermark.record_fault
    return patch.object(tree.Watermark, "record_fault", keep_first_fault)


def free_version_before_commit():
    def begin_cut_and_free(rename_tables):
        cut = begin_cut(rename_tables)
        rename_tables.reduced_versions._versions._freed += [
            (version.id, version.placement) for version in cut.removed
        ]
        return cut

    begin_cut = tables.RenameTables.begin_cut
    return patch.object(tables.RenameTables, "begin_cut", begin_cut_and_free)


def adopt_wrong_prediction():
    class AnyDescriptor(bytes):
        def __eq__(self, other):
            return True

    return patch.object(window, "encode_with_digests", lambda *arguments: AnyDescriptor())


def send_after_link_failure():
    def send_to_any_peer(epoch_network, peer, message):
        epoch_network._network.send(peer, message)

    return patch.object(network.EpochNetwork, "send", send_to_any_peer)


def forget_launches_after_rollback_of_drops():
    def submit_without_naming(driver, entry):
        if driver.failure is None:
            submit_entry(driver, entry)

    submit_entry = core.DriverCore.submit_entry
    return patch.object(core.DriverCore, "submit_entry", submit_without_naming)


def skip_digest_check():
    return patch.object(observation.ObservationTracker, "is_verified", lambda tracker, entry: True)


def observe_irreproducible_launch():
    return patch.object(observation.ObservationTracker, "can_observe", lambda tracker, position: True)


def never_force_cut():
    def get_urgency_of_idle_client(policy, backlog, new_bytes, is_idle, *arguments):
        urgency = get_urgency(policy, backlog, new_bytes, is_idle, *arguments)
        return urgency if is_idle or urgency != cut_policy.CutUrgency.FORCED else cut_policy.CutUrgency.NONE

    get_urgency = cut_policy.CutPolicy.get_urgency
    return patch.object(cut_policy.CutPolicy, "get_urgency", get_urgency_of_idle_client)


def ignore_kept_intermediate():
    return patch.object(chains.HeldVersions, "record_writes", lambda *arguments: None)


def free_superseded_values():
    def plan_empty_retention(snapshot, committed, changed_keys):
        return plan_retention(snapshot, committed, changed_keys)._replace(superseded={})

    plan_retention = durability.Snapshot.plan_retention
    return patch.object(durability.Snapshot, "plan_retention", plan_empty_retention)


def accept_output_of_chain():
    return patch.object(chains.Chain, "has_valid_result", True)


PLANTED_BUGS = {
    ignore_kept_intermediate: "fused_loops",
    accept_output_of_chain: "fused_loops",
    skip_digest_check: "hidden_noise",
    observe_irreproducible_launch: "observed_values",
    never_force_cut: "forced_cut",
    omit_epoch_check_in_driver: "staggered_epoch",
    report_first_error_to_arrive: None,
    free_version_before_commit: None,
    free_superseded_values: "stale_snapshots",
    adopt_wrong_prediction: None,
    send_after_link_failure: "lost_message",
    forget_launches_after_rollback_of_drops: "no_members",
}
"""The scenario in which each is searched for."""
