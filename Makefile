PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed
PYTEST := HYPOTHESIS_STORAGE_DIRECTORY=.venv/hypothesis $(BIN)/pytest --quiet -o cache_dir=.venv/pytest-cache \
	--numprocesses auto --maxprocesses 8 --dist worksteal

# Without cached byte code, each of the many processes that the tests start compiles the package again.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: demo test test-all lint

$(INSTALLED): pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --no-compile --editable '.[dev]'
	touch $@

demo: $(INSTALLED)
	$(BIN)/reorder demo

# On fewer than 8 cores, the tests in tests/sampling.py run only some of their seeds and cases.
test: $(INSTALLED)
	$(PYTEST) --sample-below-cores 8

test-all: $(INSTALLED)
	$(PYTEST)

lint: $(INSTALLED)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy --strict src
	$(BIN)/lint-imports
