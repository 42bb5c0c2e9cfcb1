"""The archiver: copies the commit log into the replica's archive, verifies it and keeps etcd small."""
