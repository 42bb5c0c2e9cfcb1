PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed

MAINTAINED_ETCD := build/etcd/etcd
PROMTOOL := build/prometheus/usr/bin/promtool

# $(call run_pytest,N) uses one worker for every N cores, and at least two.
run_pytest = $(BIN)/pytest --numprocesses $$(($$(nproc) < 2 * $(1) ? 2 : $$(nproc) / $(1))) --maxprocesses 8

.PHONY: demo test fault-test recovery-test campaign-test maintained-etcd-test lower-bounds-test alert-test lint lock

demo: $(INSTALLED)
	$(BIN)/fleetgrad demo

test: $(INSTALLED)
	$(BIN)/pytest --numprocesses $$(nproc) --maxprocesses 8 --dist loadfile

fault-test: recovery-test campaign-test

recovery-test: $(INSTALLED)
	$(call run_pytest,6) --dist worksteal -m 'fault and not campaign'

campaign-test: $(INSTALLED)
	$(BIN)/pytest --numprocesses $$(($$(nproc) / 5)) --dist worksteal -m campaign

maintained-etcd-test: $(INSTALLED) $(MAINTAINED_ETCD)
	PATH="$(abspath $(dir $(MAINTAINED_ETCD))):$$PATH" $(call run_pytest,8) --dist worksteal -m cluster

# The tests that exercise libraries, on the oldest version that pyproject.toml allows of each direct dependency.
lower-bounds-test: $(INSTALLED)
	$(BIN)/uv venv --quiet --clear --python $(BIN)/python build/lower-bounds
	$(BIN)/uv pip install --quiet --compile-bytecode --python build/lower-bounds --resolution lowest-direct \
		--editable '.[onnx]' $$(grep -E '^(hypothesis|onnxruntime|pytest)' requirements.lock)
	build/lower-bounds/bin/pytest tests/cli tests/config tests/envs tests/protocol tests/reports \
		tests/server/test_commands.py tests/server/test_transports.py

alert-test: $(PROMTOOL)
	$(PROMTOOL) test rules deploy/alerts/tests.yml

lint: $(INSTALLED)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

lock: $(INSTALLED)
	$(BIN)/uv pip compile --quiet --universal --python-version 3.11 --extra dev --no-annotate --no-header \
		--output-file requirements.lock pyproject.toml

$(MAINTAINED_ETCD):
	deploy/install-etcd.sh $(dir $@)

# Installing the package would start a Prometheus server.
$(PROMTOOL):
	mkdir -p build/prometheus
	cd build/prometheus && apt-get download --quiet=2 '?exact-name(prometheus)|?exact-name(promtool)' && \
		for package in *.deb; do dpkg --extract $$package .; done

$(INSTALLED): pyproject.toml requirements.lock
	$(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet --constraint requirements.lock uv
	$(BIN)/uv pip install --quiet --compile-bytecode --python $(BIN)/python --requirements requirements.lock --editable .
	$(BIN)/python -m compileall -q src
	touch $@
