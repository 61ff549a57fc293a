"""What the shard map risks and costs after each kind of membership change. It starts no process.

python benchmarks/shard_placement.py --hosts 600 --executors 8 [--group-size 4]

pairs%: the chance that two random hosts share a shard. exposed: shards that one domain has all copies of.
capacity: relative to equal loads. moved: new copies, relative to what the departed or joined hosts hold.
repair: the most shards that one node sends or receives, relative to a node's shards.
tasks: the most primaries on one node, relative to the mean.
"""

import argparse
import time
from collections import Counter
from itertools import combinations
from math import comb
from random import Random

from reorder.coordinator.shard_map import choose_shards_per_executor, update_shard_map
from reorder.protocol.cluster import Member

DOMAIN_COUNT = 8


class Cluster:
    def __init__(self, options):
        self.options, self.members, self.shards = options, {}, []
        self.domain_size = options.hosts // DOMAIN_COUNT

    def make_member(self, index):
        name, options = f"host-{index}", self.options
        label = {"failure_domain": f"rack-{index // self.domain_size}"} if options.labels else {}
        return Member(name, 0, name, name, name, options.executors, 1 << 30, 0, (), **label)

    def update_map(self, joined_ids):
        members, options = list(self.members.values()), self.options
        layer_count = choose_shards_per_executor(members)
        if not options.group_size:
            self.shards = update_shard_map(self.shards, members, joined_ids, 2, layer_count)
            return
        group_count = options.hosts // options.group_size
        groups = self.shards or [[]] * group_count
        self.shards = [
            update_shard_map(shards, group, joined_ids, 2, layer_count)
            for number, shards in enumerate(groups)
            for group in [[member for index, member in self.members.items() if index % group_count == number]]
        ]

    def get_holder_lists(self):
        groups = self.shards if self.options.group_size else [self.shards]
        return [shard.holders for shards in groups for shard in shards]

    def run_steps(self, title, steps):
        """Each step is a list of host indices, which join if they are absent, and otherwise leave."""
        moved_count = changed_count = max_seconds = max_traffic = 0
        for indices in steps:
            joined = {index: self.make_member(index) for index in indices if index not in self.members}
            self.members = {index: item for index, item in self.members.items() if index not in indices}
            self.members |= joined
            before, start = self.get_holder_lists(), time.process_time()
            self.update_map({member.node_id for member in joined.values()})
            max_seconds = max(max_seconds, time.process_time() - start)
            after, traffic = self.get_holder_lists(), Counter()
            for old_ids, new_ids in zip(before, after, strict=False):
                for node_id in set(new_ids) - set(old_ids):
                    moved_count += 1
                    traffic.update(
                        [("in", node_id), ("out", min(old_ids, key=lambda item: item not in new_ids))]
                    )
            mean_load = 2 * len(after) / len(self.members)
            changed_count += len(indices) * mean_load
            max_traffic = max(max_traffic, max(traffic.values(), default=0) / mean_load)
        ranks = {f"host-{index}": index for index in self.members}
        pairs = {pair for holders in after for pair in combinations(sorted(holders), 2)}
        if self.options.labels:
            exposed = sum(len({ranks[item] // self.domain_size for item in ids}) == 1 for ids in after)
        else:
            exposed = sum(
                abs(ranks[first] - ranks[second]) < len(ranks) / DOMAIN_COUNT for first, second in after
            )
        loads = Counter(node_id for holders in after for node_id in holders)
        primaries = Counter(holders[0] for holders in after)
        print(
            f"{title:32} hosts={len(ranks):4} pairs%={100 * len(pairs) / comb(len(ranks), 2):5.2f} "
            f"exposed={exposed:4} capacity={mean_load / max(loads.values()):.2f} "
            f"moved={moved_count / changed_count:.2f} repair={max_traffic:.2f} "
            f"tasks={2 * max(primaries.values()) / mean_load:.2f} seconds={max_seconds:.2f}"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--hosts", type=int, default=600)
    parser.add_argument("--executors", type=int, default=8)
    parser.add_argument("--labels", action="store_true", help="label the domains")
    parser.add_argument("--group-size", type=int, help="compare with closed groups of this many hosts")
    options, random = parser.parse_args(), Random(0)
    cluster, count = Cluster(options), options.hosts
    domain, sample = (
        list(range(cluster.domain_size, 2 * cluster.domain_size)),
        random.sample(range(count), count // 20),
    )
    cluster.run_steps("start", [range(count)])
    cluster.run_steps("one host is lost", [[7]])
    cluster.run_steps("it returns", [[7]])
    cluster.run_steps("a domain is lost", [domain])
    cluster.run_steps("it returns", [domain])
    cluster.run_steps("5% are lost one by one", [[index] for index in sample])
    if options.group_size:
        return
    cluster.run_steps("others replace them", [[count + index] for index in range(len(sample))])
    cluster.run_steps("5% join one by one", [[index] for index in sample])
    indices = random.sample(range(count), count)
    Cluster(options).run_steps("start in 30 batches", [indices[start::30] for start in range(30)])
    Cluster(options).run_steps(
        "start domain by domain",
        [range(start, start + len(domain)) for start in range(0, count, len(domain))],
    )


if __name__ == "__main__":
    main()
