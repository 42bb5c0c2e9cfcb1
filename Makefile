PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed

MAINTAINED_ETCD := build/etcd/etcd
USE_MAINTAINED_ETCD := PATH="$(abspath $(dir $(MAINTAINED_ETCD))):$$PATH"
MODEL_TESTS := tests/faults/test_model_schedules.py
PROMTOOL := build/prometheus/usr/bin/promtool

# $(call run_pytest,BIN,PERCENT) starts one worker for every PERCENT of a core, and at least one, each in its own network.
run_pytest = $(1)/pytest --dist worksteal --junit-xml build/test-reports/$@.xml \
	--tx "$$((100 * $$(nproc) < $(2) ? 1 : 100 * $$(nproc) / $(2)))*popen//python=tests/in-private-network.sh $(1)/python"

.PHONY: demo test unit-test fault-test recovery-test campaign-test maintained-etcd-test lower-bounds-test
.PHONY: load-test model-test alert-test default-etcd minio lint lock

demo: $(INSTALLED)
	$(BIN)/fleetgrad demo

# NumPy's temporary arrays then reuse the heap, instead of faulting in new pages.
test unit-test: export MALLOC_MMAP_THRESHOLD_ = 33554432
test unit-test: export MALLOC_TRIM_THRESHOLD_ = 67108864
# Seeded training depends on the rounding of the BLAS kernels, so every CPU uses those for AVX2.
test unit-test: export OPENBLAS_CORETYPE ?= Haswell

test: minio
	$(BIN)/pytest --numprocesses $$(nproc) --maxprocesses 8 --dist loadfile

unit-test: minio
	$(BIN)/pytest --numprocesses $$(nproc) --dist worksteal --junit-xml build/test-reports/$@.xml -m 'not (fault or cluster)'

fault-test: recovery-test model-test campaign-test load-test

recovery-test: default-etcd minio
	$(call run_pytest,$(BIN),200) -m '(fault or cluster) and not campaign' --ignore $(MODEL_TESTS)

# These run in virtual time, so each worker needs only one core.
model-test: $(INSTALLED)
	$(BIN)/pytest --numprocesses $$(nproc) --dist worksteal --junit-xml build/test-reports/$@.xml -m fault $(MODEL_TESTS)

campaign-test: minio $(MAINTAINED_ETCD)
	$(USE_MAINTAINED_ETCD) $(call run_pytest,$(BIN),400) -m 'campaign and not load'

# These depend on their share of the CPU, so they run one at a time (journal/decisions/concurrent-ci-suites.md).
load-test: minio $(MAINTAINED_ETCD)
	$(USE_MAINTAINED_ETCD) $(BIN)/pytest --junit-xml build/test-reports/$@.xml -m load

maintained-etcd-test: minio $(MAINTAINED_ETCD)
	$(USE_MAINTAINED_ETCD) $(call run_pytest,$(BIN),200) -m cluster

# The tests that exercise libraries, on the oldest version that pyproject.toml allows of each direct dependency.
lower-bounds-test: default-etcd minio
	$(BIN)/uv venv --quiet --clear --python $(BIN)/python build/lower-bounds
	$(BIN)/uv pip install --quiet --compile-bytecode --python build/lower-bounds --resolution lowest-direct \
		--editable '.[onnx]' $$(grep -E '^(hypothesis|onnxruntime|pytest)' requirements.lock)
	$(call run_pytest,build/lower-bounds/bin,100) tests/cli tests/config tests/envs tests/protocol tests/reports \
		tests/repository tests/server/test_commands.py tests/server/test_transports.py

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

minio: $(INSTALLED)
	$(BIN)/python -m tests.repository.minio

$(MAINTAINED_ETCD):
	deploy/install-etcd.sh $(dir $@)

# Installing the package would start a Prometheus server.
$(PROMTOOL):
	mkdir -p build/prometheus
	cd build/prometheus && apt-get download --quiet=2 '?exact-name(prometheus)|?exact-name(promtool)' && \
		for package in *.deb; do dpkg --extract $$package .; done

$(INSTALLED): pyproject.toml requirements.lock hatch_build.py $(wildcard src/fleetgrad/native/*.c src/fleetgrad/native/*.zig)
	$(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet --constraint requirements.lock uv
	$(BIN)/uv pip install --quiet --compile-bytecode --python $(BIN)/python --requirements requirements.lock --editable . \
		--reinstall-package fleetgrad
	$(BIN)/python -m compileall -q src
	touch $@
