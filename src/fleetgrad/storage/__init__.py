"""The commit log in etcd and the archive in SQLite."""
