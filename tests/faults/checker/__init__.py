"""Judges the histories of a run. Knows the promises, and nothing of the library."""
