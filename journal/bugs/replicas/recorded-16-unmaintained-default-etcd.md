# recorded-16: the unmaintained default etcd listened on the network

**Found by** the project's earlier work.

**How it showed.** With no etcd on `PATH`, any replica downloaded and ran 3.4.16.

**Cause.** conda-forge has no later release, and only the systemd unit prevented the download.

**Fix.** A replica whose `listen_host` is not a loopback address refuses to start without an etcd on `PATH`. `LocalCluster`, which runs tests and benchmarks in
network namespaces, appends the default one to its replicas' `PATH`.

**Test.** `tests/storage/test_etcd_binary.py`.

**Cost.** Such a deployment must install etcd before it upgrades. Local clusters still use 3.4.16.
