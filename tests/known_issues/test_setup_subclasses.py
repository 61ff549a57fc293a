"""A subclass that a setup assigns in place of its base is correct only if that base keeps its own name."""

import json
import string

import pytest

import reorder as ro

CLASS_KINDS = [pytest.param(True, id="subclass"), pytest.param(False, id="unrelated_class")]


@pytest.fixture
def client(monkeypatch):
    monkeypatch.setattr(json, "JSONEncoder", json.JSONEncoder)
    monkeypatch.setattr(string, "Template", string.Template)
    with ro.LocalCluster(1, "256MiB", executors_per_node=1) as cluster, ro.connect(cluster) as client:
        yield client


def register_encoder(client, is_subclass):
    def replace_encoder_class():
        class RoundingEncoder(json.JSONEncoder if is_subclass else object):
            digit_count, call_count = 1, 0

            def encode(self, value):
                type(self).call_count += 1
                return f"{value:.{self.digit_count}f}"

        json.JSONEncoder = RoundingEncoder

    client.register_setup(replace_encoder_class)


@pytest.mark.parametrize("is_subclass", CLASS_KINDS)
def test_task_sees_a_class_attribute_of_the_launching_line(client, is_subclass):
    register_encoder(client, is_subclass)
    json.JSONEncoder.digit_count = 3
    assert ro.map(lambda value: json.JSONEncoder().encode(value), [1.2341]) == ["1.234"]


@pytest.mark.parametrize("is_subclass", CLASS_KINDS)
def test_later_task_does_not_see_the_class_attribute_of_an_earlier_task(client, is_subclass):
    register_encoder(client, is_subclass)
    ro.map(lambda value: json.JSONEncoder().encode(value), range(8))
    assert ro.map(lambda _: json.JSONEncoder.call_count, range(8)) == [0] * 8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the base resolves to the executor's subclass")
def test_subclass_is_applied_once_to_a_passed_instance(client):
    def replace_template_class():
        base = string.Template

        class MarkedTemplate(base):
            def substitute(self, **values):
                return base.substitute(self, **values) + "!"

        string.Template = MarkedTemplate

    client.register_setup(replace_template_class)
    assert ro.map(lambda template: template.substitute(), [string.Template("a")]) == ["a!"]
