"""The values that published names may have had over time, for readers and for the next allocation."""

from dataclasses import dataclass
from math import inf

from tests.audit.model import UNKNOWN


@dataclass
class Publication:
    digests: dict
    """Of every published name, by register."""
    register: str | None
    """The one that changed, or None if a snapshot found these values."""
    start_time: float
    """No other process can have seen it earlier."""
    commit_time: float = inf
    """It had committed by then. It stays infinite if the outcome is unknown."""


def is_same_digest(expected_digest, digest):
    return expected_digest in (digest, UNKNOWN if digest else None)


class PublicationLog:
    def __init__(self, resumed_digests=None):
        self.publications = [Publication(resumed_digests or {}, None, -inf, -inf)]
        self.checkpoint_time = -inf
        """What had committed by then is in an automatic checkpoint."""

    def add_publication(self, digests, register, start_time, commit_time=inf):
        digests = {key: digest for key, digest in digests.items() if str(key).startswith("publish:")}
        self.publications.append(Publication(digests, register, start_time, commit_time))

    def list_candidates(self, start_time, end_time=inf):
        """Return the publications that may have been the latest at some time between the two."""
        first_index = max(
            index for index, item in enumerate(self.publications) if item.commit_time <= start_time
        )
        return [item for item in self.publications[first_index:] if item.start_time <= end_time]

    def find_resumption_violation(self, digests):
        """A new allocation has all names of one publication, which is not older than checkpoint_time."""
        candidates = self.list_candidates(self.checkpoint_time)
        for item in candidates:
            if all(is_same_digest(item.digests.get(key), digests.get(key)) for key in item.digests | digests):
                return None
        return f"resumed {digests}, expected one of {[item.digests for item in candidates]}"

    def find_read_violation(self, event, may_fail, may_be_resumed):
        """get_published ran from start_time to open_time, and the download ended at time.

        With may_be_resumed, the client can have published a lost name again from an automatic checkpoint.
        """
        register, error = event["register"], event.get("error")
        candidates = self.list_candidates(event["start_time"], event["open_time"])
        if error is None or error["type"] == "KeyError":
            expected_digests = [item.digests.get(register) for item in candidates]
            if any(is_same_digest(digest, event.get("digest")) for digest in expected_digests):
                return None
            return f"{register} was {event.get('digest')}, expected one of {expected_digests}"
        if error["type"] == "DiscardedArrayError":
            later = self.list_candidates(event["start_time"], event["time"])[1:]
            if may_be_resumed or any(item.register == register for item in later):
                return None
        elif error["is_cluster_error"] and may_fail:
            return None
        return f"the read of {register} raised\n{error['traceback']}"
