"""The invariant of a shard map, written without the code that places shards."""


def find_exposed_shards(members, holder_lists, draining_ids=(), leaving_ids=()):
    """Return the holders that share one host, job or label, although the members allow otherwise.

    members is indexed by node id. A domain with over 60% of the storage is exempt. The leader may or may not
    know yet that leaving_ids will stop.
    """
    sizes = {node_id: member.memory_bytes + member.disk_bytes for node_id, member in members.items()}
    max_size = 0.6 * sum(size for node_id, size in sizes.items() if node_id not in leaving_ids)
    candidate_ids = members.keys() - set(draining_ids)

    def is_exposed(holder_ids, field):
        names = {getattr(members[node_id], field) for node_id in holder_ids}
        if len(holder_ids) < 2 or len(names) > 1 or names == {""}:
            return False
        inside_ids = {node_id for node_id, member in members.items() if getattr(member, field) in names}
        is_exempt = field != "host" and sum(map(sizes.get, inside_ids)) > max_size
        return not is_exempt and not candidate_ids <= inside_ids

    fields = ("host", "job_id", "failure_domain")
    return [ids for ids in dict.fromkeys(holder_lists) if any(is_exposed(ids, field) for field in fields)]
