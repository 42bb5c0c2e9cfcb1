"""Comparing labels whatever their spelling. The log and the rollout's shares keep each exact spelling."""

import unicodedata
from collections.abc import Mapping
from functools import lru_cache

from fleetgrad.config.tables import normalize_name

Label = tuple[str, str]


@lru_cache(1024)
def _normalize_key(key: str) -> str:
    return normalize_name(key) or key


def normalize_label(label: Label) -> Label:
    """Return `label` as `agents enrol` stores it. The value keeps its letter case."""
    key, value = label
    return _normalize_key(key), unicodedata.normalize("NFC", value)


def fold_label(label: Label) -> Label:
    """Two labels are spellings of each other if their results are equal."""
    key, value = normalize_label(label)
    return key, value.casefold()


def fold_labels(labels: Mapping[str, str]) -> frozenset[Label]:
    return frozenset(map(fold_label, labels.items()))


def has_exact_labels(labels: Mapping[str, str], required_labels: Mapping[str, str]) -> bool:
    """Return whether `labels` has all of `required_labels`, with the letter case of their values."""
    return required_labels.items() <= labels.items() or set(
        map(normalize_label, required_labels.items())
    ) <= set(map(normalize_label, labels.items()))


def find_spelling(labels: Mapping[str, str], folded_labels: frozenset[Label]) -> dict[str, str] | None:
    """Return those of `labels` that are spellings of `folded_labels`, or None if one has no spelling."""
    matches = {folded: label for label in labels.items() if (folded := fold_label(label)) in folded_labels}
    return dict(matches.values()) if len(matches) == len(folded_labels) else None
