"""Flower's fastest server, for comparison with `fleetgrad bench ingest`.

This is its deprecated gRPC server with FedAvg: no authentication, filter, replication or persistence. Like
fleetgrad's cluster it gets the first 8 cores, and its clients the rest. Each result has 479 bytes of payload.

    python -m venv ../flower-venv && ../flower-venv/bin/pip install flwr==1.42.0
    ../flower-venv/bin/python benchmarks/flower_ingest.py
"""

import argparse
import json
import logging
import multiprocessing
import os
import socket
import threading
import time

os.environ["FLWR_TELEMETRY_ENABLED"] = "0"

import flwr
import numpy as np
from flwr.compat.client.app import start_client
from flwr.compat.server.app import start_server

PAYLOAD = [np.ones(479 // 4, np.float32)]
WARM_UP_ROUNDS = 2
logging.getLogger("flwr").setLevel(logging.ERROR)


class PrecomputedClient(flwr.client.NumPyClient):
    def fit(self, parameters, config):
        return PAYLOAD, 1, {}


class TimedStrategy(flwr.server.strategy.FedAvg):
    def __init__(self, client_count):
        super().__init__(
            fraction_evaluate=0,
            min_fit_clients=client_count,
            min_available_clients=client_count,
            initial_parameters=flwr.common.ndarrays_to_parameters(PAYLOAD),
        )
        self.rounds = []

    def aggregate_fit(self, server_round, results, failures):
        parameters, metrics = super().aggregate_fit(server_round, results, failures)
        np.testing.assert_allclose(flwr.common.parameters_to_ndarrays(parameters)[0], PAYLOAD[0], rtol=1e-3)
        self.rounds.append((time.monotonic(), len(results)))
        return parameters, metrics


def run_clients(address, client_count, cores):
    os.sched_setaffinity(0, cores)
    time.sleep(3)  # until the server listens
    options = {"server_address": address, "client": PrecomputedClient().to_client()}
    for _ in range(client_count):
        threading.Thread(target=start_client, kwargs=options, daemon=True).start()
    time.sleep(600)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=240)
    parser.add_argument("--rounds", type=int, default=60)
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    client_cores = cores[8:] or cores
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    clients_per_process = arguments.clients // len(client_cores)
    context = multiprocessing.get_context("spawn")
    for _ in client_cores:
        context.Process(
            target=run_clients, args=(address, clients_per_process, client_cores), daemon=True
        ).start()
    os.sched_setaffinity(0, cores[:8])
    strategy = TimedStrategy(clients_per_process * len(client_cores))
    config = flwr.server.ServerConfig(num_rounds=WARM_UP_ROUNDS + arguments.rounds)
    start_server(server_address=address, config=config, strategy=strategy)
    seconds = strategy.rounds[-1][0] - strategy.rounds[WARM_UP_ROUNDS - 1][0]
    result_count = sum(count for _, count in strategy.rounds[WARM_UP_ROUNDS:])
    print(json.dumps({"submissions_per_second": result_count / seconds, "seconds": seconds}))


if __name__ == "__main__":
    main()
