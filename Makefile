PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
INSTALLED := $(VENV)/.installed
DEMO_INSTALLED := .venv/demo/.installed
PYTEST := HYPOTHESIS_STORAGE_DIRECTORY=$(VENV)/hypothesis $(BIN)/pytest --quiet -o cache_dir=$(VENV)/pytest-cache \
	--numprocesses auto --maxprocesses 12 --dist worksteal

# Without cached byte code, each of the many processes that the tests start compiles the package again.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: demo test test-all lint

$(INSTALLED): pyproject.toml
	$(PYTHON) -m venv $(VENV)
	$(BIN)/pip install --quiet --no-compile --editable '.[dev]'
	touch $@

$(DEMO_INSTALLED): pyproject.toml
	$(PYTHON) -m venv .venv/demo
	.venv/demo/bin/pip install --quiet --no-compile --editable .
	touch $@

demo: $(DEMO_INSTALLED)
	.venv/demo/bin/reorder demo

test: $(INSTALLED)
	$(PYTEST) -m 'not long'

test-all: $(INSTALLED)
	$(PYTEST)

lint: $(INSTALLED)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy --strict src
	$(BIN)/lint-imports
