"""The repository: a cluster's whole log in a directory or an S3 bucket. See docs/repository.md.

It is one linear, hash-chained sequence of immutable objects, each written by create-if-absent. An object is a
segment of entries, a skip to a snapshot, or a fence that starts the next epoch. A cluster writes only after
an object of its own epoch whose log is a prefix of its own. Uploads and fences thus compete for the same key,
so a fence follows every upload that succeeded, and no upload of an earlier epoch follows a fence.
"""
