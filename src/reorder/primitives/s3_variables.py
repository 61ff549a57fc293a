"""Turns the AWS_* variables that the program has set into options of s3fs, which travel to the nodes."""

import os
import pickle
from collections.abc import Mapping
from typing import Any

from reorder.primitives.pickle_graph import Call, dump_graph, iterate_graph, load_graph
from reorder.user_code.client_settings import get_changed_variable_names

_LOADER_NAMES = ("reorder.files.stored_sources:load_source", "reorder.primitives.remote:load_remote_source")
"""The argument of each is another pickle."""
_S3_CREDENTIAL_OPTIONS = ("anon", "aws_access_key_id", "key", "profile", "session", "username")
_S3_VARIABLE_GROUPS = (
    (
        {"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_SESSION_TOKEN": "token"},
        _S3_CREDENTIAL_OPTIONS,
    ),
    ({"AWS_PROFILE": "profile"}, _S3_CREDENTIAL_OPTIONS),
    ({"AWS_ENDPOINT_URL": "endpoint_url", "AWS_ENDPOINT_URL_S3": "endpoint_url"}, ("endpoint_url",)),
)
"""The option of each variable, and the options that take precedence over the group."""


def add_s3_variables(options: Mapping[str, Any]) -> dict[str, Any]:
    """Return the options of s3fs with the AWS_* variables that this program has set, which nodes lack."""
    given = {**(options.get("client_kwargs") or {}), **options}
    given_names = {name for name, value in given.items() if value}
    changed_names, completed = get_changed_variable_names(), dict(options)
    for variables, overriding_names in _S3_VARIABLE_GROUPS:
        if not changed_names.isdisjoint(variables) and given_names.isdisjoint(overriding_names):
            completed |= {option: os.environ[name] for name, option in variables.items() if os.getenv(name)}
            given_names.update(name for name, value in completed.items() if value)
    return completed


def add_s3_variables_to_pickle(data: bytes) -> bytes:
    """Apply add_s3_variables to each file system in data, which is the public pickle of a source."""
    if b"s3fs.core" not in data or not add_s3_variables({}):
        return data
    try:
        root = load_graph(data)
    except pickle.UnpicklingError:
        return data  # Release 0.2 stored sources that define classes.
    for node in iterate_graph(root):
        if not isinstance(node, Call):
            continue
        if node.name in _LOADER_NAMES:
            node.args = (add_s3_variables_to_pickle(node.args[0]),)
        elif node.name == "fsspec.spec:make_instance" and node.args[0].name.startswith("s3fs.core:"):
            node.args = (*node.args[:-1], add_s3_variables(node.args[-1]))
    return dump_graph(root)
