"""Replication and recovery: cluster creation, supervision, the archiver and the learner election."""
