"""Rejects the objects that a program may pickle, but that a task function must not capture."""


def check_capturable(value: object) -> None:
    """Call the __reject_capture__ method of value, which raises, if its type has one."""
    if (reject := getattr(type(value), "__reject_capture__", None)) is not None:
        reject(value)
