"""A model of supervisors and their etcd members, which runs the real decisions without processes."""
