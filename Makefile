PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed

MAINTAINED_ETCD := build/etcd/etcd
USE_MAINTAINED_ETCD := PATH="$(abspath $(dir $(MAINTAINED_ETCD))):$$PATH"
PROMTOOL := build/prometheus/usr/bin/promtool

# $(call run_pytest,BIN,N) starts one worker for every N cores, and at least two, each in its own network.
run_pytest = $(1)/pytest --dist worksteal \
	--tx "$$(($$(nproc) < 2 * $(2) ? 2 : $$(nproc) / $(2)))*popen//python=tests/in-private-network.sh $(1)/python"

.PHONY: demo test unit-test fault-test recovery-test campaign-test maintained-etcd-test lower-bounds-test
.PHONY: alert-test default-etcd lint lock

demo: $(INSTALLED)
	$(BIN)/fleetgrad demo

# NumPy's temporary arrays then reuse the heap, instead of faulting in new pages.
test unit-test: export MALLOC_MMAP_THRESHOLD_ = 33554432
test unit-test: export MALLOC_TRIM_THRESHOLD_ = 67108864
# Seeded training depends on the rounding of the BLAS kernels, so every CPU uses those for AVX2.
test unit-test: export OPENBLAS_CORETYPE ?= Haswell

test: $(INSTALLED)
	$(BIN)/pytest --numprocesses $$(nproc) --maxprocesses 8 --dist loadfile

unit-test: $(INSTALLED)
	$(BIN)/pytest --numprocesses $$(nproc) --maxprocesses 6 --dist worksteal -m 'not (fault or cluster)'

fault-test: recovery-test campaign-test

recovery-test: default-etcd
	$(call run_pytest,$(BIN),5) -m '(fault or cluster) and not campaign'

campaign-test: $(INSTALLED) $(MAINTAINED_ETCD)
	$(USE_MAINTAINED_ETCD) $(BIN)/pytest --numprocesses $$(($$(nproc) / 6)) --dist worksteal -m campaign

maintained-etcd-test: $(INSTALLED) $(MAINTAINED_ETCD)
	$(USE_MAINTAINED_ETCD) $(call run_pytest,$(BIN),6) -m cluster

# The tests that exercise libraries, on the oldest version that pyproject.toml allows of each direct dependency.
lower-bounds-test: default-etcd
	$(BIN)/uv venv --quiet --clear --python $(BIN)/python build/lower-bounds
	$(BIN)/uv pip install --quiet --compile-bytecode --python build/lower-bounds --resolution lowest-direct \
		--editable '.[onnx]' $$(grep -E '^(hypothesis|onnxruntime|pytest)' requirements.lock)
	$(call run_pytest,build/lower-bounds/bin,8) tests/cli tests/config tests/envs tests/protocol tests/reports \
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

default-etcd: $(INSTALLED)
	$(BIN)/python -c 'import asyncio, fleetgrad.storage.etcd_binary as m; asyncio.run(m.find_etcd_binary())'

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
