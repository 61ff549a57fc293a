"""Simulated processes and the connections between them, with the guarantees of the real transport.

Messages are encoded and decoded, so no object is shared between processes. On one connection they arrive once
and in order. A connection that loses a message breaks, and each end learns of that separately, later.
"""

from collections import deque
from functools import cache

from msgspec import msgpack

LINK_TIMEOUT = 8.0
"""A connection whose messages cannot be delivered for this long breaks."""

RETRANSMIT_INTERVAL = 0.2

_get_decoder = cache(msgpack.Decoder)


class _Connection:
    def __init__(self, first, second):
        self.ends = (first, second)
        self.is_open = True
        self.disconnected_ends = []
        self.queues = {first: deque(), second: deque()}
        """(arrival time, data) by sender. None as data closes the connection."""

    def get_other_end(self, process):
        return self.ends[self.ends[0] is process]


class SlowLink:
    """The link of one host. It carries its bytes in order, and both directions share rate."""

    def __init__(self, rate, read_bytes=0, delays_messages=False):
        """Each bulk read counts as read_bytes. With delays_messages, messages queue behind those reads."""
        self.rate = rate
        self.read_bytes = read_bytes
        self._delays_messages = delays_messages
        self._end_times = {}

    def reserve_bytes(self, byte_count, now, is_read=False):
        """Return the seconds until they have passed."""
        queue = is_read and not self._delays_messages
        self._end_times[queue] = max(now, self._end_times.get(queue, now)) + byte_count / self.rate
        return self._end_times[queue] - now


class SimulatedNetwork:
    def __init__(self, scheduler, mean_delay=0.0003):
        self.scheduler = scheduler
        self.mean_delay = mean_delay
        self.loss_probability = 0.0
        """Per message. A loss breaks the connection."""
        self.processes = {}
        """The newest process of each name, alive or not."""
        self.slow_links = {}
        """By the name of a process."""
        self.slow_read_end_time = 0.0
        """Reads that are queued on a slow link keep their delay after the link has recovered."""
        self._blocked_directions = set()
        self._firewalled_names = set()
        self._connections = {}

    def partition(self, sources, destinations, is_one_way=False):
        """Hold back messages from the names in sources to those in destinations, until heal."""
        for source in sources:
            for destination in destinations:
                self._blocked_directions.add((source, destination))
                if not is_one_way:
                    self._blocked_directions.add((destination, source))

    def block_inbound_connections(self, name):
        """Stall every connection that was or will be dialled to name, until heal. Its own dials work."""
        self._firewalled_names.add(name)

    def can_dial(self, source, destination):
        """Return whether a new connection would carry bytes both ways."""
        directions = {(source, destination), (destination, source)}
        return destination not in self._firewalled_names and self._blocked_directions.isdisjoint(directions)

    def heal(self):
        self._firewalled_names.clear()
        self._blocked_directions.clear()

    def break_link(self, first_name, second_name):
        """Reset the connection between two processes, if there is one, and drop the messages in it."""
        connection = self._connections.get(frozenset((first_name, second_name)))
        if connection is not None:
            self._break_connection(connection)

    def transmit(self, sender, peer, data):
        connection = sender.links.get(peer)
        if connection is None:
            connection = sender.links[peer] = self.open_connection(sender, peer)
        if connection.is_open:
            queue = connection.queues[sender]
            delay = self.draw_delay()
            for link in self.find_slow_links(sender.name, peer):
                delay += link.reserve_bytes(len(data or b""), self.scheduler.now)
            queue.append((self.scheduler.now + delay, data))
            if len(queue) == 1:
                self.scheduler.call_later(delay, self._deliver_message, connection, sender)

    def find_slow_links(self, source, destination):
        links = [self.slow_links.get(source), self.slow_links.get(destination)]
        return [] if links[0] is links[1] else [link for link in links if link is not None]

    def draw_delay(self):
        return self.scheduler.random.expovariate(1 / self.mean_delay)

    def open_connection(self, sender, peer):
        key = frozenset((sender.name, peer))
        receiver = self.processes.get(peer)
        connection = self._connections.get(key)
        if connection is not None and sender in connection.ends and receiver in connection.ends:
            return connection
        if receiver is None or ":" not in peer:  # Only an address can be dialled.
            connection = _Connection(sender, None)
            connection.is_open = False
            sender.call_later(self.draw_delay(), sender.fail_link, peer, connection)
            return connection
        connection = self._connections[key] = _Connection(sender, receiver)
        return connection

    def _deliver_message(self, connection, sender):
        if not connection.is_open:
            return
        scheduler, queue = self.scheduler, connection.queues[sender]
        receiver = connection.get_other_end(sender)
        arrival_time, data = queue[0]
        is_host_down = receiver.is_silent and self.processes[receiver.name] is receiver
        is_firewalled = connection.ends[1].name in self._firewalled_names
        if is_host_down or is_firewalled or (sender.name, receiver.name) in self._blocked_directions:
            if scheduler.now - arrival_time > LINK_TIMEOUT:
                self._break_connection(connection)
            else:
                scheduler.call_later(RETRANSMIT_INTERVAL, self._deliver_message, connection, sender)
            return
        is_lost = self.loss_probability and scheduler.random.random() < self.loss_probability
        if data is None or is_lost or not receiver.is_alive:
            self._break_connection(connection)
            return
        queue.popleft()
        if queue:
            scheduler.call_later(
                max(0.0, queue[0][0] - scheduler.now), self._deliver_message, connection, sender
            )
        receiver.run_callback(receiver.receive_message, sender.name, connection, data)

    def forget_connection(self, connection):
        """Make the next message between its ends dial again."""
        key = frozenset(process.name for process in connection.ends if process)
        if self._connections.get(key) is connection:
            del self._connections[key]

    def _break_connection(self, connection):
        connection.is_open = False
        self.forget_connection(connection)
        for process in connection.ends:
            other_end = connection.get_other_end(process)
            is_blocked = (other_end.name, process.name) in self._blocked_directions
            delay = self.scheduler.random.uniform(0, LINK_TIMEOUT) if is_blocked else self.draw_delay()
            process.call_later(delay, process.fail_link, other_end.name, connection)


