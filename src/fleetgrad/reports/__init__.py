"""Evaluation reports and exports of a trained policy."""