class SimulatedProcess:
    """One run of a process, and its protocol.network.Network. A restart is a new instance with the same name.

    The machine given to start has handle_tick(now), handle_message(peer, message, now) and
    handle_link_failure(peer, now).
    """

    def __init__(self, network, name, message_type):
        self.name = name
        self.machine = None
        self.is_alive = True
        self.is_paused = False
        self.is_silent = False
        self.links = {}
        self._network = network
        self._scheduler = network.scheduler
        self._decoder = _get_decoder(message_type)
        self._backlog = deque()
        network.processes[name] = self

    def start(self, machine, tick_interval):
        self.machine = machine
        self.call_later(0, self._run_tick, tick_interval)

    def kill(self, is_silent=False):
        """End the process. is_silent models a power loss, in which its peers see no closed connection."""
        if self.is_alive and not is_silent:
            for peer in self.links:
                self._network.transmit(self, peer, None)
        self.is_alive, self.is_silent = False, is_silent

    def set_peers(self, members, coordinators):
        """Simulated links have the same timeouts in a cluster of any size, and no relays."""

    def disconnect(self, peer):
        """Close the link without a failure at this end."""
        if peer in self.links:
            self._network.transmit(self, peer, None)
            self.links[peer].disconnected_ends.append(self)
            self._network.forget_connection(self.links.pop(peer))

    def pause(self):
        self.is_paused = True

    def resume(self):
        self.is_paused = False
        while self._backlog and self.is_alive and not self.is_paused:
            callback, arguments = self._backlog.popleft()
            callback(*arguments)

    def call_later(self, delay, callback, *arguments):
        """Run callback inside this process: after a pause, and never after its end."""
        self._scheduler.call_later(delay, self.run_callback, callback, *arguments)

    def run_callback(self, callback, *arguments):
        if self.is_paused:
            self._backlog.append((callback, arguments))
        elif self.is_alive:
            callback(*arguments)

    def send(self, peer, message):
        if self.is_alive:
            self._network.transmit(self, peer, msgpack.encode(message))

    def receive_message(self, peer, connection, data):
        if self.links.get(peer) is not connection:
            if not connection.is_open or self in connection.disconnected_ends:
                return
            if peer in self.links:
                previous_connection = self.links[peer]
                if self._network.processes[peer] is not connection.get_other_end(self):
                    return  # From an earlier run of the peer.
                self.fail_link(peer, previous_connection)
            self.links[peer] = connection
        if self.is_alive:
            self.machine.handle_message(peer, self._decoder.decode(data), self._scheduler.now)

    def fail_link(self, peer, connection):
        if self.links.get(peer) is connection:
            del self.links[peer]
            connection.is_open = False
            self.machine.handle_link_failure(peer, self._scheduler.now)

    def _run_tick(self, interval):
        self.machine.handle_tick(self._scheduler.now)
        self.call_later(interval * self._scheduler.random.uniform(0.9, 1.1), self._run_tick, interval)
